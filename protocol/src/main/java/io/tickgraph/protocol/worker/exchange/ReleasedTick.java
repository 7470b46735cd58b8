package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.message.GlobalsChange;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.SetupLog;
import io.tickgraph.storage.ShardSet;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A tick that the coordinator has released to some of this worker's primaries. */
final class ReleasedTick {
    final int tick;
    final long[] globals;
    final long releaseNanos;
    private final Int2ObjectMap<ShardOrder> ordersByShard;

    private final BitSet readyShards = new BitSet();
    final BitSet unreportedShards = new BitSet();
    final BitSet unsentShards = new BitSet();

    /** {@link Order.Release#NO_RELAY} once the relays have had their bundles. */
    int relayVersion;

    /** When the last inbox became complete. */
    long lastStartNanos;

    /** The releases of two coordinators may have different setup rounds. */
    private record ShardOrder(Order.ShardRelease manifest, List<GlobalsChange> setupGlobals) {}

    ReleasedTick(Order.Release release, long nowNanos) {
        ordersByShard = new Int2ObjectOpenHashMap<>(release.shards().size());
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

    void addManifest(Order.ShardRelease manifest, List<GlobalsChange> setupGlobals) {
        ordersByShard.put(manifest.shard(), new ShardOrder(manifest, setupGlobals));
        unreportedShards.set(manifest.shard());
    }

    /** The result may be called in a task. */
    Supplier<long[]> createSetupLogEncoder(int shard) {
        ShardOrder order = ordersByShard.get(shard);
        return () ->
                SetupLog.encodeRounds(order.setupGlobals(), order.manifest().setupTerms());
    }

    Order.@Nullable ShardRelease findManifest(int shard) {
        ShardOrder order = ordersByShard.get(shard);
        return order == null ? null : order.manifest();
    }

    void visitManifests(Consumer<Order.ShardRelease> visitor) {
        ordersByShard.values().forEach(order -> visitor.accept(order.manifest()));
    }

    ShardSet getSources(int shard) {
        return ordersByShard.get(shard).manifest().sources();
    }
}
