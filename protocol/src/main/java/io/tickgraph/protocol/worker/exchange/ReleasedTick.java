package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.message.GlobalsChange;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.SetupLog;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** A tick that the coordinator has released to some of this worker's primaries. */
final class ReleasedTick {
    final int tick;
    final long[] globals;
    final long releaseNanos;
    final Map<Integer, Order.ShardRelease> manifests = new HashMap<>();

    /** The releases of two coordinators may have different setup rounds. */
    private final Map<Integer, List<GlobalsChange>> setupGlobalsByShard = new HashMap<>();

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

    void addManifest(Order.ShardRelease manifest, List<GlobalsChange> setupGlobals) {
        manifests.put(manifest.shard(), manifest);
        setupGlobalsByShard.put(manifest.shard(), setupGlobals);
        unreportedShards.set(manifest.shard());
    }

    /** The result may be called in a task. */
    Supplier<long[]> createSetupLogEncoder(int shard) {
        List<GlobalsChange> globalsByRound = Objects.requireNonNull(setupGlobalsByShard.get(shard));
        List<Order.RoundTerm> terms =
                Objects.requireNonNull(manifests.get(shard)).setupTerms();
        return () -> SetupLog.encodeRounds(globalsByRound, terms);
    }

    BitSet getSources(int shard) {
        return Objects.requireNonNull(manifests.get(shard)).sources();
    }
}
