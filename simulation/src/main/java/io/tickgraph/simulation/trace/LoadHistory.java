package io.tickgraph.simulation.trace;

import io.tickgraph.protocol.run.placement.ShardSize;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * What a run asked of its workers and what they could do, apart from the placement that it happened to have.
 *
 * @param holderNames for each shard, the workers that have its graph file at the start
 * @param pauseIntervalTicks if positive, a worker with primaries pauses this often, in addition to the absences in {@code ticks}
 */
record LoadHistory(
        List<ShardSize> sizes,
        List<List<String>> holderNames,
        SequencedMap<String, Integer> coreCounts,
        List<Tick> ticks,
        int pauseIntervalTicks) {
    /** A worker without primaries is assumed to repeat the speeds that it had this many ticks earlier. */
    private static final int REPETITION_TICK_COUNT = 200;

    /**
     * One tick. Workers are in the order of {@code coreCounts}.
     *
     * @param shardNanos the execution time of each shard at a slowness of 1
     */
    record Tick(double[] shardNanos, double[] slownesses, long[] latenessNanos, BitSet absentWorkers) {}

    static LoadHistory extractFrom(Trace trace) {
        var sizes = new TreeMap<Integer, ShardSize>();
        var holderNames = new TreeMap<Integer, List<String>>();
        for (Trace.Line line : trace.selectLines("shard")) {
            sizes.putIfAbsent(
                    line.getInt(0), createSize(Long.parseLong(line.fields()[1]), Long.parseLong(line.fields()[2])));
            holderNames.putIfAbsent(
                    line.getInt(0),
                    line.splitFields(3, 3).stream().map(parts -> parts[2]).toList());
        }
        List<String> names = List.copyOf(trace.getCoreCounts().keySet());
        var changes = new ArrayDeque<>(trace.selectLines("worker"));
        var samples = new ArrayDeque<>(trace.selectLines("lateness"));
        var latenessNanos = new long[names.size()];
        var absentWorkers = new BitSet();
        var ticks = new ArrayList<Tick>();
        for (List<Trace.Line> reports : trace.groupReportsByTick().values()) {
            while (!changes.isEmpty()
                    && changes.getFirst().epochMicros() <= reports.getLast().epochMicros()) {
                String[] fields = changes.removeFirst().fields();
                absentWorkers.set(names.indexOf(fields[0]), !Boolean.parseBoolean(fields[2]));
            }
            while (!samples.isEmpty()
                    && samples.getFirst().epochMicros() <= reports.getLast().epochMicros()) {
                samples.removeFirst()
                        .splitFields(0, 2)
                        .forEach(parts -> latenessNanos[names.indexOf(parts[1])] = 1000 * Long.parseLong(parts[0]));
            }
            double[] slownesses = ticks.isEmpty()
                    ? DoubleStream.generate(() -> 1).limit(names.size()).toArray()
                    : ticks.get(Math.max(0, ticks.size() - REPETITION_TICK_COUNT))
                            .slownesses()
                            .clone();
            var shardNanos = new double[sizes.size()];
            double meanRate = computeRate(reports.stream()
                    .flatMap(report -> report.getShardTimes().stream())
                    .toList());
            for (Trace.Line report : reports) {
                double slowness = computeRate(report.getShardTimes()) / meanRate;
                slownesses[names.indexOf(report.fields()[1])] = slowness;
                report.getShardTimes()
                        .forEach(time -> shardNanos[time.shard()] = time.getBusyMillis() * 1e6 / slowness);
            }
            ticks.add(new Tick(shardNanos, slownesses, latenessNanos.clone(), (BitSet) absentWorkers.clone()));
        }
        return new LoadHistory(
                List.copyOf(sizes.values()), List.copyOf(holderNames.values()), trace.getCoreCounts(), ticks, 0);
    }

    private static double computeRate(List<Trace.ShardTime> times) {
        return (1e-3
                        + times.stream()
                                .mapToDouble(Trace.ShardTime::getBusyMillis)
                                .sum())
                / (double) times.stream().mapToLong(Trace.ShardTime::workUnits).sum();
    }

    static ShardSize createSize(long topologyBytes, long stateBytes) {
        return new ShardSize(topologyBytes, stateBytes, topologyBytes + stateBytes, 2 * stateBytes, false);
    }
}
