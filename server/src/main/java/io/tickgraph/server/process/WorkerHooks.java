package io.tickgraph.server.process;

/** What the command that runs a worker adds to its start and its end. */
public interface WorkerHooks {
    /** Called once the worker owns its data directory. Must not block. */
    void handleStart();

    /** Called after SIGTERM or SIGINT. The worker continues until this returns. */
    void handleTermination();
}
