package io.tickgraph.protocol.blob;

import io.tickgraph.storage.BlobRef;

/**
 * A copy as one catalog knows it. Times are on that catalog's clock, and never earlier than the event at the holder.
 *
 * @param versionNanos when the catalog learned of the copy's current version
 * @param changeNanos when the catalog learned of the copy's latest change, including that of being required
 */
record HeldCopy(
        Holder holder,
        BlobRef blob,
        long version,
        boolean confirmed,
        boolean required,
        long claimRunId,
        int claimEpoch,
        long versionNanos,
        long changeNanos) {
    /** Takes the components of {@code copy}, whose objects would double the heap. */
    HeldCopy(Holder holder, BlobMessage.Copy copy, long versionNanos, long changeNanos) {
        this(
                holder,
                copy.blob(),
                copy.version(),
                copy.confirmed(),
                copy.required(),
                copy.claim().runId(),
                copy.claim().epoch(),
                versionNanos,
                changeNanos);
    }

    BlobClaim getClaim() {
        return new BlobClaim(claimRunId, claimEpoch);
    }

    BlobMessage.Copy toCopy() {
        return new BlobMessage.Copy(blob, version, confirmed, required, getClaim());
    }

    HeldCopy withBlob(BlobRef equalBlob) {
        return new HeldCopy(
                holder, equalBlob, version, confirmed, required, claimRunId, claimEpoch, versionNanos, changeNanos);
    }
}
