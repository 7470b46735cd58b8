package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Decides when a shard is due for a checkpoint: by its replay time, the size of its log, or the age of its changes. A takeover
 * waits for the oldest checkpoint of the failed worker, so its light shards become due together; see journal/takeover-time.md.
 */
final class CheckpointSchedule {
    /** Keeps the cost of checkpoints, about 2 ns per byte, near 4% of the execution time of a heavy shard. */
    private static final long MIN_REPLAY_NANOS_PER_STATE_BYTE = 50;

    /** Keeps the scrub of the graph copy, about 0.1 ns per byte, below 5% of the execution time. */
    private static final long MIN_REPLAY_NANOS_PER_GRAPH_BYTE = 2;

    /** The CPU time of capturing a byte, sending it to one follower and storing it twice. */
    private static final double COST_NANOS_PER_FILE_BYTE = 40;

    /** The time between takeovers for which the interval is tuned. */
    private static final double FAULT_INTERVAL_NANOS = 8e9;

    /** A shard with less of its interval behind it can wait for the next round. */
    private static final double MIN_JOINING_FRACTION = 0.4;

    /** Bounds how long a shard that has gone to sleep keeps segments alive, and how long its graph copy stays unchecked. */
    private static final int MAX_AGE_PER_REPLAY_TIME = 20;

    /** The checkpoints that a rebuild verifies start this multiple of their duration before it. */
    private static final double REBUILD_LEAD_FACTOR = 1.5;

    /** Longer than an interval between two rebuilds with its replay, so that only standbys can have verified the shard meanwhile. */
    private static final long MAX_DEFERRED_AGE_NANOS_PER_STATE_BYTE = 400;

    private static final double MAX_STAGGER_FRACTION = 0.9;
    private static final double GOLDEN_RATIO = 1.618033988749895;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final TransferScheduler transfers;
    private final IntPredicate awaitsRebuild;
    private final Map<Integer, Long> dirtySinceNanos = new HashMap<>();
    private final Set<Integer> roundShards = new HashSet<>();
    private final Set<Integer> requestedShards = new HashSet<>();

    /** {@code awaitsRebuild} tests whether a shard is a heavy primary that has no second executor. */
    CheckpointSchedule(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            ReplicaStore store,
            TransferScheduler transfers,
            IntPredicate awaitsRebuild) {
        this.coordinator = coordinator;
        this.transfers = transfers;
        this.awaitsRebuild = awaitsRebuild;
        this.environment = environment;
        this.run = run;
        this.store = store;
    }

    /** Returns the due ones of {@code candidates}, whose executors are ahead of their checkpoints, the most overdue first. */
    List<Integer> listDueShards(Map<Integer, LoadedShard> candidates) {
        var urgencies = new TreeMap<Integer, Double>();
        var joiningShards = new HashSet<Integer>();
        boolean startsRound = false;
        boolean isRebuildNear = isRebuildNear(candidates.keySet());
        for (Map.Entry<Integer, LoadedShard> candidate : candidates.entrySet()) {
            int shard = candidate.getKey();
            double timeFraction = computeTimeFraction(shard, candidate.getValue());
            double urgency = Math.max(timeFraction, store.computeLogFraction(shard)) / computeIntervalFraction(shard);
            if (awaitsRebuild.test(shard)) {
                urgency = isRebuildNear ? Math.max(1, urgency) : exceedsDeferredAge(shard) ? urgency : 0;
            } else if (requestedShards.contains(shard) || endsTimeSlice(shard, candidate.getValue())) {
                urgency = Math.max(1, urgency);
            }
            if (urgency >= 1 || roundShards.contains(shard)) {
                urgencies.put(shard, urgency);
            }
            if (timeFraction >= MIN_JOINING_FRACTION && !run.spec().isHeavy(shard)) {
                joiningShards.add(shard);
                startsRound |= urgency >= 1;
            }
        }
        roundShards.retainAll(candidates.keySet());
        if (startsRound && roundShards.isEmpty()) {
            roundShards.addAll(joiningShards);
        }
        return urgencies.entrySet().stream()
                .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether a rebuild or another shard's time slice as a standby waits for the checkpoint of {@code shard}. */
    boolean isAwaited(int shard, LoadedShard loaded) {
        return awaitsRebuild.test(shard) || endsTimeSlice(shard, loaded);
    }

    /** Makes {@code shard} due until its next capture. */
    void requestCheckpoint(int shard) {
        requestedShards.add(shard);
    }

    void recordCapture(int shard) {
        dirtySinceNanos.remove(shard);
        roundShards.remove(shard);
        requestedShards.remove(shard);
    }

    /** A checkpoint is installed only after the next rebuild, so the later it is taken, the less every later replay has to do. */
    private boolean isRebuildNear(Set<Integer> candidateShards) {
        long stateBytes = candidateShards.stream()
                .filter(awaitsRebuild::test)
                .mapToLong(shard -> run.spec().stateBytes()[shard])
                .sum();
        return (double) coordinator.getRebuildDelayNanos()
                <= REBUILD_LEAD_FACTOR * (double) transfers.computeDurationNanos(stateBytes);
    }

    private boolean exceedsDeferredAge(int shard) {
        long nowNanos = environment.getNanos();
        return nowNanos - dirtySinceNanos.getOrDefault(shard, nowNanos)
                > MAX_DEFERRED_AGE_NANOS_PER_STATE_BYTE * run.spec().stateBytes()[shard];
    }

    /** A heavy standby whose memory other shards wait for keeps its replay as a checkpoint, after which it may yield. */
    private boolean endsTimeSlice(int shard, LoadedShard loaded) {
        LocalPlacement placement = coordinator.getPlacement();
        return run.spec().isHeavy(shard)
                && placement.hasRole(shard, Role.STANDBY)
                && store.getReplica(shard).getCheckpoint().tick()
                        <= loaded.getStatus().loadedTick()
                && placement.memberShards.stream()
                        .anyMatch(other -> run.spec().isHeavy(other)
                                && placement.hasRole(other, Role.STORAGE)
                                && !placement.hasExecutingFollower(other));
    }

    private double computeTimeFraction(int shard, LoadedShard loaded) {
        long nowNanos = environment.getNanos();
        long minNanos = Math.max(
                run.spec().stateBytes()[shard] * MIN_REPLAY_NANOS_PER_STATE_BYTE,
                run.getTopology(shard).sizeBytes() * MIN_REPLAY_NANOS_PER_GRAPH_BYTE);
        double targetNanos = Math.max(environment.getSettings().worker().checkpointReplayNanos(), minNanos);
        if (!run.spec().isHeavy(shard)) {
            // Young's formula: the geometric mean minimizes the sum of the checkpoints' cost and the replays'.
            long fileBytes = Math.max(0, store.getReplica(shard).getLayout().sizeBytes() + loaded.getRowGrowthBytes());
            targetNanos = Math.max(
                    targetNanos, Math.sqrt(COST_NANOS_PER_FILE_BYTE * (double) fileBytes * FAULT_INTERVAL_NANOS));
        }
        long ageNanos = nowNanos - dirtySinceNanos.computeIfAbsent(shard, _ -> nowNanos);
        return Math.max(loaded.getBusyNanosSinceCheckpoint(), ageNanos / MAX_AGE_PER_REPLAY_TIME) / targetNanos;
    }

    /** Shortens the first interval by the golden-ratio sequence, so that equal shards are not due at the same tick. */
    private double computeIntervalFraction(int shard) {
        return store.getReplica(shard).getCheckpoint().tick() >= 0
                ? 1
                : 1 - MAX_STAGGER_FRACTION * (shard * GOLDEN_RATIO % 1);
    }
}
