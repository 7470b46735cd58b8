package io.tickgraph.protocol.run.placement;

import java.util.Comparator;
import java.util.List;

/**
 * Lets the heavy shards that have no standby time-share the memory of a worker's standbys. In its time slice a shard is restored,
 * replayed and checkpointed. That verifies its deferred ticks and shortens a takeover's replay, and needs neither the network nor a
 * stop of the barrier; see journal/heavy-recovery.md.
 */
public final class RotationRule {
    /** The part of its time for which a standby may replay. Nearer to 1, each time slice would find a longer log than the last. */
    private static final double MAX_UTILIZATION = 0.7;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final long tickNanos;

    private RotationRule(ClusterView view, Placement placement, long tickNanos) {
        this.view = view;
        this.tickNanos = tickNanos;
        occupancy = new Occupancy(view, placement);
    }

    /** Returns {@code plan} with the next time slices. {@code tickNanos} is the time of an undisturbed tick, or 0 if it is unknown. */
    public static Planner.Plan rotateStandbys(ClusterView view, Planner.Plan plan, long tickNanos) {
        if (!plan.isOperational()
                || view.requirements().policy().checksDeterminism()
                || view.requirements().policy().requiresTwoMachines()
                || view.shards().stream().noneMatch(shard -> shard.size().isHeavy())) {
            return plan;
        }
        var rule = new RotationRule(view, plan.placement(), tickNanos);
        view.getWorkers().stream()
                .filter(worker -> worker.health().isHealthy()
                        && !worker.health().isUntrusted()
                        && FollowerRule.acceptsOptionalExecutors(worker))
                .forEach(rule::rotateStandby);
        return plan.withPlacement(rule.occupancy.toPlacement());
    }

    private void rotateStandby(WorkerState worker) {
        List<Integer> standbyShards = listHeavyShards(worker, ReplicaRole.STANDBY);
        List<Integer> waitingShards = listHeavyShards(worker, ReplicaRole.STORAGE).stream()
                .filter(shard -> awaitsTimeSlice(worker, shard))
                .toList();
        if (standbyShards.isEmpty() || waitingShards.isEmpty() || !canKeepUp(worker, standbyShards, waitingShards)) {
            return;
        }
        int nextShard = waitingShards.stream()
                .min(Comparator.comparingInt(this::findLatestCheckpointTick))
                .orElseThrow();
        standbyShards.stream()
                .filter(shard -> hasEndedTimeSlice(worker, shard))
                .min(Comparator.comparingLong(shard -> getMember(worker, shard).roleSinceNanos() - view.nowNanos()))
                .ifPresent(shard -> exchangeStandby(worker, shard, nextShard));
    }

    private void exchangeStandby(WorkerState worker, int shard, int nextShard) {
        ShardAssignment previous = occupancy.getAssignment(shard);
        occupancy.setAssignment(previous.withRole(worker.name(), ReplicaRole.STORAGE, view));
        occupancy.setAssignment(
                occupancy.hasSpareMemory(worker, nextShard)
                        ? occupancy.getAssignment(nextShard).withRole(worker.name(), ReplicaRole.STANDBY, view)
                        : previous);
    }

    private List<Integer> listHeavyShards(WorkerState worker, ReplicaRole role) {
        return occupancy.getMemberShards(worker).stream()
                .filter(shard -> view.getSize(shard).isHeavy()
                        && getMember(worker, shard).role() == role)
                .toList();
    }

    private boolean awaitsTimeSlice(WorkerState worker, int shard) {
        ShardAssignment assignment = occupancy.getAssignment(shard);
        WorkerState primary = view.getWorker(assignment.sourceName());
        return view.isInSync(worker, shard)
                && !worker.getReplica(shard).hasExecutor()
                && !worker.machine().equals(primary.machine())
                && !view.isRebuilding(primary, shard)
                && assignment
                        .findMember(member -> member.role().hasExecutor() && member.role() != ReplicaRole.PRIMARY)
                        .isEmpty();
    }

    /** The executor has reached the committed tick, and its worker has installed a checkpoint since the restore. */
    private boolean hasEndedTimeSlice(WorkerState worker, int shard) {
        WorkerState.ReplicaState replica = worker.getReplica(shard);
        return replica.hasExecutor()
                && !view.isRebuilding(worker, shard)
                && replica.checkpointTick() > replica.loadedTick();
    }

    /** The worker replays each tick of all these shards, which is possible only while the barrier takes most of a tick. */
    private boolean canKeepUp(WorkerState worker, List<Integer> standbyShards, List<Integer> waitingShards) {
        double replayNanos = view.load().getSpeed(worker.name()).slowness()
                * (sumShardNanos(standbyShards) + sumShardNanos(waitingShards));
        int threadCount = Math.min(standbyShards.size(), worker.resources().coreCount());
        return replayNanos <= MAX_UTILIZATION * threadCount * (double) tickNanos;
    }

    private double sumShardNanos(List<Integer> shards) {
        return shards.stream()
                .mapToDouble(shard -> view.load().shardNanos()[shard])
                .sum();
    }

    /** Returns the tick from which the best follower would replay. */
    private int findLatestCheckpointTick(int shard) {
        return occupancy.getAssignment(shard).members().stream()
                .filter(member -> member.role() != ReplicaRole.PRIMARY)
                .mapToInt(member -> view.getWorker(member).getReplica(shard).checkpointTick())
                .max()
                .orElse(-1);
    }

    private ShardMember getMember(WorkerState worker, int shard) {
        return occupancy.getAssignment(shard).findMemberOn(worker.name()).orElseThrow();
    }
}
