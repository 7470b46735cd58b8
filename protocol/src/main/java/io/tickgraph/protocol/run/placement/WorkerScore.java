package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.state.Submission;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The one ranking of workers: the time until a worker can serve a shard, plus the time that its load then costs. Scores
 * are nanoseconds, and the lowest wins.
 */
record WorkerScore(ClusterView view, Occupancy occupancy) {
    /** The weight of the tick time. Migrations soon correct an uneven takeover, but every worker waits for its replay. */
    private static final int IMBALANCE_TICK_COUNT = 10;

    private static final double RESTORE_NANOS_PER_BYTE = 2;

    /** At this multiple of the mean number of replicas, a worker's load weighs as much as copying the shard. */
    private static final double MAX_REPLICA_SHARE = 1.3;

    /** An executor on a further worker displaces a replica, and needs the whole log at once. */
    private static final double NEW_MEMBER_NANOS = SECOND_NANOS;

    /** A JVM that has not executed the model replays it without compiled code; see journal/takeover-time.md. */
    private static final double COLD_JVM_NANOS = 0.5 * SECOND_NANOS;

    /** The unit in which a concentrated run's preferences are weighed against a replay. */
    private static final double GROUP_NANOS = 0.3 * SECOND_NANOS;

    /** A worker with primaries costs this many ticks of its lateness before {@link LayoutRule} can replace it. */
    private static final int LATENESS_TICK_COUNT = 100;

    /** In copies of a shard: the bonus of a worker that has the whole group, and the penalty of one with primaries. */
    private static final double AFFINITY_WEIGHT = 0.8;

    private static final double BARRIER_WEIGHT = 0.25;

    private static final double LAST_RESORT_NANOS = 1e4 * SECOND_NANOS;

    /** Returns the best of {@code workers} that satisfies {@code isFeasible}, which is evaluated lazily. */
    Optional<WorkerState> selectWorker(
            Stream<WorkerState> workers, int shard, ReplicaRole role, Predicate<WorkerState> isFeasible) {
        record Scored(WorkerState worker, double score) {}
        long poolSize = view.getWorkers().stream()
                .filter(worker -> worker.isInPool() && worker.health().isHealthy())
                .count();
        double meanReplicaCount = Submission.FULL_REPLICA_COUNT * view.shards().size() / (double) Math.max(1, poolSize);
        PrimaryGroups groups = occupancy.getGroups();
        double maxReplicaCount = 1
                + MAX_REPLICA_SHARE
                        * (groups.isConcentrated()
                                ? Math.max(groups.getMaxGroupSize(), groups.computeReplicasPerFollower())
                                : meanReplicaCount);
        // A score examines all shards of a worker, and a run that lacks memory asks again for each shard in every plan.
        return workers.filter(worker -> role != ReplicaRole.PRIMARY || occupancy.hasMemoryForPrimary(worker, shard))
                .map(worker -> new Scored(worker, computeScore(worker, shard, role, maxReplicaCount)))
                .sorted(Comparator.comparingDouble(Scored::score)
                        // Scatters the replicas, so that the shards of one worker fail over to many.
                        .thenComparingLong(scored ->
                                Hashing.mix64(((long) scored.worker().name().hashCode() << 32) + shard)))
                .map(Scored::worker)
                .filter(isFeasible)
                .findFirst();
    }

    /** Returns how long {@code worker} takes to fetch what it lacks of the shard's graph file and state. */
    double estimateTransferNanos(WorkerState worker, int shard) {
        return estimateStateTransferNanos(worker, shard)
                + (view.holdsTopology(worker, shard)
                        ? 0
                        : (double) view.getSize(shard).topologyBytes() * ShardSize.TRANSFER_NANOS_PER_BYTE);
    }

    /** Returns the CPU time until an executor on {@code worker} has reached the completed tick. */
    double estimateReplayNanos(WorkerState worker, int shard) {
        WorkerState.ReplicaState replica = worker.getReplica(shard);
        WorkerState origin = view.holdsState(worker, shard)
                ? worker
                : view.workersByName()
                        .getOrDefault(occupancy.getAssignment(shard).sourceName(), worker);
        int startTick =
                Math.max(replica.executorTick(), origin.getReplica(shard).checkpointTick());
        double restoreNanos = startTick == replica.executorTick()
                ? 0
                : RESTORE_NANOS_PER_BYTE * (double) view.getSize(shard).stateBytes();
        int tickCount = Math.max(0, view.shards().get(shard).completedTick() - startTick);
        return view.load().getSpeed(worker.name()).slowness()
                * (restoreNanos + tickCount * view.load().shardNanos()[shard]);
    }

    private double computeScore(WorkerState worker, int shard, ReplicaRole role, double maxReplicaCount) {
        boolean isMember = occupancy.getMemberShards(worker).contains(shard);
        return (worker.health().isAvoided() ? 2 * LAST_RESORT_NANOS : 0)
                + (isMember || worker.isInPool() ? 0 : LAST_RESORT_NANOS)
                + (isMember ? 0 : NEW_MEMBER_NANOS)
                + (occupancy.getGroups().getLateWorkers().isAvoided(worker) ? scoreLateWorker(shard, role) : 0)
                + (needsColdTakeover(worker, shard, role) ? COLD_JVM_NANOS : 0)
                + (role.hasExecutor() ? scoreExecutor(worker, shard) : scoreReplica(worker, shard, maxReplicaCount))
                + (occupancy.getGroups().isConcentrated() ? scoreGrouping(worker, shard, role) : 0)
                + (occupancy.getGroups().isLargeRun() && (role == ReplicaRole.PRIMARY || role.isNextPrimary())
                        ? LATENESS_TICK_COUNT * occupancy.getGroups().getModel().getLatenessNanos(worker)
                        : 0);
    }

    /** A punctual worker is preferred for a replica even if it must copy the shard, and for an executor only if it is a member. */
    private double scoreLateWorker(int shard, ReplicaRole role) {
        return role.hasExecutor() ? NEW_MEMBER_NANOS / 2 : 2 * estimateWholeCopyNanos(shard);
    }

    /** Keeps the shards of a primary together, and their followers away from other primaries. */
    private double scoreGrouping(WorkerState worker, int shard, ReplicaRole role) {
        PrimaryGroups groups = occupancy.getGroups();
        String primaryName = occupancy.getAssignment(shard).sourceName();
        if (!role.hasExecutor()) {
            return estimateWholeCopyNanos(shard)
                    * ((groups.hasPrimaries(worker) ? BARRIER_WEIGHT : 0)
                            - AFFINITY_WEIGHT * groups.getAffinity(primaryName, worker));
        }
        if (role != ReplicaRole.PRIMARY && !role.isNextPrimary()) {
            return GROUP_NANOS * groups.rankStandbyWorker(occupancy.getAssignment(shard), worker);
        }
        long shardCount = Arrays.stream(occupancy.getFutureShards(worker))
                .filter(other -> other != shard)
                .count();
        if (groups.hasPrimaries(worker) || shardCount >= groups.getMaxGroupSize()) {
            return 3 * GROUP_NANOS;
        }
        // The first shard of a takeover selects the worker, and the others follow it.
        return shardCount > 0 ? 0 : GROUP_NANOS * (2 - groups.getMembership(primaryName, worker));
    }

    private boolean needsColdTakeover(WorkerState worker, int shard, ReplicaRole role) {
        return (role == ReplicaRole.PRIMARY || role == ReplicaRole.CANDIDATE)
                && !view.load().isMeasured(worker.name())
                && !worker.getReplica(shard).hasExecutor();
    }

    private double scoreExecutor(WorkerState worker, int shard) {
        int[] otherShards = Arrays.stream(occupancy.getFutureShards(worker))
                .filter(other -> other != shard)
                .toArray();
        DoubleSummaryStatistics replays = Arrays.stream(otherShards)
                .filter(other -> view.isRebuilding(worker, other))
                .mapToDouble(other -> estimateReplayNanos(worker, other))
                .summaryStatistics();
        int coreCount = worker.resources().coreCount();
        return estimateTransferNanos(worker, shard)
                + estimateReplayNanos(worker, shard)
                + (replays.getCount() < coreCount ? 0 : replays.getSum() / coreCount)
                + IMBALANCE_TICK_COUNT * view.load().estimateTickNanos(worker, otherShards, shard, -1);
    }

    private double scoreReplica(WorkerState worker, int shard, double maxReplicaCount) {
        Set<Integer> memberShards = occupancy.getMemberShards(worker);
        // One nearly empty worker would otherwise get all repairs, and its budget would serialize them. The repairs
        // of a group all have one source.
        double queuedNanos =
                view.holdsState(worker, shard) || occupancy.getGroups().isConcentrated()
                        ? 0
                        : memberShards.stream()
                                .mapToDouble(other -> estimateStateTransferNanos(worker, other))
                                .sum();
        return estimateTransferNanos(worker, shard)
                + queuedNanos
                + estimateWholeCopyNanos(shard) * StrictMath.pow(memberShards.size() / maxReplicaCount, 8);
    }

    private double estimateWholeCopyNanos(int shard) {
        ShardSize size = view.getSize(shard);
        return (double) (size.stateBytes() + size.topologyBytes()) * ShardSize.TRANSFER_NANOS_PER_BYTE;
    }

    private double estimateStateTransferNanos(WorkerState worker, int shard) {
        return view.holdsState(worker, shard) ? 0 : (double) view.getSize(shard).estimateCopyNanos();
    }
}
