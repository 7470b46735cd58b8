package io.tickgraph.simulation.trace;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.LoadMonitor;
import io.tickgraph.protocol.run.placement.MigrationPolicy;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Runs the production planner and load monitor on a {@link LoadHistory}. A tick takes a fixed time plus that of the
 * slowest worker, whose cores take whole shards, longest first, and whose host stalls it at random.
 */
final class PlacementReplay {
    private static final int MAINTENANCES_PER_EXHAUSTIVE_PLAN = 6;
    private static final long TRANSIT_NANOS = 3 * MILLISECOND_NANOS;
    private static final double EXCHANGE_NANOS_PER_PEER = 0.15 * MILLISECOND_NANOS;
    private static final long SUSPICION_NANOS = 70 * MILLISECOND_NANOS;

    private static final long MIGRATION_NANOS = 8 * MILLISECOND_NANOS;

    /** The part of a shard's work that follows the release. The rest fills idle time. */
    private static final double LATE_FRACTION = 0.3;

    private static final double STALL_NANOS = 6.0 * MILLISECOND_NANOS;

    private final SplittableRandom random = new SplittableRandom(1);
    private final IntSummaryStatistics barrierSizes = new IntSummaryStatistics();
    private final LoadHistory history;
    private final Optional<MigrationPolicy> policy;
    private final List<String> names;
    private final ReplayedCluster cluster;
    private final LoadMonitor loads;
    private final CpuBacklogs backlogs;
    private Placement placement;
    private long nowNanos;
    private long nextMaintenanceNanos;
    private int maintenanceCount;
    private int takeoverCount;
    private int migrationCount;
    private int handoverCount;
    private int stateCopyCount;
    private double slowestNanos;
    private double meanNanos;

    /**
     * The result.
     *
     * @param imbalance the ratio of the slowest worker's time to the mean
     * @param barrierSizes the number of workers with primaries, by tick
     * @param stateCopyCount the members that were added after the first plan
     */
    record Result(
            double tickMillis,
            double imbalance,
            int takeoverCount,
            int migrationCount,
            int handoverCount,
            int topologyCopyCount,
            int stateCopyCount,
            IntSummaryStatistics barrierSizes) {}

    private PlacementReplay(LoadHistory history, Optional<MigrationPolicy> policy) {
        this.history = history;
        this.policy = policy;
        names = List.copyOf(history.coreCounts().keySet());
        cluster = new ReplayedCluster(history);
        backlogs = new CpuBacklogs(history);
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
            if (cluster.updateHealths(placement, tick, nowNanos) || nowNanos >= nextPlanNanos) {
                nextPlanNanos = nowNanos + ProtocolSettings.DEFAULTS.placement().planIntervalNanos();
                planPlacement(tick);
            }
            executeTick(tick);
        }
        nowNanos += migrationCount * MIGRATION_NANOS;
        return new Result(
                nowNanos / 1e6 / history.ticks().size(),
                slowestNanos / meanNanos,
                takeoverCount,
                migrationCount,
                handoverCount,
                cluster.getTopologyCopyCount(),
                stateCopyCount,
                barrierSizes);
    }

    private void planPlacement(int tick) {
        boolean isMaintenanceDue = nowNanos >= nextMaintenanceNanos;
        if (isMaintenanceDue) {
            nextMaintenanceNanos =
                    nowNanos + ProtocolSettings.DEFAULTS.placement().maintenanceIntervalNanos();
        }
        boolean hasNewLoads = isMaintenanceDue && loads.updateEstimate(this::getCoreCount, nowNanos);
        ClusterView view = cluster.createView(placement, loads.getEstimate(), tick, nowNanos);
        Planner.Plan plan = Planner.planPlacement(
                view,
                placement,
                new Planner.Options(
                        Optional.empty(),
                        isMaintenanceDue && maintenanceCount++ % MAINTENANCES_PER_EXHAUSTIVE_PLAN == 0,
                        isMaintenanceDue,
                        policy.filter(_ -> hasNewLoads)));
        LoadHistory.Tick load = history.ticks().get(tick);
        double stallNanos = 0;
        for (int shard = 0; shard < history.sizes().size() && tick > 0; shard++) {
            String primaryName = plan.placement().getPrimaryName(shard);
            ShardAssignment previous = placement.shards().get(shard);
            backlogs.addChange(view, previous, plan.placement().shards().get(shard));
            stateCopyCount += (int) plan.placement().shards().get(shard).members().stream()
                    .filter(member -> previous.findMemberOn(member.workerName()).isEmpty())
                    .count();
            if (!primaryName.equals(placement.getPrimaryName(shard))
                    && !plan.migratedShards().get(shard)) {
                takeoverCount++;
                boolean hasExecutor =
                        view.getWorker(primaryName).getReplica(shard).hasExecutor();
                double replayNanos =
                        hasExecutor ? 0 : cluster.countReplayedTicks(shard, tick) * load.shardNanos()[shard];
                stallNanos = Math.max(
                        stallNanos, SUSPICION_NANOS + replayNanos * load.slownesses()[names.indexOf(primaryName)]);
            }
        }
        if (!plan.migratedShards().isEmpty()) {
            migrationCount += plan.migratedShards().cardinality();
            handoverCount++;
            // In real traces, a handover costs about one mean tick.
            stallNanos += (double) nowNanos / tick;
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
        shardsByPrimary.forEach(
                (name, shards) -> arrivals.add(executeShards(tick, name, shards, shardsByPrimary.size())));
        barrierSizes.accept(shardsByPrimary.size());
        loads.recordTick(new TickMeasurement(tick, nowNanos, false, arrivals));
        DoubleSummaryStatistics times = arrivals.stream()
                .mapToDouble(arrival -> (double) arrival.report().computeNanos())
                .summaryStatistics();
        slowestNanos += times.getMax();
        meanNanos += times.getAverage();
        nowNanos += (long) backlogs.executeTick(placement, history.ticks().get(tick), TRANSIT_NANOS + times.getMax());
    }

    private TickMeasurement.Arrival executeShards(int tick, String name, List<Integer> shards, int barrierSize) {
        LoadHistory.Tick load = history.ticks().get(tick);
        double slowness = load.slownesses()[names.indexOf(name)];
        var coreNanos = new long[getCoreCount(name)];
        Arrays.fill(coreNanos, (long) (slowness * EXCHANGE_NANOS_PER_PEER * (barrierSize - 1) / coreNanos.length));
        var result = new Frontier.Shard(LogPosition.INITIAL, 0, 0, ShardSet.EMPTY);
        var flow = new Report.Flow(0, 0);
        var reports = new ArrayList<Report.ShardReport>();
        shards.sort(Comparator.comparingDouble(shard -> -load.shardNanos()[shard]));
        for (int shard : shards) {
            long busyNanos = (long) (slowness * load.shardNanos()[shard]);
            long lateNanos = (long) (LATE_FRACTION * (double) busyNanos);
            coreNanos[0] += lateNanos;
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
                    busyNanos - lateNanos,
                    lateNanos));
        }
        long computeNanos = coreNanos[coreNanos.length - 1] + drawStallNanos(load.latenessNanos()[names.indexOf(name)]);
        var report = new Report.TickReport(
                new Report.Sender(new RunEpoch(1, 1), name, 1), tick, reports, 0, computeNanos, 0);
        return new TickMeasurement.Arrival(report, TRANSIT_NANOS + computeNanos);
    }

    /** A worker wakes up twice in a tick, each time with a mean delay of {@code latenessNanos}. */
    private long drawStallNanos(long latenessNanos) {
        return (long) random.doubles(2)
                .map(draw -> draw < latenessNanos / STALL_NANOS ? STALL_NANOS * random.nextExponential() : 0)
                .sum();
    }

    private int getCoreCount(String name) {
        return history.coreCounts().getOrDefault(name, 1);
    }
}
