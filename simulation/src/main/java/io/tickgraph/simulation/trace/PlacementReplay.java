package io.tickgraph.simulation.trace;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.placement.LoadMonitor;
import io.tickgraph.protocol.run.placement.MigrationPolicy;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Runs the production planner and load monitor on a {@link LoadHistory}. A tick takes a fixed time plus that of the
 * slowest worker, whose cores take whole shards, longest first.
 */
final class PlacementReplay {
    private static final int PLANS_PER_EXHAUSTIVE_PLAN = 11;
    private static final long TRANSIT_NANOS = 3 * MILLISECOND_NANOS;
    private static final double EXCHANGE_NANOS_PER_PEER = 0.15 * MILLISECOND_NANOS;
    private static final long SUSPICION_NANOS = 70 * MILLISECOND_NANOS;

    private static final long MIGRATION_NANOS = 8 * MILLISECOND_NANOS;
    private static final long TOPOLOGY_COPY_NANOS = 50 * MILLISECOND_NANOS;

    private final LoadHistory history;
    private final Optional<MigrationPolicy> policy;
    private final List<String> names;
    private final ReplayedCluster cluster;
    private final LoadMonitor loads;
    private Placement placement;
    private long nowNanos;
    private long nextMaintenanceNanos;
    private int planCount;
    private int takeoverCount;
    private int migrationCount;
    private int handoverCount;
    private double slowestNanos;
    private double meanNanos;

    /** {@code imbalance} is the ratio of the slowest worker's time to the mean. */
    record Result(
            double tickMillis,
            double imbalance,
            int takeoverCount,
            int migrationCount,
            int handoverCount,
            int topologyCopyCount) {}

    private PlacementReplay(LoadHistory history, Optional<MigrationPolicy> policy) {
        this.history = history;
        this.policy = policy;
        names = List.copyOf(history.coreCounts().keySet());
        cluster = new ReplayedCluster(history);
        loads = new LoadMonitor(history.sizes(), 0);
        placement = Placement.createEmpty(history.sizes().size());
    }

    /** Without {@code policy}, shards move only by takeovers. */
    static Result replayHistory(LoadHistory history, Optional<MigrationPolicy> policy) {
        return new PlacementReplay(history, policy).replayTicks();
    }

    private Result replayTicks() {
        long nextPlanNanos = 0;
        for (int tick = 0; tick < history.ticks().size(); tick++) {
            if (cluster.updateHealths(tick, nowNanos) || nowNanos >= nextPlanNanos) {
                nextPlanNanos = nowNanos + ProtocolSettings.DEFAULTS.placement().planIntervalNanos();
                planPlacement(tick);
            }
            executeTick(tick);
        }
        nowNanos += cluster.getTopologyCopyCount() * TOPOLOGY_COPY_NANOS + migrationCount * MIGRATION_NANOS;
        return new Result(
                nowNanos / 1e6 / history.ticks().size(),
                slowestNanos / meanNanos,
                takeoverCount,
                migrationCount,
                handoverCount,
                cluster.getTopologyCopyCount());
    }

    private void planPlacement(int tick) {
        boolean isMaintenanceDue = nowNanos >= nextMaintenanceNanos;
        if (isMaintenanceDue) {
            nextMaintenanceNanos =
                    nowNanos + ProtocolSettings.DEFAULTS.placement().maintenanceIntervalNanos();
        }
        boolean hasNewLoads = isMaintenanceDue && loads.updateEstimate(this::getCoreCount, nowNanos);
        Planner.Plan plan = Planner.planPlacement(
                cluster.createView(placement, loads.getEstimate(), tick, nowNanos),
                placement,
                new Planner.Options(
                        Optional.empty(),
                        planCount++ % PLANS_PER_EXHAUSTIVE_PLAN == 0,
                        isMaintenanceDue,
                        policy.filter(_ -> hasNewLoads)));
        LoadHistory.Tick load = history.ticks().get(tick);
        double stallNanos = 0;
        for (int shard = 0; shard < history.sizes().size() && tick > 0; shard++) {
            String primaryName = plan.placement().getPrimaryName(shard);
            if (!primaryName.equals(placement.getPrimaryName(shard))
                    && !plan.migratedShards().get(shard)) {
                takeoverCount++;
                double replayNanos = cluster.countReplayedTicks(shard, tick) * load.shardNanos()[shard];
                stallNanos = Math.max(
                        stallNanos, SUSPICION_NANOS + replayNanos * load.slownesses()[names.indexOf(primaryName)]);
            }
        }
        if (!plan.migratedShards().isEmpty()) {
            migrationCount += plan.migratedShards().cardinality();
            handoverCount++;
            // In real traces, a handover costs about one mean tick.
            stallNanos += slowestNanos / tick;
        }
        nowNanos += (long) stallNanos;
        placement = plan.placement();
    }

    private void executeTick(int tick) {
        var shardsByPrimary = new TreeMap<String, List<Integer>>();
        for (int shard = 0; shard < history.sizes().size(); shard++) {
            shardsByPrimary
                    .computeIfAbsent(placement.getPrimaryName(shard), _ -> new ArrayList<>())
                    .add(shard);
        }
        var arrivals = new ArrayList<TickMeasurement.Arrival>();
        shardsByPrimary.forEach((name, shards) -> arrivals.add(executeShards(tick, name, shards)));
        loads.recordTick(new TickMeasurement(tick, nowNanos, false, arrivals));
        DoubleSummaryStatistics times = arrivals.stream()
                .mapToDouble(arrival -> (double) arrival.report().computeNanos())
                .summaryStatistics();
        slowestNanos += times.getMax();
        meanNanos += times.getAverage();
        nowNanos += TRANSIT_NANOS + (long) times.getMax();
    }

    private TickMeasurement.Arrival executeShards(int tick, String name, List<Integer> shards) {
        LoadHistory.Tick load = history.ticks().get(tick);
        double slowness = load.slownesses()[names.indexOf(name)];
        var coreNanos = new long[getCoreCount(name)];
        Arrays.fill(coreNanos, (long) (slowness * EXCHANGE_NANOS_PER_PEER * (names.size() - 1) / coreNanos.length));
        var result = new Frontier.Shard(LogPosition.INITIAL, 0, 0, new BitSet());
        var flow = new Report.Flow(0, 0);
        var reports = new ArrayList<Report.ShardReport>();
        shards.sort(Comparator.comparingDouble(shard -> -load.shardNanos()[shard]));
        for (int shard : shards) {
            long busyNanos = (long) (slowness * load.shardNanos()[shard]);
            coreNanos[0] += busyNanos;
            Arrays.sort(coreNanos);
            reports.add(new Report.ShardReport(
                    shard,
                    0,
                    0,
                    result,
                    new long[0],
                    flow,
                    flow,
                    0,
                    0,
                    0,
                    (long) load.shardNanos()[shard],
                    0,
                    busyNanos));
        }
        long computeNanos = coreNanos[coreNanos.length - 1];
        var report = new Report.TickReport(
                new Report.Sender(new RunEpoch(1, 1), name, 1), tick, reports, 0, computeNanos, 0);
        return new TickMeasurement.Arrival(report, TRANSIT_NANOS + computeNanos);
    }

    private int getCoreCount(String name) {
        return history.coreCounts().getOrDefault(name, 1);
    }
}
