package io.tickgraph.protocol.directory;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the workers of a run: one per machine, because a worker uses all of its machine's cores and each further
 * process only adds frames to the exchange.
 */
public final class WorkerSelector {
    /**
     * A tick on n machines takes about {@code work / n + n * frameCost}, which is least at {@code sqrt(work /
     * frameCost)}. A frame costs about as much as a tick on this much topology.
     */
    private static final double TOPOLOGY_BYTES_PER_FRAME = 2 << 20;

    private static final int MIN_MACHINE_COUNT = 8;

    private WorkerSelector() {}

    /** Returns the number of machines beyond which a run on {@code graph} gets no faster. */
    public static int getUsefulMachineCount(GraphRecord graph) {
        long topologyBytes =
                graph.shards().stream().mapToLong(BlobRef::sizeBytes).sum();
        int optimum = Math.max(MIN_MACHINE_COUNT, (int) Math.sqrt(topologyBytes / TOPOLOGY_BYTES_PER_FRAME));
        return Math.min(optimum, Math.max(graph.shards().size(), Submission.FULL_REPLICA_COUNT + 1));
    }

    /** Returns up to {@code count} workers on distinct machines, preferring idle machines, then holders of the graph. */
    public static List<String> selectWorkers(
            List<WorkerView> candidates, int count, GraphRecord graph, List<RunRecord> liveRuns, BlobLocations blobs) {
        if (candidates.isEmpty() || count <= 0) {
            return List.of();
        }
        Map<String, Long> shardCounts =
                countNames(graph.shards().stream().flatMap(blob -> blobs.getHolderNames(blob).stream()));
        Map<String, Long> runCounts =
                countNames(liveRuns.stream().flatMap(run -> run.activity().workerNames().stream()));
        Map<String, Double> machineLoads = candidates.stream()
                .collect(Collectors.groupingBy(
                        worker -> worker.identity().machine(),
                        Collectors.summingDouble(worker -> (double)
                                        runCounts.getOrDefault(worker.identity().name(), 0L)
                                / worker.capacity().coreCount())));
        var chosenMachines = new HashSet<String>();
        return candidates.stream()
                .map(WorkerView::identity)
                .sorted(Comparator.<NodeIdentity>comparingDouble(
                                worker -> machineLoads.getOrDefault(worker.machine(), 0.0))
                        .thenComparingLong(worker -> -shardCounts.getOrDefault(worker.name(), 0L)))
                .filter(worker -> chosenMachines.add(worker.machine()))
                .limit(count)
                .map(NodeIdentity::name)
                .toList();
    }

    private static Map<String, Long> countNames(Stream<String> names) {
        return names.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }
}
