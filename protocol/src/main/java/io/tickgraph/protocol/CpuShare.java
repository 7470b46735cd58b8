package io.tickgraph.protocol;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** One run's claim on the compute threads. Runs with waiting tasks get CPU time in proportion to their weights. */
public final class CpuShare implements TaskSubmitter {
    private final TaskSubmitter lanes;
    private final long runId;
    private final long weight;
    private boolean hasSubmittedTask;

    /** A task for {@link Environment.Lane#COMPUTE}. */
    public record Task<T>(CpuShare share, Callable<T> work) implements Callable<T> {
        @Override
        public T call() throws Exception {
            return work.call();
        }
    }

    public CpuShare(TaskSubmitter lanes, long runId, long weight) {
        this.lanes = lanes;
        this.runId = runId;
        this.weight = weight;
    }

    public long getRunId() {
        return runId;
    }

    /** Returns whether a compute task was submitted since the previous call. */
    public boolean pollActivity() {
        boolean wasActive = hasSubmittedTask;
        hasSubmittedTask = false;
        return wasActive;
    }

    public long getWeight() {
        return weight;
    }

    @Override
    public <T> void submit(
            Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        hasSubmittedTask |= lane == Environment.Lane.COMPUTE;
        lanes.submit(lane, lane == Environment.Lane.COMPUTE ? new Task<>(this, task) : task, onSuccess, onFailure);
    }
}
