package io.tickgraph.protocol.run.placement;

import java.util.Arrays;
import java.util.Optional;

/**
 * Completes or abandons migrations. Every handover delays one tick, however many shards take part, so the successors of
 * light shards wait for each other. They also wait for takeovers, whose requests for batches a handover would void.
 */
final class SuccessionRule {
    /** A replay shares its thread with primaries and other replays. */
    private static final double MAX_REPLAY_SLOWNESS = 50;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final boolean isHandoverDeferred;

    /** Whether a shard has neither a primary nor a successor, for lack of memory or of a replica. */
    private final boolean hasUnplacedShard;

    SuccessionRule(ClusterView view, Occupancy occupancy, int[] examinedShards) {
        this.view = view;
        this.occupancy = occupancy;
        hasUnplacedShard = Arrays.stream(examinedShards)
                .mapToObj(occupancy::getAssignment)
                .anyMatch(assignment -> assignment.findPrimary().isEmpty()
                        && findSuccessor(view, assignment).isEmpty());
        isHandoverDeferred = view.hasRebuildingPrimary(occupancy.toPlacement())
                || view.getWorkers().stream().anyMatch(worker -> worker.health().isSuspect())
                || Arrays.stream(examinedShards)
                        .filter(shard -> !view.getSize(shard).isHeavy())
                        .anyMatch(shard -> findSuccessor(view, occupancy.getAssignment(shard))
                                .filter(member -> !hasCaughtUp(member, shard)
                                        && getWaitedNanos(member)
                                                < view.timing().handoverDelayNanos())
                                .isPresent());
    }

    static Optional<ShardMember> findSuccessor(ClusterView view, ShardAssignment assignment) {
        return assignment.findMember(
                member -> (member.role() == ReplicaRole.SUCCESSOR || member.role() == ReplicaRole.FORMER_PRIMARY)
                        && view.getHealth(member).isAvailable());
    }

    /** Returns whether further migrations would delay a takeover, or the handover of those that have started. */
    boolean isHandoverDeferred() {
        return isHandoverDeferred;
    }

    ShardAssignment advanceSuccession(ShardAssignment assignment, WorkerState primary) {
        ShardMember successor = findSuccessor(view, assignment).orElse(null);
        if (successor == null) {
            return assignment;
        }
        int shard = assignment.shard();
        WorkerState worker = view.getWorker(successor);
        boolean endsTakeover =
                view.isRebuilding(primary, shard) && new DrainedExecutors(view, occupancy).isCurrent(worker, shard);
        if ((worker.health().isAvoided() && !endsTakeover)
                || hasLostExecutor(successor, primary, shard)
                || yieldsMemory(primary, shard)
                || worker.getReplica(shard).lacksMemory()
                || !occupancy.hasMemoryForPrimary(worker, shard)
                || getWaitedNanos(successor) > computeTimeoutNanos(worker, primary, shard)) {
            return assignment.withRole(worker.name(), ReplicaRole.STORAGE, view);
        }
        if (!hasCaughtUp(successor, shard) || (isHandoverDeferred && !view.isRebuilding(primary, shard))) {
            return assignment.withRole(worker.name(), ReplicaRole.SUCCESSOR, view);
        }
        // FollowerRule demotes the former primary further, unless the shard needs a standby.
        return assignment
                .withRole(primary.name(), ReplicaRole.STANDBY, view)
                .withRole(worker.name(), ReplicaRole.PRIMARY, view);
    }

    /** An evacuation has no alternative, and {@link EvacuationPacer} lets it end, so each replayed tick extends its timeout. */
    private double computeTimeoutNanos(WorkerState successor, WorkerState primary, int shard) {
        WorkerState.ReplicaState replica = successor.getReplica(shard);
        long replayedTickCount = primary.health().isAvoided() && replica.hasExecutor()
                ? replica.executorTick() - replica.loadedTick()
                : 0;
        return view.timing().successionTimeoutNanos()
                + 10.0 * view.getSize(shard).estimateCopyNanos()
                + MAX_REPLAY_SLOWNESS * replayedTickCount * view.load().shardNanos()[shard];
    }

    /** The migration of a heavy shard may take minutes, for which a shard without a primary must not wait. */
    private boolean yieldsMemory(WorkerState primary, int shard) {
        return hasUnplacedShard
                && view.getSize(shard).isHeavy()
                && primary.health().isHealthy();
    }

    /** A former primary that has restarted would only repeat the replay, unless it may overtake that of a heavy shard. */
    private boolean hasLostExecutor(ShardMember successor, WorkerState primary, int shard) {
        return successor.role() == ReplicaRole.FORMER_PRIMARY
                && !(view.getSize(shard).isHeavy() && view.isRebuilding(primary, shard))
                && !view.getWorker(successor).getReplica(shard).hasExecutor();
    }

    private boolean hasCaughtUp(ShardMember successor, int shard) {
        WorkerState.ReplicaState replica = view.getWorker(successor).getReplica(shard);
        // Commits trail the barrier, which waits for the rest of the replay; a saturated worker may never get closer.
        boolean isOverdue = getWaitedNanos(successor) >= view.timing().handoverDelayNanos();
        return !view.getHealth(successor).isSuspect()
                && replica.executorTick() >= view.getRequiredTick(shard)
                && (isOverdue || replica.executorTick() + 1 >= replica.durableTick());
    }

    private long getWaitedNanos(ShardMember successor) {
        return Math.min(
                view.nowNanos() - successor.roleSinceNanos(),
                view.nowNanos() - view.getHealth(successor).availabilityChangeNanos());
    }
}
