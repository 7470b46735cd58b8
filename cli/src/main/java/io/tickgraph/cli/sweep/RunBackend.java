package io.tickgraph.cli.sweep;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Executes the runs of a sweep. All implementations write byte-identical files. */
interface RunBackend {
    /** Returns the number of runs to execute concurrently. */
    int getParallelism();

    /** Returns the factory of the threads that call {@link #executeRun}. */
    default ThreadFactory createThreadFactory() {
        return Executors.defaultThreadFactory();
    }

    /** Blocks until the results are in the task's directory; writes {@code manifest.json} last. Thread-safe and interruptible. */
    void executeRun(RunTask task) throws IOException;

    /** Returns whether the completed {@code task} must be executed again, because the sweep keeps its final state. */
    default boolean lacksState(RunTask task) {
        return false;
    }

    /** Frees what only the forks at {@code point} needed, all of which have completed. */
    default void releaseForkPoint(RunTask.ForkPoint point) {}

    /** Returns the cause for each task, by its hash, whose results were found suspect after its run had completed. */
    default Map<String, String> findSuspectTasks() throws IOException {
        return Map.of();
    }

    /** Returns the id of each task's run on a cluster, by the task's hash. */
    default Map<String, Long> findRunIds() throws IOException {
        return Map.of();
    }
}
