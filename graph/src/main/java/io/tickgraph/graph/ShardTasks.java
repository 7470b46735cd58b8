package io.tickgraph.graph;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs one task per shard on a bounded number of threads. */
public final class ShardTasks {
    /** A computation on one shard. */
    @FunctionalInterface
    public interface Task<T> {
        T processShard(int shard) throws IOException;
    }

    private ShardTasks() {}

    /** Returns the results in shard order, or rethrows the lowest shard's failure. No task outlives the call. */
    public static <T> List<T> mapShards(int shardCount, int threadCount, Task<T> task) throws IOException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            List<Future<T>> futures = IntStream.range(0, shardCount)
                    .mapToObj(shard -> executor.submit(() -> task.processShard(shard)))
                    .toList();
            var results = new ArrayList<T>();
            for (Future<T> future : futures) {
                results.add(future.get());
            }
            return List.copyOf(results);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while processing " + shardCount + " shards");
        } catch (ExecutionException exception) {
            switch (exception.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw new IllegalStateException("A shard task failed", exception);
            }
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }
}
