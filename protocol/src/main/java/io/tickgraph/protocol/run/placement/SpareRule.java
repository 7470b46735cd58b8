package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Submission;
import java.util.Comparator;
import java.util.Optional;

/**
 * Gives each heavy shard a <em>spare</em>: a follower with the memory to become its primary. Without one, a takeover first copies
 * the state to another machine within the checkpoint budget; see journal/heavy-recovery.md.
 */
final class SpareRule {
    /** In multiples of the mean number of replicas. A worker with more could not keep their checkpoints recent. */
    private static final int MAX_REPLICA_SHARE = 2;

    private final ClusterView view;
    private final Occupancy occupancy;

    SpareRule(ClusterView view, Occupancy occupancy) {
        this.view = view;
        this.occupancy = occupancy;
    }

    /** Adds a member to each shard that lacks a spare. {@link ReplicaRule} removes another once the new one is in sync. */
    void addSpares() {
        for (int shard = 0; shard < view.shards().size(); shard++) {
            ShardAssignment assignment = occupancy.getAssignment(shard);
            if (lacksSpare(assignment) && isSettled(assignment)) {
                selectSpare(assignment)
                        .ifPresent(worker ->
                                occupancy.setAssignment(assignment.withRole(worker.name(), ReplicaRole.STORAGE, view)));
            }
        }
    }

    boolean lacksSpare(ShardAssignment assignment) {
        return view.getSize(assignment.shard()).isHeavy()
                && assignment.findPrimary().isPresent()
                && assignment
                        .findMember(member -> canTakeOver(assignment, view.getWorker(member)))
                        .isEmpty();
    }

    /** Returns the time of the copies to new spares that a migration of the heavy {@code shard} to {@code target} would cause. */
    long estimateDisplacementNanos(WorkerState target, int shard) {
        ShardAssignment assignment = occupancy.getAssignment(shard);
        if (!view.getSize(shard).isHeavy() || target.name().equals(assignment.sourceName())) {
            return 0;
        }
        long previousNanos = sumMissingCopyNanos(target, shard);
        occupancy.setAssignment(assignment.withRole(target.name(), ReplicaRole.SUCCESSOR, view));
        long displacementNanos = sumMissingCopyNanos(target, shard) - previousNanos;
        occupancy.setAssignment(assignment);
        return displacementNanos;
    }

    private long sumMissingCopyNanos(WorkerState worker, int excludedShard) {
        return occupancy.getMemberShards(worker).stream()
                .filter(shard -> shard != excludedShard && lacksSpare(occupancy.getAssignment(shard)))
                .mapToLong(shard -> view.getSize(shard).estimateCopyNanos())
                .sum();
    }

    /** A repair, a migration or the return of an absent member may provide the spare, and a copy would delay a primary's replay. */
    private boolean isSettled(ShardAssignment assignment) {
        return assignment.members().size() == Submission.FULL_REPLICA_COUNT
                && !view.isRebuilding(view.getWorker(assignment.sourceName()), assignment.shard())
                && assignment.members().stream()
                        .allMatch(member -> view.getHealth(member).isHealthy()
                                && !member.role().isNextPrimary());
    }

    private Optional<WorkerState> selectSpare(ShardAssignment assignment) {
        int shard = assignment.shard();
        long poolSize = view.getWorkers().stream().filter(WorkerState::isInPool).count();
        long maxReplicaCount = Math.ceilDiv(
                (long) MAX_REPLICA_SHARE
                        * Submission.FULL_REPLICA_COUNT
                        * view.shards().size(),
                Math.max(1, poolSize));
        return view.getWorkers().stream()
                .filter(worker -> worker.isInPool()
                        && occupancy.getMemberShards(worker).size() < maxReplicaCount
                        && canTakeOver(assignment, worker)
                        && canReplaceFollower(assignment, worker)
                        && occupancy.canStoreReplica(worker, shard))
                .min(Comparator.comparingInt(
                        worker -> occupancy.getMemberShards(worker).size()));
    }

    /** In the primary's rack, the spare would be a fourth replica for good, unless a follower is in that rack too. */
    private boolean canReplaceFollower(ShardAssignment assignment, WorkerState worker) {
        String rack = view.getWorker(assignment.sourceName()).rack();
        return !worker.rack().equals(rack)
                || assignment.members().stream()
                                .filter(member -> view.getWorker(member).rack().equals(rack))
                                .count()
                        > 1;
    }

    private boolean canTakeOver(ShardAssignment assignment, WorkerState worker) {
        return worker.health().isHealthy()
                && !worker.machine()
                        .equals(view.getWorker(assignment.sourceName()).machine())
                && occupancy.hasMemoryForPrimary(worker, assignment.shard());
    }
}
