package io.tickgraph.simulation.trace;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.blob.ReplicaSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Imitates the main job: 256 uneven shards, and 32 workers of 2 cores whose speeds differ twofold. Speeds and lateness drift.
 *
 * @param workMillis the execution time of all shards per tick
 * @param medianLatenessMillis that of the workers, whose quartiles differ by a factor of about 3
 * @param pauseIntervalTicks 0 for no pauses
 */
record SyntheticLoad(double workMillis, double medianLatenessMillis, int pauseIntervalTicks) {
    private static final int SHARD_COUNT = 256;
    private static final int WORKER_COUNT = 32;
    private static final double MEAN_TOPOLOGY_BYTES = 28e6;
    private static final double HALF_SPEED_LATENESS_NANOS = 1.1 * MILLISECOND_NANOS;
    private static final long STATE_BYTES = 3_600_000;

    LoadHistory generateHistory(long seed, int tickCount) {
        var random = new SplittableRandom(seed);
        var coreCounts = new TreeMap<String, Integer>();
        IntStream.range(0, WORKER_COUNT).forEach(worker -> coreCounts.put("worker-" + worker, 2));
        List<String> names = List.copyOf(coreCounts.keySet());
        double[] weights = random.doubles(SHARD_COUNT, 0.6, 1.4).toArray();
        double[] shardNanos = Arrays.stream(weights)
                .map(weight -> weight * workMillis * MILLISECOND_NANOS / SHARD_COUNT)
                .toArray();
        double[] baseSlownesses = random.doubles(WORKER_COUNT, -0.5, 0.5)
                .map(exponent -> StrictMath.pow(2, exponent))
                .toArray();
        var drifts = new double[WORKER_COUNT];
        var logLatenesses = new double[WORKER_COUNT];
        Arrays.setAll(logLatenesses, _ -> 0.8 * random.nextGaussian());
        var ticks = new ArrayList<LoadHistory.Tick>();
        for (int tick = 0; tick < tickCount; tick++) {
            var slownesses = new double[WORKER_COUNT];
            var latenessNanos = new long[WORKER_COUNT];
            for (int worker = 0; worker < WORKER_COUNT; worker++) {
                drifts[worker] = 0.9995 * drifts[worker] + 0.003 * random.nextGaussian();
                logLatenesses[worker] = 0.99995 * logLatenesses[worker] + 0.008 * random.nextGaussian();
                latenessNanos[worker] =
                        (long) (medianLatenessMillis * MILLISECOND_NANOS * StrictMath.exp(logLatenesses[worker]));
                // As on real machines, a host that delays timers also takes CPU time.
                slownesses[worker] = baseSlownesses[worker]
                        * (1 + latenessNanos[worker] / HALF_SPEED_LATENESS_NANOS)
                        * StrictMath.exp(drifts[worker] + 0.12 * random.nextGaussian());
            }
            ticks.add(new LoadHistory.Tick(shardNanos, slownesses, latenessNanos, new BitSet()));
        }
        return new LoadHistory(
                Arrays.stream(weights)
                        .mapToObj(weight -> LoadHistory.createSize((long) (weight * MEAN_TOPOLOGY_BYTES), STATE_BYTES))
                        .toList(),
                IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shard -> ReplicaSets.rankMachines(shard, WORKER_COUNT)
                                .limit(3)
                                .mapToObj(names::get)
                                .toList())
                        .toList(),
                coreCounts,
                ticks,
                pauseIntervalTicks);
    }
}
