package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.DoubleStream;

/**
 * Derives a {@link LoadEstimate} from tick reports. Work units, which no machine affects, compare the workers; execution
 * times compare the shards of one worker.
 */
public final class LoadMonitor {
    /** A worker spills signals only as whole outboxes, and holds a few in transit; see journal/signal-memory.md. */
    private static final int HEAP_BYTES_PER_TRAFFIC_BYTE = 12;

    /** The durations of the first ticks measure the JIT compiler and page faults. */
    private static final int LAST_WARM_UP_TICK = 3;

    /** Until either limit, a new JVM may execute ten times slower. The means then start again. */
    private static final int COLD_TICK_COUNT = 100;

    private static final long MAX_COLD_NANOS = 20 * SECOND_NANOS;

    private static final double HALF_LIFE_NANOS = 8.0 * SECOND_NANOS;

    /** The speed of a worker without primaries cannot be measured, so it is forgotten slowly. */
    private static final double IDLE_HALF_LIFE_NANOS = 120.0 * SECOND_NANOS;

    /** A worker's measured speed counts fully only well beyond this much execution time; less is mostly noise. */
    private static final double PRIOR_BUSY_NANOS = 100.0 * MILLISECOND_NANOS;

    static final double EXCHANGE_NANOS_PER_PEER = 0.15 * MILLISECOND_NANOS;
    private static final double UNMEASURED_BYTES_PER_NANO = 16;

    private final double[] shardNanos;
    private final long[] heapBytes;
    private final Map<String, History> histories = new TreeMap<>();
    private final Map<String, List<TickMeasurement.Arrival>> arrivalsByWorker = new TreeMap<>();
    private LoadEstimate estimate;
    private long lastUpdateNanos;
    private long warmUpNanos;
    private int warmUpTickCount;
    private long measuredNanos;
    private int tickCount;
    private double shardWeight;

    /** The decaying means of one worker. */
    private static final class History {
        double weight;
        double slowness = 1;
        double delayNanos;
        double busyNanos;
        long imbalancedNanos;
    }

    /** The sums of one worker over the reports since the last update. */
    private record Sample(int reportCount, double busyNanos, double workUnits, double delayNanos, double coreNanos) {
        double getRate() {
            return (1 + busyNanos) / workUnits;
        }

        double getTickNanos() {
            return (delayNanos + coreNanos) / reportCount;
        }
    }

    public LoadMonitor(List<ShardSize> sizes, long nowNanos) {
        shardNanos = sizes.stream()
                .mapToDouble(size -> (double) (size.topologyBytes() + size.stateBytes()) / UNMEASURED_BYTES_PER_NANO)
                .toArray();
        heapBytes = new long[sizes.size()];
        estimate = new LoadEstimate(shardNanos.clone(), heapBytes, Map.of(), 0, 0);
        lastUpdateNanos = nowNanos;
    }

    /** Returns the heap that the largest shard of {@code report} needs. */
    public static long estimateHeapBytes(Report.TickReport report) {
        return report.shards().stream()
                .mapToLong(LoadMonitor::estimateShardHeapBytes)
                .max()
                .orElse(0);
    }

    public LoadEstimate getEstimate() {
        return new LoadEstimate(
                estimate.shardNanos(),
                heapBytes.clone(),
                estimate.speeds(),
                estimate.fixedNanos(),
                estimate.exchangeNanos(),
                Set.of(),
                measuredNanos,
                Map.of());
    }

    /** Raises the heap that the shard needs until the next tick is recorded. */
    public void recordRefusedSignals(Report.ReplicaStatus replica) {
        heapBytes[replica.shard()] =
                Math.max(heapBytes[replica.shard()], HEAP_BYTES_PER_TRAFFIC_BYTE * replica.refusedSignalBytes());
    }

    public void recordTick(TickMeasurement measurement) {
        boolean measuresSpeed = !measurement.isRerouted() && measurement.tick() > LAST_WARM_UP_TICK;
        tickCount += measuresSpeed ? 1 : 0;
        Arrays.fill(heapBytes, 0);
        for (TickMeasurement.Arrival arrival : measurement.arrivals()) {
            arrival.report().shards().forEach(shard -> heapBytes[shard.shard()] = estimateShardHeapBytes(shard));
            if (measuresSpeed) {
                arrivalsByWorker
                        .computeIfAbsent(arrival.getWorkerName(), _ -> new ArrayList<>())
                        .add(arrival);
            }
        }
    }

    /** Discards the measurements of a worker's previous process. */
    public void forgetSpeed(String workerName) {
        histories.remove(workerName);
        arrivalsByWorker.remove(workerName);
        estimate = estimate.withoutSpeed(workerName);
    }

    /** Folds the recorded ticks into the estimate. Returns false if there are too few. */
    public boolean updateEstimate(ToIntFunction<String> coreCountOfWorker, long nowNanos) {
        if (tickCount < 2 || arrivalsByWorker.isEmpty()) {
            return false;
        }
        long elapsedNanos = nowNanos - lastUpdateNanos;
        lastUpdateNanos = nowNanos;
        if (warmUpTickCount < COLD_TICK_COUNT && warmUpNanos < MAX_COLD_NANOS) {
            // The time before the first update is mostly that of loading.
            warmUpNanos += shardWeight == 0 ? 0 : elapsedNanos;
            warmUpTickCount += tickCount;
        } else {
            if (measuredNanos == 0) {
                shardWeight = 0;
                histories.values().forEach(history -> history.weight = 0);
            }
            measuredNanos += elapsedNanos;
        }
        double decay = Math.max(0.5, StrictMath.pow(0.5, (double) elapsedNanos / HALF_LIFE_NANOS));
        var samples = new TreeMap<String, Sample>();
        arrivalsByWorker.forEach((name, arrivals) -> {
            if (arrivals.size() > 2) {
                // One pause of the garbage collector or the host must not move shards.
                arrivals.sort(Comparator.comparingLong(TickMeasurement.Arrival::elapsedNanos));
                arrivals.set(arrivals.size() - 1, arrivals.get(arrivals.size() - 2));
            }
            samples.put(name, sumArrivals(arrivals, coreCountOfWorker.applyAsInt(name)));
        });
        double medianRate = findMedian(samples.values().stream().mapToDouble(Sample::getRate));
        updateShards(samples, medianRate, decay);
        updateWorkers(samples, medianRate, decay, elapsedNanos);
        estimate = createEstimate(samples.keySet());
        arrivalsByWorker.clear();
        tickCount = 0;
        return true;
    }

    private void updateShards(Map<String, Sample> samples, double medianRate, double decay) {
        shardWeight = shardWeight * decay + 1;
        Arrays.setAll(shardNanos, shard -> shardNanos[shard] * (1 - 1 / shardWeight) + 1);
        samples.forEach((name, sample) -> {
            double factor = medianRate / sample.getRate() / tickCount / shardWeight;
            for (TickMeasurement.Arrival arrival : arrivalsByWorker.getOrDefault(name, List.of())) {
                arrival.report()
                        .shards()
                        .forEach(shard -> shardNanos[shard.shard()] += factor * (double) shard.getBusyNanos());
            }
        });
    }

    private void updateWorkers(Map<String, Sample> samples, double medianRate, double decay, long elapsedNanos) {
        double medianTickNanos = findMedian(samples.values().stream().mapToDouble(Sample::getTickNanos));
        double idleDecay = StrictMath.pow(0.5, (double) elapsedNanos / IDLE_HALF_LIFE_NANOS);
        samples.keySet().forEach(name -> histories.computeIfAbsent(name, _ -> new History()));
        histories.forEach((name, history) -> {
            Sample sample = samples.get(name);
            history.weight *= decay;
            history.imbalancedNanos += elapsedNanos;
            if (sample == null) {
                history.slowness = StrictMath.pow(history.slowness, idleDecay);
                history.delayNanos *= idleDecay;
                return;
            }
            history.weight++;
            history.slowness += (sample.getRate() / medianRate - history.slowness) / history.weight;
            history.delayNanos += (sample.delayNanos() / sample.reportCount() - history.delayNanos) / history.weight;
            history.busyNanos = history.busyNanos * decay + sample.busyNanos();
            if (Math.abs(sample.getTickNanos() - medianTickNanos) < medianTickNanos / 4) {
                history.imbalancedNanos = 0;
            }
        });
    }

    private LoadEstimate createEstimate(Set<String> executingNames) {
        double medianDelayNanos = findMedian(histories.entrySet().stream()
                .filter(entry -> executingNames.contains(entry.getKey()))
                .mapToDouble(entry -> entry.getValue().delayNanos));
        var speeds = new HashMap<String, LoadEstimate.Speed>();
        histories.forEach((name, history) -> speeds.put(
                name,
                new LoadEstimate.Speed(
                        1 + (history.slowness - 1) * history.busyNanos / (history.busyNanos + PRIOR_BUSY_NANOS),
                        Math.max(0, history.delayNanos - 2 * medianDelayNanos - MILLISECOND_NANOS),
                        history.imbalancedNanos)));
        double exchangeNanos = (executingNames.size() - 1) * EXCHANGE_NANOS_PER_PEER;
        double fixedNanos = 1 + medianDelayNanos + exchangeNanos / 2;
        // A run whose ticks are mostly latency is still spread over its workers, since its load may grow.
        double scale = Math.min(1, Arrays.stream(shardNanos).sum() / executingNames.size() / 2 / fixedNanos);
        return new LoadEstimate(shardNanos.clone(), heapBytes, speeds, scale * fixedNanos, scale * exchangeNanos);
    }

    private static Sample sumArrivals(List<TickMeasurement.Arrival> arrivals, int coreCount) {
        long busyNanos = 0;
        long workUnits = 0;
        long delayNanos = 0;
        long coreNanos = 0;
        for (TickMeasurement.Arrival arrival : arrivals) {
            long totalNanos = 0;
            long longestNanos = 0;
            for (Report.ShardReport shard : arrival.report().shards()) {
                totalNanos += shard.getBusyNanos();
                longestNanos = Math.max(longestNanos, shard.getBusyNanos());
                workUnits += shard.workUnits();
            }
            long explainedNanos = Math.max(totalNanos / coreCount, longestNanos);
            busyNanos += totalNanos;
            coreNanos += explainedNanos;
            // A worker that waits for a batch is not at fault.
            delayNanos += Math.max(0, arrival.elapsedNanos() - arrival.report().exchangeNanos() - explainedNanos);
        }
        return new Sample(
                arrivals.size(), (double) busyNanos, (double) Math.max(1, workUnits), (double) delayNanos, (double)
                        coreNanos);
    }

    private static long estimateShardHeapBytes(Report.ShardReport shard) {
        return (long) HEAP_BYTES_PER_TRAFFIC_BYTE * Math.max(shard.logBytes(), shard.outboxBytes());
    }

    private static double findMedian(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
