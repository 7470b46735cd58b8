package io.tickgraph.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A parallel loop over all vertices. The ranges only divide the work: they own no state and cannot change a result. */
final class VertexRanges implements AutoCloseable {
    private static final int MIN_RANGE_SIZE = 2048;
    private static final int RANGES_PER_THREAD = 8;

    /** The loop body for the vertices {@code start..end-1}. */
    @FunctionalInterface
    interface Task<T> {
        T apply(int rangeIndex, int start, int end);
    }

    /** A {@link Task} without a result. */
    @FunctionalInterface
    interface Action {
        void run(int rangeIndex, int start, int end);
    }

    private final int vertexCount;
    private final int rangeCount;
    private final ExecutorService executor;

    VertexRanges(int vertexCount, int threadCount) {
        this.vertexCount = vertexCount;
        rangeCount = Math.clamp(vertexCount / MIN_RANGE_SIZE, 1, threadCount * RANGES_PER_THREAD);
        executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name("reference-", 0).factory());
    }

    int getRangeCount() {
        return rangeCount;
    }

    /** Returns the results of all ranges, or rethrows the exception of one. */
    <T> List<T> mapRanges(Task<T> task) {
        if (rangeCount == 1) {
            return List.of(task.apply(0, 0, vertexCount));
        }
        var futures = new ArrayList<CompletableFuture<T>>();
        // Adjacent ranges signal the same vertices. A strided order keeps them from contending for cache lines.
        for (int offset = 0; offset < RANGES_PER_THREAD; offset++) {
            for (int index = offset; index < rangeCount; index += RANGES_PER_THREAD) {
                int rangeIndex = index;
                futures.add(CompletableFuture.supplyAsync(
                        () -> task.apply(rangeIndex, getStart(rangeIndex), getStart(rangeIndex + 1)), executor));
            }
        }
        try {
            return futures.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException exception) {
            switch (exception.getCause()) {
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw exception;
            }
        }
    }

    void runRanges(Action action) {
        mapRanges((rangeIndex, start, end) -> {
            action.run(rangeIndex, start, end);
            return rangeIndex;
        });
    }

    long sumRanges(Task<Long> task) {
        return mapRanges(task).stream().mapToLong(Long::longValue).sum();
    }

    /** Waits for the tasks that are still running after a failure. */
    @Override
    public void close() {
        executor.close();
    }

    private int getStart(int rangeIndex) {
        return (int) ((long) vertexCount * rangeIndex / rangeCount);
    }
}
