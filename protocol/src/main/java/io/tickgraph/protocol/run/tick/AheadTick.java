package io.tickgraph.protocol.run.tick;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A tick that is released while its predecessor is open. All shards execute both. Its reports are only stored, and are
 * checked like any others once it is the open tick.
 */
final class AheadTick {
    final int tick;
    final Manifests manifests;
    final boolean requestsEarlyFrames;
    final long releaseNanos;
    final List<TickMeasurement.Arrival> arrivals = new ArrayList<>();
    final BitSet reportedShards = new BitSet();
    boolean isRerouted;

    /** {@code destinations} are those of each shard's early batches in the tick that follows {@code completed}. */
    AheadTick(
            GlobalPlan plan,
            Frontier completed,
            List<BitSet> destinations,
            boolean requestsEarlyFrames,
            long nowNanos) {
        this.requestsEarlyFrames = requestsEarlyFrames;
        int openTick = completed.tick() + 1;
        tick = openTick + 1;
        releaseNanos = nowNanos;
        // Manifests read only the ticks, the destinations, and the globals that no contribution affects.
        var position = new LogPosition(openTick, 0);
        manifests = new Manifests(new Frontier(
                openTick,
                plan.advanceGlobals(openTick, completed.globals(), List.of()),
                destinations.stream()
                        .map(shards -> new Frontier.Shard(position, 0, tick, shards))
                        .toList(),
                0,
                0,
                -1));
    }

    void addReport(Report.TickReport report, long nowNanos) {
        arrivals.add(new TickMeasurement.Arrival(report, nowNanos - releaseNanos));
        report.shards().forEach(shard -> reportedShards.set(shard.shard()));
    }
}
