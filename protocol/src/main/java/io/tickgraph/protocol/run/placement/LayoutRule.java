package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.run.placement.LayoutBuilder.Layout;
import io.tickgraph.protocol.state.Submission;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how many workers of the pool have primaries, and which: a quarter, a half or all. Every further one shortens the
 * computation of a tick, and adds its lateness to the barrier. See journal/primary-machines.md.
 */
final class LayoutRule {
    /** Shorter measurements are mostly noise. */
    private static final long MIN_HORIZON_NANOS = 3 * SECOND_NANOS;

    private static final long SETTLING_NANOS = 10 * SECOND_NANOS;

    /** The lateness of a host changes within minutes. */
    private static final long MAX_HORIZON_NANOS = 60 * SECOND_NANOS;

    /** The fractions of the tick time that a change must gain, beyond the noise of measurements and the model's error. */
    private static final double MIN_GAIN = 0.04;

    /** The same for fewer workers, whose groups need other followers and take longer to recover. */
    private static final double MIN_SHRINK_GAIN = 0.12;

    /** Concentrated primaries leave the rest of a worker's memory to takeovers and other runs. */
    private static final double MAX_MEMORY_FRACTION = 0.5;

    private LayoutRule() {}

    /**
     * Places a large run without members on the holders of its graph files, in proportion to their predicted speed. It uses all
     * but the {@link LateWorkers}, because the first ticks execute uncompiled code. The general rules would take 0.6 s for this in a new JVM.
     */
    static Placement placeFirstMembers(ClusterView view, Placement placement) {
        List<WorkerState> workers = listEligibleWorkers(view);
        if (!placement.shards().stream().allMatch(assignment -> isUnplaced(view, assignment))
                || !PrimaryGroups.canConcentrate(view)
                || workers.isEmpty()) {
            return placement;
        }
        LateWorkers lateWorkers = new PrimaryGroups(view, placement).getLateWorkers();
        List<WorkerState> punctualWorkers = workers.stream()
                .filter(worker -> !lateWorkers.isAvoided(worker))
                .toList();
        return Stream.of(punctualWorkers, workers)
                .distinct()
                .filter(candidates -> !candidates.isEmpty())
                .map(candidates -> new LayoutBuilder(view, placement, candidates, MIN_HORIZON_NANOS)
                        .buildLayout(candidates.size()))
                .map(layout -> applyLayout(view, placement, layout, ReplicaRole.PRIMARY))
                .filter(Optional::isPresent)
                .map(Optional::get)
                .findFirst()
                .map(primaries -> addFirstFollowers(view, primaries, workers, lateWorkers))
                .orElse(placement);
    }

    private static Placement addFirstFollowers(
            ClusterView view, Placement placement, List<WorkerState> workers, LateWorkers lateWorkers) {
        var occupancy = new Occupancy(view, placement);
        TickModel model = occupancy.getGroups().getModel();
        var executorCounts = new HashMap<String, Integer>();
        workers.forEach(worker -> executorCounts.put(worker.name(), occupancy.getFutureShards(worker).length));
        for (ShardAssignment previous : placement.shards()) {
            int shard = previous.shard();
            List<WorkerState> holders = view.blobs().topologyHolders().get(shard).stream()
                    .filter(executorCounts::containsKey)
                    .map(view::getWorker)
                    .sorted(Comparator.comparing(lateWorkers::isAvoided)
                            .thenComparingDouble(worker -> model.estimateComputeNanos(
                                    worker, 1 + executorCounts.getOrDefault(worker.name(), 0))))
                    .toList();
            var machines =
                    new HashSet<>(Set.of(view.getWorker(previous.sourceName()).machine()));
            ShardAssignment assignment = previous;
            for (WorkerState worker : holders) {
                if (machines.size() < Submission.FULL_REPLICA_COUNT
                        && occupancy.canStoreReplica(worker, shard)
                        && machines.add(worker.machine())) {
                    boolean isStandby = machines.size() == 2
                            && view.requirements().policy().verifiesEveryTick()
                            && occupancy.hasSpareMemory(worker, shard);
                    assignment = assignment.withRole(
                            worker.name(), isStandby ? ReplicaRole.STANDBY : ReplicaRole.STORAGE, view);
                    executorCounts.merge(worker.name(), isStandby ? 1 : 0, Integer::sum);
                }
            }
            occupancy.setAssignment(assignment);
        }
        return occupancy.toPlacement();
    }

    /** Returns whether a large run is too young for migrations and copies, which would delay the JIT compiler. */
    static boolean isWarmingUp(ClusterView view) {
        return view.load().measuredNanos() < MIN_HORIZON_NANOS && PrimaryGroups.canConcentrate(view);
    }

    /** Returns {@code placement}, in which every shard has a primary, with the successors of a better layout. */
    static Optional<Placement> planLayoutChange(ClusterView view, Placement placement) {
        // A run that has lasted is assumed to last as long again.
        long horizonNanos = Math.min(view.load().measuredNanos(), MAX_HORIZON_NANOS);
        List<WorkerState> workers = listEligibleWorkers(view);
        if (workers.isEmpty()
                || !PrimaryGroups.canConcentrate(view)
                || placement.shards().stream()
                        .anyMatch(assignment ->
                                SuccessionRule.findSuccessor(view, assignment).isPresent())) {
            return Optional.empty();
        }
        var builder = new LayoutBuilder(view, placement, workers, (double) horizonNanos);
        double tickNanos = builder.estimateTickNanos(placement.shards().stream()
                .map(assignment -> view.getWorker(assignment.findPrimary().orElseThrow()))
                .toList());
        var groups = new PrimaryGroups(view, placement);
        int poolSize = PrimaryGroups.countPoolWorkers(view);
        boolean isSettling = isSettling(view, placement);
        record Change(Layout layout, double netGain) {}
        // Balancer adjusts a run that uses all workers.
        return IntStream.of(poolSize / 4, poolSize / 2, workers.size())
                .filter(count -> count <= workers.size())
                .filter(count -> PrimaryGroups.isConcentrated(view, count)
                        || (count == workers.size() && groups.isConcentrated()))
                .filter(count -> !isSettling || 4 * Math.abs(groups.getGroupCount() - count) <= count)
                .mapToObj(count -> {
                    Layout layout = builder.buildLayout(count);
                    boolean isShrinking = 4 * (groups.getGroupCount() - count) > count;
                    return new Change(
                            layout,
                            1
                                    - layout.tickNanos() / tickNanos
                                    - layout.costNanos() / (double) horizonNanos
                                    - (isShrinking ? MIN_SHRINK_GAIN : MIN_GAIN));
                })
                .filter(change -> change.netGain() > 0)
                .sorted(Comparator.comparingDouble(change -> -change.netGain()))
                .flatMap(change -> applyLayout(view, placement, change.layout(), ReplicaRole.SUCCESSOR).stream())
                .findFirst();
    }

    /** Returns whether most primaries are so new that their times still show the replays and copies of the last change. */
    private static boolean isSettling(ClusterView view, Placement placement) {
        long newCount = placement.shards().stream()
                .flatMap(assignment -> assignment.findPrimary().stream())
                .filter(primary -> view.nowNanos() - primary.roleSinceNanos() < SETTLING_NANOS)
                .count();
        return 5 * newCount > 2L * placement.shards().size();
    }

    private static boolean isUnplaced(ClusterView view, ShardAssignment assignment) {
        int shard = assignment.shard();
        return assignment.members().isEmpty()
                && (view.getRequiredTick(shard) < 0 || view.blobs().snapshots().containsKey(shard));
    }

    private static List<WorkerState> listEligibleWorkers(ClusterView view) {
        return view.getWorkers().stream()
                .filter(worker -> worker.isInPool()
                        && worker.health().isAvailable()
                        && worker.health().impairments().isEmpty()
                        && worker.resources().isWritable())
                .toList();
    }

    /** Gives {@code role} to the new primaries of {@code layout}, if all have the memory and the disk. */
    private static Optional<Placement> applyLayout(
            ClusterView view, Placement placement, Layout layout, ReplicaRole role) {
        var occupancy = new Occupancy(view, placement);
        boolean isConcentrated = PrimaryGroups.isConcentrated(view, (int)
                layout.primaries().stream().map(WorkerState::name).distinct().count());
        var memoryBytesByWorker = new HashMap<String, Long>();
        for (ShardAssignment assignment : placement.shards()) {
            int shard = assignment.shard();
            WorkerState worker = layout.primaries().get(shard);
            long memoryBytes =
                    memoryBytesByWorker.merge(worker.name(), view.getSize(shard).memoryBytes(), Long::sum);
            if (worker.name().equals(assignment.sourceName())) {
                continue;
            }
            long limitBytes = Math.min(
                    worker.resources().memoryBytes(), worker.resources().machineMemoryBytes());
            if ((isConcentrated && (double) memoryBytes > MAX_MEMORY_FRACTION * (double) limitBytes)
                    || !occupancy.hasMemoryForPrimary(worker, shard)
                    || !occupancy.canStoreReplica(worker, shard)) {
                return Optional.empty();
            }
            occupancy.setAssignment(assignment.withRole(worker.name(), role, view));
        }
        return Optional.of(occupancy.toPlacement());
    }
}
