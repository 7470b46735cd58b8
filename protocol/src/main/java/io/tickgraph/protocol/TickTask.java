package io.tickgraph.protocol;

import java.util.concurrent.Callable;

/**
 * A primary's work for {@code tick}. Within a run, the earliest tick starts first, so that no report waits for early work, and
 * then the largest {@code expectedNanos}, so that the threads finish together. See journal/tick-tasks.md.
 */
public record TickTask<T>(int tick, long expectedNanos, Callable<T> work) implements Callable<T> {
    @Override
    public T call() throws Exception {
        return work.call();
    }
}
