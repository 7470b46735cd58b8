package io.tickgraph.cli.client;

/** Observes an upload or a download. Calls come from several threads, one at a time. */
@FunctionalInterface
public interface TransferListener {
    TransferListener NONE = (_, _) -> {};

    void reportProgress(long transferredBytes, long totalBytes);
}
