package io.tickgraph.protocol.state;

import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the coordinator must know after {@code tick} to release the next tick and to verify any replica.
 *
 * @param sentHash the sum of the hashes of all batches sent in {@code tick}
 * @param lastOutputTick the latest tick up to {@code tick} with output rows, or -1
 * @param formatVersion under which {@code sentHash} and the destinations were computed; 0 up to version 4. Under another
 *     version they are derived from the shards' outboxes, so their stored bytes are never interpreted
 */
public record Frontier(
        int tick,
        long[] globals,
        List<Shard> shards,
        long sentHash,
        long signalsSent,
        int lastOutputTick,
        int formatVersion) {

    /** Creates a frontier of this release. */
    public Frontier(int tick, long[] globals, List<Shard> shards, long sentHash, long signalsSent, int lastOutputTick) {
        this(tick, globals, shards, sentHash, signalsSent, lastOutputTick, VersionedCodec.FORMAT_VERSION);
    }

    /**
     * One shard after the frontier's tick.
     *
     * @param destinations the shards to which it sent a batch in that tick; empty if it slept
     */
    public record Shard(LogPosition position, long digest, int nextWakeTick, ShardSet destinations) {
        public Shard withDestinations(ShardSet newDestinations) {
            return new Shard(position, digest, nextWakeTick, newDestinations);
        }
    }

    public static Frontier createInitial(int shardCount, long[] globals) {
        var shard = new Shard(LogPosition.INITIAL, 0, 0, ShardSet.EMPTY);
        return new Frontier(-1, globals, Collections.nCopies(shardCount, shard), 0, 0, -1);
    }

    public LogPosition getPosition(int shard) {
        return shards.get(shard).position();
    }

    /** Returns whether each shard has the same state in {@code other}, although its signals may have other bytes. */
    public boolean hasSameDigests(Frontier other) {
        return IntStream.range(0, shards.size())
                .allMatch(shard ->
                        shards.get(shard).digest() == other.shards.get(shard).digest());
    }

    public boolean hasSamePositions(Frontier other) {
        return IntStream.range(0, shards.size())
                .allMatch(shard -> getPosition(shard).equals(other.getPosition(shard)));
    }

    public Frontier withGlobals(long[] newGlobals) {
        return new Frontier(tick, newGlobals, shards, sentHash, signalsSent, lastOutputTick, formatVersion);
    }

    /** Returns this frontier without its globals and shards, which a {@link SnapshotManifest} has. */
    Frontier createHeader() {
        return new Frontier(tick, new long[0], List.of(), sentHash, signalsSent, lastOutputTick, formatVersion);
    }

    /** Returns false for a header. */
    public boolean isResident() {
        return !shards.isEmpty();
    }
}
