package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The workers of a large run whose timers are far later than the pool's median. Such a machine compiles and replays several times
 * slower, so the first ticks and the commits after a takeover would wait for it. The two thresholds give hysteresis. See
 * journal/late-machines.md.
 *
 * @param avoidedNames the workers that get a new role only if no other is suitable
 * @param replacedNames those of them that also lose their standbys and replicas; none if the run needs their CPU time
 */
record LateWorkers(Set<String> avoidedNames, Set<String> replacedNames) {
    static final LateWorkers NONE = new LateWorkers(Set.of(), Set.of());

    /** Smaller differences of lateness hardly affect a machine's speed. */
    private static final double MIN_EXCESS_NANOS = 0.6 * MILLISECOND_NANOS;

    /** Multiples of the median lateness. */
    private static final double AVOIDANCE_FACTOR = 1.75;

    private static final double REPLACEMENT_FACTOR = 4;
    /** At most one worker in this many is avoided, or replaced. */
    private static final int WORKERS_PER_AVOIDED = 5;

    private static final int WORKERS_PER_REPLACED = 8;

    /** Requires a worker in the pool. */
    static LateWorkers findInView(ClusterView view, TickModel model) {
        List<String> latestFirst = view.getWorkers().stream()
                .filter(WorkerState::isInPool)
                .map(WorkerState::name)
                .sorted(Comparator.comparingDouble(name -> -view.load().getTimerLatenessNanos(name)))
                .toList();
        Set<String> replacedNames = selectNames(view.load(), latestFirst, REPLACEMENT_FACTOR, WORKERS_PER_REPLACED);
        return new LateWorkers(
                selectNames(view.load(), latestFirst, AVOIDANCE_FACTOR, WORKERS_PER_AVOIDED),
                model.isBarrierBoundWithout(replacedNames) ? replacedNames : Set.of());
    }

    boolean isAvoided(WorkerState worker) {
        return avoidedNames.contains(worker.name());
    }

    boolean isReplaced(WorkerState worker) {
        return replacedNames.contains(worker.name());
    }

    private static Set<String> selectNames(
            LoadEstimate load, List<String> latestFirst, double medianFactor, int workersPerSelected) {
        double medianNanos = load.getTimerLatenessNanos(latestFirst.get(latestFirst.size() / 2));
        return latestFirst.stream()
                .limit(latestFirst.size() / workersPerSelected)
                .filter(name -> load.getTimerLatenessNanos(name) > medianFactor * medianNanos + MIN_EXCESS_NANOS)
                .collect(Collectors.toUnmodifiableSet());
    }
}
