package io.tickgraph.simulation.trace;

import io.tickgraph.protocol.run.placement.ShardSize;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * What a run asked of its workers and what they could do, apart from the placement that it happened to have.
 *
 * @param holderNames for each shard, the workers that have its graph file at the start
 */
record LoadHistory(
        List<ShardSize> sizes,
        List<List<String>> holderNames,
        SequencedMap<String, Integer> coreCounts,
        List<Tick> ticks) {
    /** A worker without primaries is assumed to repeat the speeds that it had this many ticks earlier. */
    private static final int REPETITION_TICK_COUNT = 200;

    /**
     * One tick. Workers are in the order of {@code coreCounts}.
     *
     * @param shardNanos the execution time of each shard at a slowness of 1
     */
    record Tick(double[] shardNanos, double[] slownesses, BitSet absentWorkers) {}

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
        var absentWorkers = new BitSet();
        var ticks = new ArrayList<Tick>();
        for (List<Trace.Line> reports : trace.groupReportsByTick().values()) {
            while (!changes.isEmpty()
                    && changes.getFirst().epochMicros() <= reports.getLast().epochMicros()) {
                String[] fields = changes.removeFirst().fields();
                absentWorkers.set(names.indexOf(fields[0]), !Boolean.parseBoolean(fields[2]));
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
            ticks.add(new Tick(shardNanos, slownesses, (BitSet) absentWorkers.clone()));
        }
        return new LoadHistory(
                List.copyOf(sizes.values()), List.copyOf(holderNames.values()), trace.getCoreCounts(), ticks);
    }

    /**
     * Imitates the main job: 256 uneven shards, and 32 workers of 2 cores whose speeds differ twofold and drift. Every 300
     * ticks a worker pauses for 2,000, unless four are paused.
     */
    static LoadHistory generateMainJob(long seed, int tickCount) {
        var random = new SplittableRandom(seed);
        var coreCounts = new TreeMap<String, Integer>();
        IntStream.range(0, 32).forEach(worker -> coreCounts.put("worker-" + worker, 2));
        List<String> names = List.copyOf(coreCounts.keySet());
        double[] shardNanos = random.doubles(256, 1.2e6, 2.8e6).toArray();
        double[] baseSlownesses = random.doubles(names.size(), -0.5, 0.5)
                .map(exponent -> StrictMath.pow(2, exponent))
                .toArray();
        var drifts = new double[names.size()];
        var returnTicks = new int[names.size()];
        var ticks = new ArrayList<Tick>();
        for (int tick = 0; tick < tickCount; tick++) {
            var absentWorkers = new BitSet();
            var slownesses = new double[names.size()];
            for (int worker = 0; worker < names.size(); worker++) {
                absentWorkers.set(worker, tick < returnTicks[worker]);
                drifts[worker] = 0.9995 * drifts[worker] + 0.003 * random.nextGaussian();
                slownesses[worker] =
                        baseSlownesses[worker] * StrictMath.exp(drifts[worker] + 0.12 * random.nextGaussian());
            }
            if (tick % 300 == 299 && absentWorkers.cardinality() < 4) {
                returnTicks[
                                random.ints(0, names.size())
                                        .filter(worker -> !absentWorkers.get(worker))
                                        .findFirst()
                                        .orElseThrow()] =
                        tick + 2000;
            }
            ticks.add(new Tick(shardNanos, slownesses, absentWorkers));
        }
        return new LoadHistory(
                Arrays.stream(shardNanos)
                        .mapToObj(nanos -> createSize((long) (14 * nanos), 2 << 20))
                        .toList(),
                Arrays.stream(shardNanos)
                        .mapToObj(_ -> random.ints(0, names.size())
                                .distinct()
                                .limit(3)
                                .mapToObj(names::get)
                                .toList())
                        .toList(),
                coreCounts,
                ticks);
    }

    private static double computeRate(List<Trace.ShardTime> times) {
        return (1e-3
                        + times.stream()
                                .mapToDouble(Trace.ShardTime::getBusyMillis)
                                .sum())
                / (double) times.stream().mapToLong(Trace.ShardTime::workUnits).sum();
    }

    private static ShardSize createSize(long topologyBytes, long stateBytes) {
        return new ShardSize(topologyBytes, stateBytes, topologyBytes + stateBytes, 2 * stateBytes, false);
    }
}
