package io.tickgraph.protocol;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** One run's claim on the compute threads. Runs with waiting tasks get CPU time in proportion to their weights. */
public final class CpuShare implements TaskSubmitter {
    private final TaskSubmitter lanes;
    private final long weight;

    /** A task for {@link Environment.Lane#COMPUTE}. */
    public record Task<T>(CpuShare share, Callable<T> work) implements Callable<T> {
        @Override
        public T call() throws Exception {
            return work.call();
        }
    }

    public CpuShare(TaskSubmitter lanes, long weight) {
        this.lanes = lanes;
        this.weight = weight;
    }

    public long getWeight() {
        return weight;
    }

    @Override
    public <T> void submit(
            Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        lanes.submit(lane, lane == Environment.Lane.COMPUTE ? new Task<>(this, task) : task, onSuccess, onFailure);
    }
}
