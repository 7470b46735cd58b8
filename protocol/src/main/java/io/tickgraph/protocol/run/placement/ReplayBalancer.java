package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Spreads the replays for which a run waits over the workers that return. The last workers to fail and the first to return have
 * taken over every shard that they hold. See journal/mass-restart.md.
 */
final class ReplayBalancer {
    /** A move discards the progress of a replay, so its estimated gain must exceed the error of the estimates. */
    private static final double MIN_SPEEDUP = 1.15;

    private static final long MIN_GAIN_NANOS = 50 * MILLISECOND_NANOS;

    private final ClusterView view;
    private final Occupancy occupancy;
    private final WorkerScore score;

    /** By worker, the time that all of its rebuilding primaries still take on one core. */
    private final Map<String, Double> backlogNanos = new HashMap<>();

    ReplayBalancer(ClusterView view, Occupancy occupancy) {
        this.view = view;
        this.occupancy = occupancy;
        score = new WorkerScore(view, occupancy);
    }

    /** Moves primaries of light shards that have not reached the committed tick. */
    void balanceReplays() {
        if (view.getWorkers().stream().noneMatch(this::hasJustStarted)) {
            return;
        }
        List<ShardAssignment> rebuilding = occupancy.toPlacement().shards().stream()
                .filter(this::hasRebuildingPrimary)
                .toList();
        rebuilding.forEach(assignment -> addToBacklog(getPrimary(assignment), assignment.shard(), 1));
        for (ShardAssignment assignment : rebuilding) {
            findFasterMember(assignment).ifPresent(target -> movePrimary(assignment, target));
        }
    }

    private boolean hasJustStarted(WorkerState worker) {
        return view.hasReturnedWithin(worker, view.timing().discoveryNanos())
                && !view.load().isMeasured(worker.name());
    }

    private boolean hasRebuildingPrimary(ShardAssignment assignment) {
        int shard = assignment.shard();
        return view.shards().get(shard).committedTick() >= 0
                && !view.getSize(shard).isHeavy()
                && assignment
                        .findPrimary()
                        .map(view::getWorker)
                        .filter(primary -> view.holdsState(primary, shard) && view.isRebuilding(primary, shard))
                        .isPresent();
    }

    private Optional<WorkerState> findFasterMember(ShardAssignment assignment) {
        int shard = assignment.shard();
        WorkerState primary = getPrimary(assignment);
        double currentNanos = estimateFinishNanos(primary, shard, true);
        double limitNanos = Math.min(currentNanos / MIN_SPEEDUP, currentNanos - MIN_GAIN_NANOS);
        return assignment.members().stream()
                .filter(member -> member.role() != ReplicaRole.PRIMARY)
                .map(view::getWorker)
                .filter(worker -> worker.health().isHealthy()
                        && !worker.health().isSuspect()
                        && worker.resources().isWritable()
                        && view.isInSync(worker, shard)
                        // The estimates omit the compilation in a new JVM, so a warm one keeps its replays.
                        && (view.load().isMeasured(worker.name())
                                || !view.load().isMeasured(primary.name()))
                        && estimateFinishNanos(worker, shard, false) < limitNanos
                        && occupancy.hasMemoryForPrimary(worker, shard))
                .min(Comparator.comparingDouble(worker -> estimateFinishNanos(worker, shard, false)));
    }

    private void movePrimary(ShardAssignment assignment, WorkerState target) {
        WorkerState primary = getPrimary(assignment);
        addToBacklog(primary, assignment.shard(), -1);
        addToBacklog(target, assignment.shard(), 1);
        occupancy.setAssignment(assignment
                .withRole(primary.name(), ReplicaRole.STORAGE, view)
                .withRole(target.name(), ReplicaRole.PRIMARY, view));
    }

    /** The replays of a worker take turns on its cores, so they finish together. */
    private double estimateFinishNanos(WorkerState worker, int shard, boolean isInBacklog) {
        double shardNanos = estimateShardNanos(worker, shard);
        double totalNanos = backlogNanos.getOrDefault(worker.name(), 0.0) + (isInBacklog ? 0 : shardNanos);
        return Math.max(shardNanos, totalNanos / worker.resources().coreCount());
    }

    private void addToBacklog(WorkerState worker, int shard, int sign) {
        backlogNanos.merge(worker.name(), sign * estimateShardNanos(worker, shard), Double::sum);
    }

    private double estimateShardNanos(WorkerState worker, int shard) {
        return score.estimateTransferNanos(worker, shard) + score.estimateReplayNanos(worker, shard);
    }

    private WorkerState getPrimary(ShardAssignment assignment) {
        return view.getWorker(assignment.findPrimary().orElseThrow());
    }
}
