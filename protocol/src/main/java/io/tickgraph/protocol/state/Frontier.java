package io.tickgraph.protocol.state;

import io.tickgraph.storage.LogPosition;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * What the coordinator must know after {@code tick} to release the next tick and to verify any replica.
 *
 * @param sentHash the sum of the hashes of all batches sent in {@code tick}
 * @param lastOutputTick the latest tick up to {@code tick} with output rows, or -1
 */
public record Frontier(
        int tick, long[] globals, List<Shard> shards, long sentHash, long signalsSent, int lastOutputTick) {

    /**
     * One shard after the frontier's tick.
     *
     * @param destinations the shards to which it sent a batch in that tick; empty if it slept
     */
    public record Shard(LogPosition position, long digest, int nextWakeTick, BitSet destinations) {}

    public static Frontier createInitial(int shardCount, long[] globals) {
        var shard = new Shard(LogPosition.INITIAL, 0, 0, new BitSet());
        return new Frontier(-1, globals, Collections.nCopies(shardCount, shard), 0, 0, -1);
    }

    public LogPosition getPosition(int shard) {
        return shards.get(shard).position();
    }

    public Frontier withGlobals(long[] newGlobals) {
        return new Frontier(tick, newGlobals, shards, sentHash, signalsSent, lastOutputTick);
    }
}
