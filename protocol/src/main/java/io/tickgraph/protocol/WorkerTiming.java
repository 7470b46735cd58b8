package io.tickgraph.protocol;

/** The intervals and timeouts of a worker. */
public record WorkerTiming() {
    static final WorkerTiming DEFAULTS = new WorkerTiming();
}
