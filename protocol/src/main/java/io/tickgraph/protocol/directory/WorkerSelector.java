package io.tickgraph.protocol.directory;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the workers of runs: one per machine, because a worker uses all of its machine's cores and each further
 * process only adds frames to the exchange. An instance counts its earlier choices as load.
 */
public final class WorkerSelector {
    /**
     * A tick on n machines takes about {@code work / n + n * frameCost}, which is least at {@code sqrt(work /
     * frameCost)}. This is the frame cost in execution time.
     */
    private static final double FRAME_NANOS = 0.426 * MILLISECOND_NANOS;

    /** The assumed execution time of a run that has not been measured. */
    private static final double TOPOLOGY_BYTES_PER_NANO = 16;

    private static final int MIN_MACHINE_COUNT = 8;

    /** With this fraction of the useful machine count, a tick takes 8% longer by the formula above. */
    private static final double SUFFICIENT_FRACTION = 2.0 / 3;

    private static final int RECENT_RUN_COUNT = 128;

    private final ClusterState state;
    private final NodeDirectory directory;
    private final BlobLocations blobs;
    private final List<WorkerView> usableWorkers;

    /** The number of runs per core. */
    private final Map<String, Double> machineLoads = new HashMap<>();

    private record Candidate(NodeIdentity worker, double machineLoad, long lastRunId, long storedShardCount) {}

    public WorkerSelector(NodeDirectory directory, BlobLocations blobs, ClusterState state) {
        this.state = state;
        this.directory = directory;
        this.blobs = blobs;
        usableWorkers = directory.getUsableWorkers();
        state.getLiveRuns().forEach(run -> addLoad(run.activity().workerNames(), getWeight(run)));
    }

    /** Returns the number of machines with which a run on {@code graph} starts. */
    public static int getUsefulMachineCount(GraphRecord graph) {
        return getUsefulMachineCount(graph, (double) graph.getSizeBytes() / TOPOLOGY_BYTES_PER_NANO);
    }

    /** Returns the number of machines beyond which a run gets no faster whose shards take {@code workNanos} per tick. */
    public static int getUsefulMachineCount(GraphRecord graph, double workNanos) {
        int optimum = Math.max(MIN_MACHINE_COUNT, (int) Math.sqrt(workNanos / FRAME_NANOS));
        return Math.min(optimum, Math.max(graph.shards().size(), Submission.FULL_REPLICA_COUNT + 1));
    }

    /**
     * Returns the workers that {@code run} should add to {@code poolNames}. Once the pool has sufficient machines, it
     * takes none that is busier than those: every run on a shared machine would wait for it in each tick. Only a
     * missing rack is added regardless.
     */
    public List<String> extendPool(RunRecord run, GraphRecord graph, Collection<String> poolNames) {
        var names = new ArrayList<>(poolNames);
        names.addAll(selectUsefulWorkers(run, graph, poolNames));
        while (lacksRack(directory, names)) {
            List<NodeIdentity> pool =
                    findWorkers(names).map(WorkerView::identity).toList();
            List<String> addedNames = selectWorkers(graph, worker -> isInOtherRack(worker, pool), 1);
            addLoad(addedNames, getWeight(run));
            if (!names.addAll(addedNames)) {
                break;
            }
        }
        return List.copyOf(names.subList(poolNames.size(), names.size()));
    }

    /** Returns up to {@code count} workers on machines that no run uses, nor {@code poolNames}. */
    public List<String> selectIdleWorkers(GraphRecord graph, Collection<String> poolNames, int count) {
        addLoad(poolNames, 1);
        return selectWorkers(graph, worker -> getLoad(worker.machine()) < 1e-9, count);
    }

    /** Returns whether a further worker, however busy, would let a shard of this pool have replicas in more racks. */
    public static boolean lacksRack(NodeDirectory directory, Collection<String> poolNames) {
        List<NodeIdentity> pool = poolNames.stream()
                .flatMap(name -> directory.findWorker(name).stream())
                .map(WorkerView::identity)
                .toList();
        return pool.stream().map(NodeIdentity::rack).distinct().count() < Submission.FULL_REPLICA_COUNT
                && directory.getWorkers().stream()
                        .anyMatch(worker -> isInOtherRack(worker, pool) && !directory.isDrained(worker.name()));
    }

    private static boolean isInOtherRack(NodeIdentity worker, List<NodeIdentity> pool) {
        return pool.stream()
                .noneMatch(other ->
                        other.rack().equals(worker.rack()) || other.machine().equals(worker.machine()));
    }

    private List<String> selectUsefulWorkers(RunRecord run, GraphRecord graph, Collection<String> poolNames) {
        int usefulCount = Math.max(
                getUsefulMachineCount(graph),
                countMachinesForStandbys(run.submission().spec()));
        if (poolNames.size() >= usefulCount) {
            return List.of();
        }
        addLoad(run.activity().workerNames(), -getWeight(run));
        Set<String> poolMachines = findWorkers(poolNames)
                .map(worker -> worker.identity().machine())
                .collect(Collectors.toSet());
        var machines = new HashSet<>(poolMachines);
        usableWorkers.forEach(worker -> machines.add(worker.identity().machine()));
        double maxLoad = machines.stream()
                .mapToDouble(this::getLoad)
                .sorted()
                .limit(Math.max(MIN_MACHINE_COUNT, (long) (SUFFICIENT_FRACTION * usefulCount)))
                .max()
                .orElse(0);
        List<String> addedNames = selectWorkers(
                graph,
                worker -> !poolMachines.contains(worker.machine()) && getLoad(worker.machine()) <= maxLoad + 1e-9,
                usefulCount - poolNames.size());
        addLoad(poolNames, getWeight(run));
        addLoad(addedNames, getWeight(run));
        return addedNames;
    }

    /**
     * Returns up to {@code count} workers on distinct machines, the least busy first. Workers that last served the graph
     * together stay together, because between them they store each of its shards three times.
     */
    public List<String> selectWorkers(GraphRecord graph, Predicate<NodeIdentity> isEligible, int count) {
        List<NodeIdentity> workers = usableWorkers.stream()
                .map(WorkerView::identity)
                .filter(isEligible)
                .toList();
        if (workers.isEmpty()) {
            return List.of();
        }
        Map<String, Long> shardCounts = graph.shards().stream()
                .flatMap(blob -> blobs.getHolderNames(blob).stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        var lastRunIds = new HashMap<String, Long>();
        state.runs().reversed().stream()
                .filter(run -> run.getSpec().graphId().equals(graph.id())
                        && !run.activity().workerNames().isEmpty())
                .limit(RECENT_RUN_COUNT)
                .forEach(run -> run.activity().workerNames().forEach(name -> lastRunIds.putIfAbsent(name, run.id())));
        var chosenMachines = new HashSet<String>();
        List<Candidate> ranked = workers.stream()
                .map(worker -> new Candidate(
                        worker,
                        getLoad(worker.machine()),
                        lastRunIds.getOrDefault(worker.name(), 0L),
                        shardCounts.getOrDefault(worker.name(), 0L)))
                .sorted(Comparator.comparingDouble(Candidate::machineLoad)
                        .thenComparingLong(candidate -> -candidate.lastRunId())
                        .thenComparingLong(candidate -> -candidate.storedShardCount()))
                .filter(candidate -> chosenMachines.add(candidate.worker().machine()))
                .toList();
        // Among equally busy machines, the racks take turns.
        var countsByRack = new HashMap<String, Integer>();
        var ranksInRack = new HashMap<Candidate, Integer>();
        ranked.forEach(candidate ->
                ranksInRack.put(candidate, countsByRack.merge(candidate.worker().rack(), 1, Integer::sum)));
        return ranked.stream()
                .sorted(Comparator.comparingDouble(Candidate::machineLoad)
                        .thenComparingInt(candidate -> ranksInRack.getOrDefault(candidate, 0)))
                .limit(count)
                .map(candidate -> candidate.worker().name())
                .toList();
    }

    /** Returns how many machines have the memory for a primary and a hot standby of each heavy shard. */
    private int countMachinesForStandbys(RunSpec spec) {
        long workerBytes = usableWorkers.stream()
                .mapToLong(worker -> worker.capacity().memoryLimitBytes())
                .min()
                .orElse(0);
        long executorBytes = Arrays.stream(spec.memoryBytes()).reduce(1, Math::max);
        return (int) Math.ceilDiv(2L * spec.countHeavyShards(), Math.max(1, workerBytes / executorBytes));
    }

    /** A run that has ended only stores its final state, so its successor may take the same workers. */
    private static int getWeight(RunRecord run) {
        return run.lifecycle().phase().isTerminal() || run.lifecycle().isSuspended() ? 0 : 1;
    }

    private double getLoad(String machine) {
        return machineLoads.getOrDefault(machine, 0.0);
    }

    private void addLoad(Collection<String> workerNames, double runCount) {
        findWorkers(workerNames)
                .forEach(worker -> machineLoads.merge(
                        worker.identity().machine(),
                        runCount / worker.capacity().coreCount(),
                        Double::sum));
    }

    private Stream<WorkerView> findWorkers(Collection<String> names) {
        return names.stream().flatMap(name -> directory.findWorker(name).stream());
    }
}
