package io.tickgraph.protocol.run.tick;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A released tick, and the reports that have arrived for it. */
final class OpenTick implements Barrier.State {

    final int tick;
    final Frontier before;
    final Manifests manifests;
    final BitSet pendingShards;

    private final long globalsHash;
    private final long releaseNanos;
    private final Report.@Nullable ShardReport[] reports;
    private final List<TickMeasurement.Arrival> arrivals = new ArrayList<>();
    private boolean isRerouted;

    OpenTick(Frontier before, long[] shardGlobals, boolean wakesAll, long nowNanos) {
        this.before = before;
        tick = before.tick() + 1;
        manifests = new Manifests(before);
        pendingShards = manifests.findAwakeShards(wakesAll);
        globalsHash = Report.ShardReport.hashGlobals(shardGlobals);
        releaseNanos = nowNanos;
        reports = new Report.ShardReport[before.shards().size()];
    }

    /** Returns the shard whose report is inconsistent, if any. */
    OptionalInt addReport(Report.TickReport report, long nowNanos) {
        if (report.shards().stream().anyMatch(shard -> pendingShards.get(shard.shard()))) {
            arrivals.add(new TickMeasurement.Arrival(report, nowNanos - releaseNanos));
        }
        for (Report.ShardReport shard : report.shards()) {
            if (!addShardReport(shard)) {
                return OptionalInt.of(shard.shard());
            }
        }
        return OptionalInt.empty();
    }

    /**
     * Returns false if {@code report} does not follow from {@link #before}, or differs from an earlier report. It may
     * answer the release of an earlier epoch, whose globals came from a result that was never verified.
     */
    private boolean addShardReport(Report.ShardReport report) {
        int shard = report.shard();
        if (pendingShards.get(shard)) {
            pendingShards.clear(shard);
            reports[shard] = report;
            return report.previousHash() == before.getPosition(shard).hash() && report.globalsHash() == globalsHash;
        }
        Report.ShardReport earlier = reports[shard];
        return earlier != null
                && earlier.result().position().equals(report.result().position());
    }

    boolean hasReport(int shard) {
        return reports[shard] != null;
    }

    void markRerouted() {
        isRerouted = true;
    }

    TickMeasurement getMeasurement() {
        return new TickMeasurement(tick, releaseNanos, isRerouted, arrivals);
    }

    /** Limits the phases to this release's duration, because the worker's may have begun with an earlier epoch's. */
    private TickTimings computeTimings(long executorNanos) {
        if (arrivals.isEmpty()) {
            return new TickTimings(1, 0, 0, 0, 0, 0, 0, 0);
        }
        Report.TickReport report = arrivals.getLast().report();
        long elapsedNanos = arrivals.getLast().elapsedNanos();
        long computeNanos = Math.clamp(report.computeNanos(), 0, elapsedNanos);
        long exchangeNanos = Math.clamp(report.exchangeNanos(), 0, elapsedNanos - computeNanos);
        long remainingNanos = elapsedNanos - computeNanos - exchangeNanos;
        long encodeNanos = Math.clamp(report.encodeNanos(), 0, remainingNanos);
        return new TickTimings(
                1, exchangeNanos, computeNanos, encodeNanos, remainingNanos - encodeNanos, 0, 0, executorNanos);
    }

    /** Returns whether the shards consumed exactly the signals and batches that were sent in the previous tick. */
    boolean isDeliveryExact() {
        long signalCount = 0;
        long batchHash = 0;
        for (Report.ShardReport report : reports) {
            if (report != null) {
                signalCount += report.consumed().signalCount();
                batchHash += report.consumed().batchHash();
            }
        }
        return signalCount == before.signalsSent() && batchHash == before.sentHash();
    }

    TickWindow.CompletedTick complete(GlobalPlan plan, long nowNanos) {
        var shards = new ArrayList<Frontier.Shard>(reports.length);
        var contributions = new ArrayList<long[]>();
        long digest = 0;
        long sentHash = 0;
        long signalsSent = 0;
        long signalsApplied = 0;
        long logBytes = 0;
        long outputBytes = 0;
        long executorNanos = 0;
        for (int shard = 0; shard < reports.length; shard++) {
            Report.ShardReport report = reports[shard];
            shards.add(report == null ? carryForward(before.shards().get(shard)) : report.result());
            digest += shards.getLast().digest();
            if (report != null) {
                contributions.add(report.contributions());
                sentHash += report.sent().batchHash();
                signalsSent += report.sent().signalCount();
                signalsApplied += report.consumed().signalCount();
                logBytes += report.logBytes();
                outputBytes += report.outputBytes();
                executorNanos += report.getBusyNanos();
            }
        }
        long[] globals = plan.advanceGlobals(tick, before.globals(), contributions);
        return new TickWindow.CompletedTick(
                before,
                new Frontier(
                        tick,
                        globals,
                        shards,
                        sentHash,
                        signalsSent,
                        outputBytes > 0 ? tick : before.lastOutputTick(),
                        before.formatVersion()),
                new TickSummary(
                        tick, digest, plan.getCounters(globals), signalsSent, signalsApplied, contributions.size()),
                logBytes,
                outputBytes,
                computeTimings(executorNanos),
                nowNanos);
    }

    private static Frontier.Shard carryForward(Frontier.Shard shard) {
        return shard.destinations().isEmpty() ? shard : shard.withDestinations(ShardSet.EMPTY);
    }
}
