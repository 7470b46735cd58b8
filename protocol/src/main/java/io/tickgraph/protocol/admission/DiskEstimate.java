package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Estimates the peak disk of one copy of a run's checkpoints, logs and snapshots. journal/admission.md derives the constants. */
public final class DiskEstimate {
    /** The ticks in a log whose checkpoints become due by time, before it reaches its size limit. */
    private static final int TIMED_LOG_TICK_COUNT = 400;

    /** A worker deletes whole segments, so it holds about this much even if its replicas need far less. */
    private static final double SEGMENT_BYTES = 64 << 20;

    /** Segments also end by age, which limits them to about this many of the fastest ticks. */
    private static final int MAX_SEGMENT_TICK_COUNT = 2000;

    /** The ticks that dense traffic adds to a log while a round of checkpoints is paced and copied to the followers. */
    private static final int BACKLOG_TICK_COUNT = 20;

    /** A worker captures its shards in turn, and each capture waits for the current tick. */
    private static final double BACKLOG_TICK_COUNT_PER_SHARD = 0.75;

    /** A checkpoint, and a share of the next. */
    private static final double CHECKPOINT_COUNT = 1.25;

    private static final long MIN_REPLICA_LOG_BYTES = 1 << 20;

    private DiskEstimate() {}

    /**
     * Returns the free disk that placement demands for a replica of each shard, beside its topology. With one further checkpoint
     * of the largest shard, the sum is within {@link #estimateCopyBytes}, except that each log gets at least 1 MiB.
     */
    public static long[] estimateReplicaBytes(RunSpec spec) {
        double stateBytes = (double) Math.max(1, spec.sumStateBytes());
        double logBytes = stateBytes
                - (double) Arrays.stream(spec.stateBytes()).max().orElse(0)
                + Math.min(estimateDueBytes(spec), estimateTotalLogBytes(spec));
        return IntStream.range(0, spec.getShardCount())
                .mapToLong(shard -> (long) (CHECKPOINT_COUNT * (double) spec.stateBytes()[shard])
                        + Math.clamp(
                                (long) (logBytes * (double) spec.stateBytes()[shard] / stateBytes),
                                MIN_REPLICA_LOG_BYTES,
                                spec.getLogLimitBytes(shard)))
                .toArray();
    }

    /** Excludes the graph, output tables and automatic snapshots. */
    public static long estimateCopyBytes(RunSpec spec, int machineCount) {
        long snapshotCount = 1
                + spec.snapshotTicks().stream()
                        .filter(tick -> tick < spec.finalTick())
                        .count();
        // A checkpoint or a snapshot includes the outbox of its tick.
        double captureBytes = (double) spec.sumStateBytes() + (double) spec.tickLogBytes();
        return (long) ((CHECKPOINT_COUNT + (double) snapshotCount) * captureBytes
                + estimateLogBytes(spec, Math.max(1, machineCount)));
    }

    private static double estimateLogBytes(RunSpec spec, int machineCount) {
        double tickBytes = (double) spec.tickLogBytes();
        double workersPerCopy = Math.max(1, (double) machineCount / Submission.FULL_REPLICA_COUNT);
        double segmentBytes = Math.min(SEGMENT_BYTES * workersPerCopy, MAX_SEGMENT_TICK_COUNT * tickBytes);
        double backlogBytes =
                (BACKLOG_TICK_COUNT + BACKLOG_TICK_COUNT_PER_SHARD * spec.getShardCount() / machineCount) * tickBytes;
        return Math.min(
                estimateTotalLogBytes(spec), Math.max(estimateDueBytes(spec), Math.max(segmentBytes, backlogBytes)));
    }

    /** Returns the size of all shards' logs when their checkpoints become due. */
    private static double estimateDueBytes(RunSpec spec) {
        double limitBytes = IntStream.range(0, spec.getShardCount())
                .mapToDouble(spec::getLogLimitBytes)
                .sum();
        return spec.tickLogBytes() == 0
                ? limitBytes
                : Math.min(limitBytes, TIMED_LOG_TICK_COUNT * (double) spec.tickLogBytes());
    }

    private static double estimateTotalLogBytes(RunSpec spec) {
        return spec.tickLogBytes() == 0
                ? Double.POSITIVE_INFINITY
                : ((double) spec.finalTick() - spec.getForkTick()) * (double) spec.tickLogBytes();
    }
}
