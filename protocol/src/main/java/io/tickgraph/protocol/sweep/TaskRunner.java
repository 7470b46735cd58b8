package io.tickgraph.protocol.sweep;

import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.state.TaskInputs;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Executes tasks outside a worker's event loop. Called on that loop, where the callbacks also run. */
public interface TaskRunner {
    /** {@code files} writes the blob of a completed execution that {@link TaskMessage.Execution#writesFiles}. */
    record Outcome(TaskMessage.Result result, Optional<LocalBlobs.Content> files) {}

    /** Starts {@code execution}. The worker has verified its copies of the graph's blobs. */
    void startExecution(TaskMessage.Execution execution, TaskInputs inputs, Consumer<Outcome> callback);

    /** Stops {@code execution} unless it has ended, and deletes its files. Its callback may still run. */
    void releaseExecution(TaskMessage.Execution execution);

    /** Frees the graph copies of all other sweeps, which have no execution in progress; see {@link TaskMessage.Assignment}. */
    void retainSweeps(Set<Long> residentSweepIds, Set<Long> yieldingSweepIds);
}
