package io.tickgraph.protocol.run.placement;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Detects a run that the heaps of the available workers could not hold even if they had no other run. */
public final class HeapShortage {
    private HeapShortage() {}

    /** Returns the limit that the run exceeds, and the remedy. */
    public static Optional<String> describeShortage(ClusterView view) {
        List<WorkerState.Resources> workers = view.getWorkers().stream()
                .filter(worker -> worker.health().isAvailable())
                .map(WorkerState::resources)
                .toList();
        return workers.isEmpty()
                ? Optional.empty()
                : describeSignals(view, workers).or(() -> describeExecutors(view, workers));
    }

    private static Optional<String> describeSignals(ClusterView view, List<WorkerState.Resources> workers) {
        long maxHeapBytes = workers.stream()
                .mapToLong(WorkerState.Resources::heapBytes)
                .max()
                .orElseThrow();
        return IntStream.range(0, view.shards().size())
                .filter(shard -> view.load().getHeapBytes(shard) > maxHeapBytes)
                .mapToObj(shard ->
                        "Shard " + shard + " needs " + Math.ceilDiv(view.load().getHeapBytes(shard), 1L << 20)
                                + " MiB of heap for signals, but the largest heap has " + (maxHeapBytes >> 20)
                                + " MiB. Raise a worker's heap, or use a graph with more shards.")
                .findFirst();
    }

    private static Optional<String> describeExecutors(ClusterView view, List<WorkerState.Resources> workers) {
        long requiredCount = (long) view.shards().size()
                * (view.requirements().policy().requiresTwoMachines() && workers.size() > 1 ? 2 : 1);
        // A worker has at most one executor of a shard.
        long possibleCount = workers.stream()
                .mapToLong(worker ->
                        Math.min(view.shards().size(), worker.executorLimits().idleCount()))
                .sum();
        return possibleCount >= requiredCount
                ? Optional.empty()
                : Optional.of(
                        "The heaps hold " + possibleCount + " of the run's " + requiredCount
                                + " executors, and have no room for the fields and shard arrays of more: fields may take half of a"
                                + " heap, and both three quarters. Add workers, raise their heap, or use a graph with fewer shards.");
    }
}
