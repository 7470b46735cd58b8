package io.tickgraph.protocol.run.archive;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import java.util.ArrayDeque;

/**
 * Bounds the unsealed output rows of each shard, committed or not. Workers spill rows, but a checkpoint holds all rows of
 * its shard on the heap while it is written or read. Every row that counts belongs to a completed tick, so its commit and
 * its seal need no further release.
 */
final class UnsealedRowLimit {
    private static final int HEAP_BYTES_PER_ROW_BYTE = 64;
    private static final long MIN_LIMIT_BYTES = 1 << 20;

    private final ArrayDeque<TickRows> ticks = new ArrayDeque<>();
    private long limitBytes = Long.MAX_VALUE;

    /** The sum over {@link #ticks}, which is an upper bound for every shard. */
    private long unsealedBytes;

    private record TickRows(int tick, long maxShardBytes) {}

    /** Takes the smallest heap among the workers with replicas. */
    void setHeapBytes(long heapBytes) {
        limitBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / HEAP_BYTES_PER_ROW_BYTE);
    }

    void addTick(TickMeasurement measurement) {
        long maxShardBytes = 0;
        for (TickMeasurement.Arrival arrival : measurement.arrivals()) {
            for (Report.ShardReport shard : arrival.report().shards()) {
                maxShardBytes = Math.max(maxShardBytes, shard.outputBytes());
            }
        }
        if (maxShardBytes > 0) {
            ticks.add(new TickRows(measurement.tick(), maxShardBytes));
            unsealedBytes += maxShardBytes;
        }
    }

    /** Returns the share of the limit that the ticks after {@code sealedTick} use. {@code sealedTick} never decreases. */
    double computeFillFraction(int sealedTick) {
        while (!ticks.isEmpty() && ticks.getFirst().tick() <= sealedTick) {
            unsealedBytes -= ticks.removeFirst().maxShardBytes();
        }
        return (double) unsealedBytes / (double) limitBytes;
    }
}
