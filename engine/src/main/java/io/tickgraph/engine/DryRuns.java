package io.tickgraph.engine;

import java.util.function.IntConsumer;

/**
 * Calls of a model's function whose results are discarded. They precede the real calls of a batch, in the opposite order, so
 * a function that keeps state from one call to the next then has other results than in an execution without them.
 */
public final class DryRuns {
    /** The fewer shards a graph has, the less their order reveals, so they share this number of calls per batch. */
    private static final int TOTAL_CALL_COUNT = 256;

    private DryRuns() {}

    /** Returns the {@code maxCallCount} of an executor that cross-checks. */
    public static int computeMaxCallCount(int shardCount) {
        return Math.ceilDiv(TOTAL_CALL_COUNT, shardCount);
    }

    /** Passes the last {@code maxCallCount} indexes below {@code count} to {@code call}. A real call reports any failure. */
    public static void callInReverse(int count, int maxCallCount, IntConsumer call) {
        for (int index = count - 1; index >= Math.max(0, count - maxCallCount); index--) {
            try {
                call.accept(index);
            } catch (Throwable failure) {
                ModelException.rethrowProcessError(failure);
            }
        }
    }
}
