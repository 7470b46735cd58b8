package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.message.Order;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A tick that the coordinator has released to some of this worker's primaries. */
final class ReleasedTick {
    final int tick;
    final long[] globals;
    final long releaseNanos;
    final Map<Integer, Order.ShardRelease> manifests = new HashMap<>();
    private final BitSet readyShards = new BitSet();
    final BitSet unreportedShards = new BitSet();
    final BitSet unsentShards = new BitSet();

    /** {@link Order.Release#NO_RELAY} once the relays have had their bundles. */
    int relayVersion;

    /** When the last inbox became complete. */
    long lastStartNanos;

    ReleasedTick(Order.Release release, long nowNanos) {
        tick = release.tick();
        globals = release.globals();
        relayVersion = release.relayVersion();
        releaseNanos = nowNanos;
        lastStartNanos = nowNanos;
    }

    /** A repeated frame does not count as a wait. */
    void recordReadyShard(int shard, long nowNanos) {
        lastStartNanos = readyShards.get(shard) ? lastStartNanos : nowNanos;
        readyShards.set(shard);
    }

    long[] getSetupLog(int shard) {
        return Objects.requireNonNull(manifests.get(shard)).setupLog();
    }

    BitSet getSources(int shard) {
        return Objects.requireNonNull(manifests.get(shard)).sources();
    }
}
