package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Predicts the tick time for a choice of primaries' machines. journal/primary-machines.md derives the constants. */
final class TickModel {
    private static final double TRANSIT_NANOS = 2.0 * MILLISECOND_NANOS;

    /** The mean duration for which a host deschedules a machine. */
    private static final double STALL_NANOS = 6.0 * MILLISECOND_NANOS;

    /** A tick waits for each machine this often: for its release, and for its frames. */
    private static final int WAKE_UP_COUNT = 2;

    /** More than {@link #WAKE_UP_COUNT}, because rare long stalls delay the barrier more than a constant delay of their mean. */
    private static final double TAIL_NANOS_PER_LATENESS_NANO = 15;

    /** For how long a late machine is assumed to stay late, which repays the copies of its last shards. */
    private static final long LATENESS_DURATION_NANOS = 30 * SECOND_NANOS;

    /** A machine with this lateness executes half as fast as a punctual one. */
    private static final double HALF_SPEED_LATENESS_NANOS = 1.1 * MILLISECOND_NANOS;

    /** The part of the compute time that must follow the release. The rest is early work, which overlaps the barrier. */
    private static final double LATE_FRACTION = 0.3;

    /** The factor on the compute time of primaries that share their machines with standbys and logs. */
    private static final double SHARING_SLOWNESS = 1.5;

    /** The CPU time of a follower's replay and logs, relative to that of the primary's execution. */
    private static final double FOLLOWER_COST = 1.3;

    /** Standbys are spread less evenly than primaries, since they move as whole groups. */
    private static final double STANDBY_IMBALANCE = 1.15;

    /** The run time that copying and replaying one shard of a failed worker's group costs. */
    private static final double RECOVERY_NANOS_PER_SHARD = 250.0 * MILLISECOND_NANOS;

    private static final double MAX_RECOVERY_FRACTION = 0.9;
    private static final long FAILURE_WINDOW_NANOS = 60 * SECOND_NANOS;

    private final ClusterView view;
    private final Set<String> primaryNames;

    /** The median lateness of the workers to which measured speeds refer. */
    private final double referenceLatenessNanos;

    /** {@code primaryNames} are the workers that have primaries now. */
    TickModel(ClusterView view, Set<String> primaryNames) {
        this.view = view;
        this.primaryNames = primaryNames;
        double[] latenessNanos = (primaryNames.isEmpty() ? view.workersByName().keySet() : primaryNames)
                .stream()
                        .mapToDouble(view.load()::getTimerLatenessNanos)
                        .sorted()
                        .toArray();
        referenceLatenessNanos = latenessNanos.length == 0 ? 0 : latenessNanos[(latenessNanos.length - 1) / 2];
    }

    /** {@code workNanosByWorker} has the execution time per tick, at the median speed, of each worker with primaries. */
    double estimateTickNanos(Map<String, Double> workNanosByWorker) {
        return estimateFailureFactor(workNanosByWorker.size()) * estimateUndisturbedNanos(workNanosByWorker);
    }

    private double estimateUndisturbedNanos(Map<String, Double> workNanosByWorker) {
        double workNanos = 0;
        double powerSum = 0;
        double latenessNanos = 0;
        double primaryRate = 0;
        var followerRates = new ArrayList<Double>();
        int exponent = MigrationPolicy.DEFAULT.normExponent();
        for (WorkerState worker : view.getWorkers()) {
            Double nanos = workNanosByWorker.get(worker.name());
            if (nanos != null) {
                workNanos += nanos;
                powerSum += StrictMath.pow(estimateComputeNanos(worker, nanos), exponent);
                latenessNanos += getLatenessNanos(worker);
                primaryRate += 1 / estimateComputeNanos(worker, 1);
            } else if (worker.isInPool() && worker.health().isHealthy()) {
                followerRates.add(1 / estimateComputeNanos(worker, 1));
            }
        }
        int machineCount = workNanosByWorker.size();
        double computeNanos = StrictMath.pow(powerSum / machineCount, 1.0 / exponent);
        double barrierNanos = estimateBarrierNanos(machineCount, latenessNanos);
        if (!view.requirements().policy().verifiesEveryTick()) {
            return combineTimes(computeNanos, barrierNanos);
        }
        // Commits wait for the standbys, so the ticks cannot outpace them for long.
        return PrimaryGroups.isConcentrated(view, machineCount)
                ? combineLimits(
                        combineTimes(computeNanos, barrierNanos),
                        STANDBY_IMBALANCE * FOLLOWER_COST * workNanos / computeStandbyRate(followerRates, machineCount))
                : combineLimits(
                        combineTimes(SHARING_SLOWNESS * computeNanos, barrierNanos),
                        (1 + FOLLOWER_COST)
                                * workNanos
                                / (primaryRate + followerRates.stream().reduce(0.0, Double::sum)));
    }

    /**
     * Returns the factor by which failures at their recent rate prolong the run. After one, a single follower restores the
     * standbys of a concentrated group, whereas all workers share those of a run that is not concentrated.
     */
    private double estimateFailureFactor(int machineCount) {
        long windowNanos = Math.clamp(view.load().measuredNanos(), FAILURE_WINDOW_NANOS / 6, FAILURE_WINDOW_NANOS);
        long failureCount = view.getWorkers().stream()
                .flatMapToLong(worker -> worker.health().lastOutageNanos().stream())
                .filter(nanos -> view.nowNanos() - nanos < windowNanos)
                .count();
        double recoveryNanos = PrimaryGroups.isConcentrated(view, machineCount)
                ? RECOVERY_NANOS_PER_SHARD * view.shards().size() / machineCount
                : 0;
        return 1 / (1 - Math.min(MAX_RECOVERY_FRACTION, (double) failureCount * recoveryNanos / (double) windowNanos));
    }

    double estimateComputeNanos(WorkerState worker, double workNanos) {
        return workNanos * getSlowness(worker) / worker.resources().coreCount();
    }

    /** Only primaries are measured. For other workers, lateness predicts what an earlier measurement no longer shows. */
    double getSlowness(WorkerState worker) {
        double measured = view.load().getSpeed(worker.name()).slowness();
        if (primaryNames.contains(worker.name()) && view.load().isMeasured(worker.name())) {
            return measured;
        }
        double predicted = (HALF_SPEED_LATENESS_NANOS + view.load().getTimerLatenessNanos(worker.name()))
                / (HALF_SPEED_LATENESS_NANOS + referenceLatenessNanos);
        return measured > 1 ? Math.max(measured, predicted) : predicted;
    }

    /** Returns the view's estimate, with speeds that make {@link Balancer} empty a late worker and leave it empty. */
    LoadEstimate addLatenessToSpeeds() {
        var speeds = new HashMap<String, LoadEstimate.Speed>();
        for (WorkerState worker : view.getWorkers()) {
            LoadEstimate.Speed speed = view.load().getSpeed(worker.name());
            double excessNanos = view.load().getTimerLatenessNanos(worker.name()) - referenceLatenessNanos;
            double stallNanos = TAIL_NANOS_PER_LATENESS_NANO * excessNanos;
            speeds.put(
                    worker.name(),
                    new LoadEstimate.Speed(
                            getSlowness(worker),
                            Math.max(speed.stallNanos(), stallNanos),
                            Math.max(speed.imbalancedNanos(), stallNanos > STALL_NANOS ? LATENESS_DURATION_NANOS : 0)));
        }
        // The monitor's fixed time shrinks with the work, which would make every difference of light ticks look large.
        return view.load().withSpeeds(speeds, Math.max(view.load().fixedNanos(), estimateCurrentBarrierNanos() / 2));
    }

    /** Timers measure every worker. Reports also show what timers do not, such as a slow link. */
    double getLatenessNanos(WorkerState worker) {
        return Math.max(
                view.load().getTimerLatenessNanos(worker.name()),
                view.load().getSpeed(worker.name()).stallNanos() / WAKE_UP_COUNT);
    }

    /** Returns whether the healthy workers other than {@code excludedNames} can execute a tick twice in the time of the barrier. */
    boolean isBarrierBoundWithout(Set<String> excludedNames) {
        int coreCount = view.getWorkers().stream()
                .filter(worker ->
                        worker.isInPool() && worker.health().isHealthy() && !excludedNames.contains(worker.name()))
                .mapToInt(worker -> worker.resources().coreCount())
                .sum();
        return (1 + FOLLOWER_COST) * Arrays.stream(view.load().shardNanos()).sum()
                <= coreCount * estimateCurrentBarrierNanos();
    }

    double estimateCurrentBarrierNanos() {
        return estimateBarrierNanos(primaryNames.size(), primaryNames.size() * referenceLatenessNanos);
    }

    /** The longest of independent, exponentially distributed stalls grows with the logarithm of their expected number. */
    static double estimateBarrierNanos(int machineCount, double totalLatenessNanos) {
        return TRANSIT_NANOS
                + machineCount * LoadMonitor.EXCHANGE_NANOS_PER_PEER
                + STALL_NANOS * StrictMath.log1p(WAKE_UP_COUNT * totalLatenessNanos / STALL_NANOS);
    }

    /** A group's standbys are on one of its two followers, so further workers add no capacity. */
    private static double computeStandbyRate(List<Double> followerRates, int groupCount) {
        return Math.min(groupCount, followerRates.size())
                * followerRates.stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(2L * groupCount)
                        .mapToDouble(rate -> rate)
                        .average()
                        .orElse(0);
    }

    private static double combineTimes(double computeNanos, double barrierNanos) {
        return StrictMath.hypot(computeNanos, barrierNanos + LATE_FRACTION * computeNanos);
    }

    /** A smooth maximum, so that a better barrier still counts while the standbys are the tighter limit. */
    private static double combineLimits(double firstNanos, double secondNanos) {
        return StrictMath.pow(StrictMath.pow(firstNanos, 4) + StrictMath.pow(secondNanos, 4), 0.25);
    }
}
