package io.tickgraph.engine.local;

import java.util.List;

/**
 * The result of one tick over all shards.
 *
 * @param batchBytes the total size of the cross-shard batches that were sent
 * @param outputs the non-empty outputs, in shard order
 */
public record TickTotals(
        int tick,
        long digest,
        long[] counters,
        long signalsSent,
        long signalsApplied,
        int executedShardCount,
        long batchBytes,
        List<byte[]> outputs) {}
