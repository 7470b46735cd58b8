package io.tickgraph.graph.spill;

import io.tickgraph.graph.ShardTasks;
import java.io.IOException;

/** Runs the stages of an import on all processors. */
public final class Parallel {
    /** One of several independent tasks. */
    @FunctionalInterface
    public interface Task {
        void runTask(int index) throws IOException;
    }

    private Parallel() {}

    /** Returns the processor count, reduced so that each thread has 128 MiB of heap for its buffers. */
    public static int getThreadCount() {
        return Math.clamp(
                Runtime.getRuntime().maxMemory() >> 27, 1, Runtime.getRuntime().availableProcessors());
    }

    /** Runs {@code task} for each index below {@code taskCount}, and rethrows the failure of the lowest index. */
    public static void runTasks(int taskCount, Task task) throws IOException {
        ShardTasks.mapShards(taskCount, getThreadCount(), index -> {
            task.runTask(index);
            return index;
        });
    }
}
