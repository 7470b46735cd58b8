package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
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

    private DiskEstimate() {}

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
        double limitBytes = IntStream.range(0, spec.getShardCount())
                .mapToDouble(spec::getLogLimitBytes)
                .sum();
        if (spec.tickLogBytes() == 0) {
            return limitBytes;
        }
        double tickBytes = (double) spec.tickLogBytes();
        double dueBytes = Math.min(limitBytes, TIMED_LOG_TICK_COUNT * tickBytes);
        double workersPerCopy = Math.max(1, (double) machineCount / Submission.FULL_REPLICA_COUNT);
        double segmentBytes = Math.min(SEGMENT_BYTES * workersPerCopy, MAX_SEGMENT_TICK_COUNT * tickBytes);
        double backlogBytes =
                (BACKLOG_TICK_COUNT + BACKLOG_TICK_COUNT_PER_SHARD * spec.getShardCount() / machineCount) * tickBytes;
        double totalBytes = ((double) spec.finalTick() - spec.getForkTick()) * tickBytes;
        return Math.min(totalBytes, Math.max(dueBytes, Math.max(segmentBytes, backlogBytes)));
    }
}
