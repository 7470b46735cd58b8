package io.tickgraph.protocol.run.artifact;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import java.util.ArrayDeque;

/**
 * Bounds the unsealed output rows, committed or not: those of all shards by the disks to which workers spill them, and
 * those of each shard by the heap, on which a checkpoint holds them while it is written or read. Every row that counts belongs to a completed tick, so its commit and
 * its seal need no further release.
 */
final class UnsealedRowLimit {
    private static final int HEAP_BYTES_PER_ROW_BYTE = 64;

    /** The rest is for the rows' copies in checkpoints, their output parts, and the rows of the next tick. */
    private static final int FREE_DISK_BYTES_PER_ROW_BYTE = 8;

    private static final long MIN_LIMIT_BYTES = 1 << 20;

    private final ArrayDeque<TickRows> ticks = new ArrayDeque<>();
    private long limitBytes = Long.MAX_VALUE;
    private long totalLimitBytes = Long.MAX_VALUE;

    /** The sum over {@link #ticks}, which is an upper bound for every shard. */
    private long unsealedBytes;

    private long totalUnsealedBytes;

    private record TickRows(int tick, long maxShardBytes, long totalBytes) {}

    /** Takes the smallest heap among the workers with replicas. */
    void setHeapBytes(long heapBytes) {
        limitBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / HEAP_BYTES_PER_ROW_BYTE);
    }

    /** Takes the free disk space for one copy of all shards. */
    void setFreeDiskBytes(long freeBytes) {
        totalLimitBytes = Math.max(MIN_LIMIT_BYTES, freeBytes / FREE_DISK_BYTES_PER_ROW_BYTE);
    }

    void addTick(TickMeasurement measurement) {
        long maxShardBytes = 0;
        long totalBytes = 0;
        for (TickMeasurement.Arrival arrival : measurement.arrivals()) {
            for (Report.ShardReport shard : arrival.report().shards()) {
                maxShardBytes = Math.max(maxShardBytes, shard.outputBytes());
                totalBytes += shard.outputBytes();
            }
        }
        if (maxShardBytes > 0) {
            ticks.add(new TickRows(measurement.tick(), maxShardBytes, totalBytes));
            unsealedBytes += maxShardBytes;
            totalUnsealedBytes += totalBytes;
        }
    }

    /** Returns the share of the tighter limit that the ticks after {@code sealedTick} use. {@code sealedTick} never decreases. */
    double computeFillFraction(int sealedTick) {
        while (!ticks.isEmpty() && ticks.getFirst().tick() <= sealedTick) {
            TickRows sealed = ticks.removeFirst();
            unsealedBytes -= sealed.maxShardBytes();
            totalUnsealedBytes -= sealed.totalBytes();
        }
        return Math.max(
                (double) unsealedBytes / (double) limitBytes, (double) totalUnsealedBytes / (double) totalLimitBytes);
    }
}
