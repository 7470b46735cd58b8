package io.tickgraph.results;

/** Observes the writing of a file. Calls come from one thread at a time, and should return quickly. */
@FunctionalInterface
public interface ProgressListener {
    ProgressListener NONE = (_, _) -> {};

    void reportProgress(long position, long total);
}
