package io.tickgraph.protocol.run.placement;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The measured cost of the shards and speed of the workers.
 *
 * @param shardNanos each shard's execution time per tick on a worker of the median speed
 * @param heapBytes the heap that each shard's executor needs if it keeps the traffic of its last tick
 * @param fixedNanos the part of a tick that no placement changes: the transit of releases, reports and frames
 * @param exchangeNanos the CPU time of a tick's frames on a worker of the median speed
 * @param slowStandbyNames the workers that {@link StandbyMonitor} has found to be slow
 * @param measuredNanos for how long ticks of compiled code have been measured
 * @param timerLatenessNanos by worker, the mean delay of its timers
 */
public record LoadEstimate(
        double[] shardNanos,
        long[] heapBytes,
        Map<String, Speed> speeds,
        double fixedNanos,
        double exchangeNanos,
        Set<String> slowStandbyNames,
        long measuredNanos,
        Map<String, Long> timerLatenessNanos) {
    /** Commits wait for a standby, so it leaves a worker whose execution time exceeds the others' by this factor. */
    static final double MAX_STANDBY_SLOWNESS = 3;

    /** The part of a shard's work that runs on the worker's event loop, however many cores are idle. */
    private static final double SERIAL_FRACTION = 0.05;

    /** With this many shards per core, the cores finish together. */
    private static final int MAX_SCHEDULED_SHARDS_PER_CORE = 12;

    /**
     * One worker.
     *
     * @param slowness its execution time relative to that of the median worker
     * @param stallNanos by how much more than other workers it delays a tick outside of its executors
     * @param imbalancedNanos for how long it has been far busier or far less busy than the others
     */
    public record Speed(double slowness, double stallNanos, long imbalancedNanos) {
        static final Speed UNMEASURED = new Speed(1, 0, Long.MAX_VALUE);
    }

    public LoadEstimate(
            double[] shardNanos, long[] heapBytes, Map<String, Speed> speeds, double fixedNanos, double exchangeNanos) {
        this(shardNanos, heapBytes, speeds, fixedNanos, exchangeNanos, Set.of(), 0, Map.of());
    }

    public LoadEstimate withSlowStandbys(Set<String> workerNames) {
        return new LoadEstimate(
                shardNanos,
                heapBytes,
                speeds,
                fixedNanos,
                exchangeNanos,
                workerNames,
                measuredNanos,
                timerLatenessNanos);
    }

    public LoadEstimate withTimerLateness(Map<String, Long> nanosByWorker) {
        return new LoadEstimate(
                shardNanos,
                heapBytes,
                speeds,
                fixedNanos,
                exchangeNanos,
                slowStandbyNames,
                measuredNanos,
                nanosByWorker);
    }

    public double getTimerLatenessNanos(String workerName) {
        return (double) timerLatenessNanos.getOrDefault(workerName, 0L);
    }

    boolean isTooSlowForStandbys(String workerName) {
        return getSpeed(workerName).slowness() > MAX_STANDBY_SLOWNESS || slowStandbyNames.contains(workerName);
    }

    public long getHeapBytes(int shard) {
        return heapBytes[shard];
    }

    /** Returns whether the current process of the worker has reported ticks of the run. */
    boolean isMeasured(String workerName) {
        return speeds.containsKey(workerName);
    }

    LoadEstimate withoutSpeed(String workerName) {
        var remainingSpeeds = new HashMap<>(speeds);
        remainingSpeeds.remove(workerName);
        return withSpeeds(remainingSpeeds, fixedNanos);
    }

    LoadEstimate withSpeeds(Map<String, Speed> newSpeeds, double newFixedNanos) {
        return new LoadEstimate(
                shardNanos,
                heapBytes,
                newSpeeds,
                newFixedNanos,
                exchangeNanos,
                slowStandbyNames,
                measuredNanos,
                timerLatenessNanos);
    }

    Speed getSpeed(String workerName) {
        return speeds.getOrDefault(workerName, Speed.UNMEASURED);
    }

    /** Returns the tick time of {@code worker} with {@code shards} and {@code addedShard} but not {@code removedShard}; -1 is none. */
    double estimateTickNanos(WorkerState worker, int[] shards, int addedShard, int removedShard) {
        var durations = new double[shards.length + 1];
        int count = 0;
        for (int shard : shards) {
            if (shard != removedShard) {
                durations[count++] = shardNanos[shard];
            }
        }
        if (addedShard >= 0) {
            durations[count++] = shardNanos[addedShard];
        }
        if (count == 0) {
            return fixedNanos;
        }
        Speed speed = getSpeed(worker.name());
        int coreCount = worker.resources().coreCount();
        return fixedNanos
                + speed.stallNanos()
                + (speed.slowness() - 1) * exchangeNanos / Math.max(2, coreCount)
                + speed.slowness() * estimateMakespan(durations, coreCount);
    }

    /**
     * Returns the mean of two bounds. Whole shards on cores, longest first, overestimate, because a core that finishes
     * early starts on the next tick. Perfectly divisible work underestimates.
     */
    private static double estimateMakespan(double[] durations, int coreCount) {
        double total = 0;
        double longest = 0;
        for (double duration : durations) {
            total += duration;
            longest = Math.max(longest, duration);
        }
        double lowerBound = Math.max(total / coreCount, longest);
        double upperBound = lowerBound;
        if (durations.length <= MAX_SCHEDULED_SHARDS_PER_CORE * coreCount) {
            Arrays.sort(durations);
            var coreTimes = new double[coreCount];
            for (int index = durations.length - 1; index >= 0; index--) {
                int idlestCore = 0;
                for (int core = 1; core < coreCount; core++) {
                    idlestCore = coreTimes[core] < coreTimes[idlestCore] ? core : idlestCore;
                }
                coreTimes[idlestCore] += durations[index];
                upperBound = Math.max(upperBound, coreTimes[idlestCore]);
            }
        }
        return (lowerBound + upperBound) / 2 + SERIAL_FRACTION * total;
    }
}
