package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import java.util.HashMap;
import java.util.Map;

/** Decides when a shard is due for a checkpoint: by its replay time, the size of its log, or the age of its changes. */
final class CheckpointSchedule {
    /** Keeps the cost of checkpoints, about 2 ns per byte, near 4% of the execution time of a heavy shard. */
    private static final long MIN_REPLAY_NANOS_PER_STATE_BYTE = 50;

    /** Bounds how long a shard that has gone to sleep keeps segments alive, and how long its graph copy stays unchecked. */
    private static final int MAX_AGE_PER_REPLAY_TIME = 20;

    private static final double MAX_STAGGER_FRACTION = 0.9;
    private static final double GOLDEN_RATIO = 1.618033988749895;

    private final Environment environment;
    private final RunSpec spec;
    private final ReplicaStore store;
    private final Map<Integer, Long> dirtySinceNanos = new HashMap<>();

    CheckpointSchedule(Environment environment, RunSpec spec, ReplicaStore store) {
        this.environment = environment;
        this.spec = spec;
        this.store = store;
    }

    /** Returns at least 1 if {@code shard}, whose executor is ahead of its checkpoint, is due. */
    double computeUrgency(int shard, LoadedShard loaded) {
        long nowNanos = environment.getNanos();
        double targetNanos = Math.max(
                environment.getSettings().worker().checkpointReplayNanos(),
                spec.stateBytes()[shard] * MIN_REPLAY_NANOS_PER_STATE_BYTE);
        long ageNanos = nowNanos - dirtySinceNanos.computeIfAbsent(shard, _ -> nowNanos);
        double timeFraction =
                Math.max(loaded.getBusyNanosSinceCheckpoint(), ageNanos / MAX_AGE_PER_REPLAY_TIME) / targetNanos;
        return Math.max(timeFraction, store.computeLogFraction(shard)) / computeIntervalFraction(shard);
    }

    void recordCapture(int shard) {
        dirtySinceNanos.remove(shard);
    }

    /** Shortens the first interval by the golden-ratio sequence, so that equal shards are not due at the same tick. */
    private double computeIntervalFraction(int shard) {
        return store.getReplica(shard).getCheckpoint().tick() >= 0
                ? 1
                : 1 - MAX_STAGGER_FRACTION * (shard * GOLDEN_RATIO % 1);
    }
}
