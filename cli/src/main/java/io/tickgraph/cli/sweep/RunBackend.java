package io.tickgraph.cli.sweep;

import java.io.IOException;

/** Executes the runs of a sweep. All implementations write byte-identical files. */
interface RunBackend {
    /** Returns the number of runs to execute concurrently. */
    int getParallelism();

    /** Blocks until the results are in the task's directory; writes {@code manifest.json} last. Thread-safe and interruptible. */
    void executeRun(RunTask task) throws IOException;
}
