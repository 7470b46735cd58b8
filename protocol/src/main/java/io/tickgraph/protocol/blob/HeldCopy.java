package io.tickgraph.protocol.blob;

/**
 * A copy as one catalog knows it. Times are on that catalog's clock, and never earlier than the event at the holder.
 *
 * @param versionNanos when the catalog learned of the copy's current version
 * @param changeNanos when the catalog learned of the copy's latest change, including that of being required
 */
record HeldCopy(Holder holder, BlobMessage.Copy copy, long versionNanos, long changeNanos) {}
