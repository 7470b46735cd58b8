package io.tickgraph.protocol.run.placement;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether a standby of a large run should move, and where to. Standbys that lag take precedence over their worker's
 * primaries, and a handover leaves one on the very worker that was too slow. See journal/primary-machines.md.
 */
final class StandbyBalance {
    /** Multiples of the mean load: above the first, standbys move to other members, and above the second to any worker. */
    private static final double MAX_LOAD = 1.2;

    private static final double MAX_LOAD_WITHOUT_COPY = 1.4;

    /** A move costs a replay, so the target's load must stay below this fraction of the source's. */
    private static final double MAX_TARGET_FRACTION = 0.85;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final PrimaryGroups groups;
    private final boolean isEnabled;
    private final double meanLoadNanos;

    /** The time for which a worker waits in each tick anyway. A smaller load delays nothing. */
    private final double idleNanos;

    StandbyBalance(ClusterView view, Occupancy occupancy) {
        this.view = view;
        this.occupancy = occupancy;
        groups = occupancy.getGroups();
        isEnabled = groups.isLargeRun();
        idleNanos = groups.getModel().estimateCurrentBarrierNanos() / 2;
        meanLoadNanos = !isEnabled
                ? 0
                : streamPoolWorkers()
                        .mapToDouble(worker -> estimateLoadNanos(worker, -1))
                        .average()
                        .orElse(0);
    }

    /** Returns whether this class, rather than {@link FollowerRule}, keeps standbys away from primaries. */
    boolean isEnabled() {
        return isEnabled;
    }

    /** Returns the test for workers that should have the shard's standby instead of {@code standby}, unless it should stay. */
    Optional<Predicate<WorkerState>> findBetterWorkers(ShardAssignment assignment, WorkerState standby) {
        if (!isEnabled || LayoutRule.isWarmingUp(view)) {
            return Optional.empty();
        }
        if (groups.isConcentrated()) {
            int rank = groups.rankStandbyWorker(assignment, standby);
            return rank == 0
                    ? Optional.empty()
                    : Optional.of(
                            worker -> assignment.findMemberOn(worker.name()).isPresent()
                                    && groups.rankStandbyWorker(assignment, worker) < rank);
        }
        String futureName =
                findFutureStandby(assignment).map(ShardMember::workerName).orElse(standby.name());
        if (!futureName.equals(standby.name())) {
            return Optional.of(worker -> worker.name().equals(futureName));
        }
        double loadNanos = estimateLoadNanos(standby, -1);
        if (loadNanos <= Math.max(MAX_LOAD * meanLoadNanos, idleNanos)) {
            return Optional.empty();
        }
        return Optional.of(worker -> {
            double targetNanos = estimateLoadNanos(worker, assignment.shard());
            return assignment.findMemberOn(worker.name()).isPresent()
                    ? targetNanos < MAX_TARGET_FRACTION * loadNanos
                    : loadNanos > MAX_LOAD_WITHOUT_COPY * meanLoadNanos && targetNanos < meanLoadNanos;
        });
    }

    /** Returns whether {@code worker} can start a further standby without delaying those for which commits wait. */
    boolean hasCoreForReplay(WorkerState worker) {
        return occupancy.getMemberShards(worker).stream()
                        .filter(shard ->
                                view.isRebuilding(worker, shard) && hasRole(worker, shard, ReplicaRole.STANDBY))
                        .count()
                < worker.resources().coreCount();
    }

    Stream<WorkerState> streamPoolWorkers() {
        return view.getWorkers().stream()
                .filter(worker -> worker.isInPool()
                        && worker.health().isHealthy()
                        && !groups.getLateWorkers().isReplaced(worker));
    }

    /** Returns the time per tick of the worker's primaries and standbys, and of {@code addedShard} unless it is -1. */
    private double estimateLoadNanos(WorkerState worker, int addedShard) {
        double workNanos = addedShard < 0 ? 0 : view.load().shardNanos()[addedShard];
        for (int shard : occupancy.getMemberShards(worker)) {
            boolean executes = hasRole(worker, shard, ReplicaRole.PRIMARY)
                    || hasRole(worker, shard, ReplicaRole.SUCCESSOR)
                    || findFutureStandby(occupancy.getAssignment(shard))
                            .filter(member -> member.workerName().equals(worker.name()))
                            .isPresent();
            workNanos += executes && shard != addedShard ? view.load().shardNanos()[shard] : 0;
        }
        return groups.getModel().estimateComputeNanos(worker, workNanos);
    }

    /** While a standby moves, the shard has two. */
    private Optional<ShardMember> findFutureStandby(ShardAssignment assignment) {
        return assignment.members().stream()
                .filter(member -> member.role() == ReplicaRole.STANDBY
                        && view.getHealth(member).isAvailable())
                .max(Comparator.comparingLong(member -> member.roleSinceNanos() - view.nowNanos()));
    }

    private boolean hasRole(WorkerState worker, int shard, ReplicaRole role) {
        return occupancy
                .getAssignment(shard)
                .findMemberOn(worker.name())
                .filter(member -> member.role() == role)
                .isPresent();
    }
}
