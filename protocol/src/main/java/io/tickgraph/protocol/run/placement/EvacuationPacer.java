package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import java.util.HashMap;
import java.util.Map;

/**
 * Slows the run to half the rate of successors that have yet to catch up with a drained or faulty worker. A successor that
 * replays no faster than the barrier advances would otherwise never take its shard.
 */
public final class EvacuationPacer {
    /** With {@link #TICK_TIME_FACTOR}, the time without progress after which a successor no longer delays the run. */
    private static final long MIN_TIMEOUT_NANOS = SECOND_NANOS;

    private static final int TICK_TIME_FACTOR = 4;

    private Map<Integer, Replay> replaysByShard = Map.of();

    /** {@code limitHalfTicks} grows by one with each tick that the successor replays. */
    private record Replay(String workerName, int executorTick, long progressNanos, long limitHalfTicks) {}

    /** Returns the last tick that may be released. Called for every plan. */
    public int computeLastTick(ClusterView view, Placement placement, int completedTick) {
        var replays = new HashMap<Integer, Replay>();
        long limitHalfTicks = Long.MAX_VALUE;
        for (ShardAssignment assignment : EvacuationMonitor.listEvacuees(view, placement)) {
            int shard = assignment.shard();
            WorkerState successor = SuccessionRule.findSuccessor(view, assignment)
                    .filter(member -> view.nowNanos() - member.roleSinceNanos()
                            >= view.timing().handoverDelayNanos())
                    .map(view::getWorker)
                    .orElse(null);
            if (successor == null || !isReplaying(view, successor.getReplica(shard), shard)) {
                continue;
            }
            int executorTick = successor.getReplica(shard).executorTick();
            Replay replay = replaysByShard.get(shard);
            if (replay == null || !replay.workerName().equals(successor.name())) {
                replay = new Replay(successor.name(), executorTick, view.nowNanos(), 2L * completedTick);
            } else if (executorTick > replay.executorTick()) {
                long baseHalfTicks = Math.max(replay.limitHalfTicks(), 2L * completedTick);
                replay = new Replay(
                        successor.name(),
                        executorTick,
                        view.nowNanos(),
                        baseHalfTicks + executorTick - replay.executorTick());
            }
            replays.put(shard, replay);
            double timeoutNanos =
                    MIN_TIMEOUT_NANOS + TICK_TIME_FACTOR * view.load().shardNanos()[shard];
            if (view.nowNanos() - replay.progressNanos() <= timeoutNanos) {
                limitHalfTicks = Math.min(limitHalfTicks, replay.limitHalfTicks());
            }
        }
        replaysByShard = replays;
        return Math.clamp(limitHalfTicks / 2, -1, Integer.MAX_VALUE);
    }

    private static boolean isReplaying(ClusterView view, WorkerState.ReplicaState replica, int shard) {
        return replica.hasExecutor() && replica.executorTick() < view.getRequiredTick(shard);
    }
}
