package io.tickgraph.scenario;

import io.tickgraph.api.Parameter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;

/**
 * A study: each variant of each group runs once per replicate.
 *
 * @param forkRule if present, the variants are forks of their group's parent; otherwise they run from tick 0
 * @param reportCounters the names of the counters to plot; empty for the default
 * @param gridKinds the kinds of value that each key of a grid has, in the order of the keys' columns
 * @param keepsStates whether the final state of each run is saved for a later sweep
 * @param earlierDirectory the output directory of the sweep that this one continues
 */
public record Sweep(
        int replicateCount,
        Optional<ForkRule> forkRule,
        List<Group> groups,
        List<Parameter> reportCounters,
        Map<String, Set<Parameter.Kind>> gridKinds,
        SweepOutputs outputs,
        boolean keepsStates,
        Optional<Path> earlierDirectory) {
    /**
     * One point of the top-level grid. The first of {@code variants} is the baseline of the others.
     *
     * @param forkTick the tick of a {@link ForkAtTick} rule in the calendar of {@code parent}; otherwise 0
     */
    public record Group(Map<String, String> gridValues, Scenario parent, int forkTick, List<Variant> variants) {}

    /**
     * A named scenario at one point of its own grid.
     *
     * @param earlierRuns in a continuation, the run that each replicate continues, or one for all
     */
    public record Variant(
            String name, Map<String, String> gridValues, Scenario scenario, List<EarlierRun> earlierRuns) {
        public Variant(String name, Map<String, String> gridValues, Scenario scenario) {
            this(name, gridValues, scenario, List.of());
        }

        public Optional<EarlierRun> findEarlierRun(int replicate) {
            return earlierRuns.isEmpty()
                    ? Optional.empty()
                    : Optional.of(earlierRuns.get(replicate % earlierRuns.size()));
        }
    }

    /**
     * A completed run of an earlier sweep.
     *
     * @param lineage the scenarios of its ticks, with their jars, by the first tick that each governs. It lacks {@code scenario}
     *     if the run is a fork without a tick of its own
     */
    public record EarlierRun(Scenario scenario, NavigableMap<Integer, Scenario> lineage) {
        public int getLastTick() {
            return scenario.getFinalTick();
        }

        /** Returns the scenario of the last tick. */
        public Scenario getParent() {
            return lineage.lastEntry().getValue();
        }

        /** Returns {@code next} as the scenario of a fork at the last tick. */
        public Scenario createFork(Scenario next) {
            return next.asForkOf(getParent(), getLastTick());
        }
    }

    /** Selects the last tick that the variants share with their parent. */
    public sealed interface ForkRule {}

    /** Selects each group's {@link Group#forkTick}. */
    public record ForkAtTick() implements ForkRule {}

    /** Selects the first tick after which the sum of the named counters is at least {@code threshold}. */
    public record ForkAtThreshold(List<Parameter> counters, long threshold) implements ForkRule {}

    /** Returns whether the summaries pool the samples. */
    public boolean isPooled() {
        return !outputs.pooledKeys().isEmpty();
    }

    public int countRuns() {
        return replicateCount
                * groups.stream().mapToInt(group -> group.variants().size()).sum();
    }
}
