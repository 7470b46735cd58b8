package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.state.Stall;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Moves executors of the run to other workers when its free memory is fragmented: the sum suffices, but no eligible worker has
 * room for a missing primary or required standby. The run cannot commit meanwhile, so a primary moves by a takeover.
 */
final class RepackingRule {
    /** Bounds the time of a plan for a run that does not fit. */
    private static final int MAX_EXAMINED_WORKER_COUNT = 16;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final WorkerScore score;
    private final List<WorkerState> healthyWorkers;

    private RepackingRule(ClusterView view, Placement placement) {
        this.view = view;
        occupancy = new Occupancy(view, placement);
        score = new WorkerScore(view, occupancy);
        healthyWorkers = view.getWorkers().stream()
                .filter(worker ->
                        worker.health().isHealthy() && worker.resources().isWritable())
                .toList();
    }

    /** Returns {@code placement} unchanged, unless moves end all {@code shortages}. */
    static Placement repackExecutors(ClusterView view, Placement placement, Map<Integer, Stall.Resource> shortages) {
        if (shortages.isEmpty()
                || shortages.values().stream().anyMatch(resource -> resource != Stall.Resource.MEMORY)) {
            return placement;
        }
        var rule = new RepackingRule(view, placement);
        for (int shard : rule.sortBySize(shortages.keySet().stream())) {
            if (!rule.placeMissingExecutor(shard)) {
                return placement;
            }
        }
        return rule.occupancy.toPlacement();
    }

    private boolean placeMissingExecutor(int shard) {
        ReplicaRole role =
                occupancy.getAssignment(shard).findPrimary().isEmpty() ? ReplicaRole.PRIMARY : ReplicaRole.STANDBY;
        if (role == ReplicaRole.STANDBY && !view.requirements().policy().requiresTwoMachines()) {
            return false; // The standby of an untrusted primary has no reserved memory.
        }
        List<WorkerState> candidates = healthyWorkers.stream()
                .filter(worker -> isEligible(worker, shard, role)
                        && view.getSize(shard).memoryBytes()
                                <= worker.resources().memoryBytes())
                .sorted(Comparator.comparingLong(worker -> -getBytesBesidePrimaries(worker)))
                .limit(MAX_EXAMINED_WORKER_COUNT)
                .toList();
        for (WorkerState worker : candidates) {
            Placement previous = occupancy.toPlacement();
            if (freeMemory(worker, shard, role) && occupancy.canStoreReplica(worker, shard)) {
                assignExecutor(occupancy.getAssignment(shard), worker, role);
                return true;
            }
            previous.shards().forEach(occupancy::setAssignment);
        }
        return false;
    }

    /** Moves executors from {@code worker} until {@code shard} fits, and returns whether it does. Standbys go first. */
    private boolean freeMemory(WorkerState worker, int shard, ReplicaRole role) {
        List<ReplicaRole> movedRoles = role == ReplicaRole.PRIMARY
                ? List.of(ReplicaRole.PRIMARY)
                : List.of(ReplicaRole.STANDBY, ReplicaRole.PRIMARY);
        for (ReplicaRole movedRole : movedRoles) {
            for (int other : sortBySize(occupancy.getMemberShards(worker).stream())) {
                if (hasMemory(worker, shard, role)) {
                    return true;
                }
                if (isMovable(worker, other, movedRole)) {
                    moveExecutor(worker, other, movedRole);
                }
            }
        }
        return hasMemory(worker, shard, role);
    }

    private boolean isMovable(WorkerState worker, int shard, ReplicaRole role) {
        ShardAssignment assignment = occupancy.getAssignment(shard);
        return assignment.findMemberOn(worker.name()).orElseThrow().role() == role
                && SuccessionRule.findSuccessor(view, assignment).isEmpty()
                && (role != ReplicaRole.PRIMARY || view.holdsState(worker, shard));
    }

    /** Does nothing if no other worker has room. */
    private void moveExecutor(WorkerState source, int shard, ReplicaRole role) {
        // A moved primary must not displace a standby that the run requires.
        ReplicaRole memoryRole = view.requirements().policy().requiresTwoMachines() ? ReplicaRole.STANDBY : role;
        Optional<WorkerState> target = score.selectWorker(
                healthyWorkers.stream()
                        .filter(worker -> !worker.name().equals(source.name())
                                && hasMemory(worker, shard, memoryRole)
                                && isEligible(worker, shard, role)),
                shard,
                role,
                worker -> occupancy.canStoreReplica(worker, shard));
        target.ifPresent(worker -> assignExecutor(
                occupancy.getAssignment(shard).withRole(source.name(), ReplicaRole.STORAGE, view), worker, role));
    }

    /** A worker without the state copies it as a successor, and {@link PrimaryRule} then promotes it. */
    private void assignExecutor(ShardAssignment assignment, WorkerState worker, ReplicaRole role) {
        boolean mustCopy = role == ReplicaRole.PRIMARY
                && assignment.snapshot().isEmpty()
                && !view.holdsState(worker, assignment.shard());
        occupancy.setAssignment(assignment.withRole(worker.name(), mustCopy ? ReplicaRole.SUCCESSOR : role, view));
    }

    /** The two required executors of a shard are on distinct machines. */
    private boolean isEligible(WorkerState worker, int shard, ReplicaRole role) {
        ReplicaRole otherRole = role == ReplicaRole.PRIMARY ? ReplicaRole.STANDBY : ReplicaRole.PRIMARY;
        return occupancy.fitsHeap(worker, shard)
                && !worker.health().isUntrusted()
                && (!view.requirements().policy().requiresTwoMachines()
                        || occupancy
                                .getAssignment(shard)
                                .findMember(member -> member.role() == otherRole
                                        && view.getWorker(member).machine().equals(worker.machine()))
                                .isEmpty());
    }

    private boolean hasMemory(WorkerState worker, int shard, ReplicaRole role) {
        return role == ReplicaRole.PRIMARY
                ? occupancy.hasMemoryForPrimary(worker, shard)
                : occupancy.hasSpareMemory(worker, shard);
    }

    private long getBytesBesidePrimaries(WorkerState worker) {
        return worker.resources().memoryBytes()
                - Arrays.stream(occupancy.getFutureShards(worker))
                        .mapToLong(shard -> view.getSize(shard).memoryBytes())
                        .sum();
    }

    /** The largest shard comes first. */
    private List<Integer> sortBySize(Stream<Integer> shards) {
        return shards.sorted(
                        Comparator.comparingLong(shard -> -view.getSize(shard).memoryBytes()))
                .toList();
    }
}
