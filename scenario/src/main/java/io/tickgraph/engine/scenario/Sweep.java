package io.tickgraph.engine.scenario;

import io.tickgraph.api.Parameter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A study: each variant of each group runs once per replicate.
 *
 * @param forkRule if present, the variants are forks of their group's parent; otherwise they run from tick 0
 * @param reportCounters the names of the counters to plot; empty for the default
 * @param gridKinds the kinds of value that each key of a grid has, in the order of the keys' columns
 */
public record Sweep(
        int replicateCount,
        Optional<ForkRule> forkRule,
        List<Group> groups,
        List<Parameter> reportCounters,
        Map<String, Set<Parameter.Kind>> gridKinds,
        SweepOutputs outputs) {
    /**
     * One point of the top-level grid. The first of {@code variants} is the baseline of the others.
     *
     * @param forkTick the tick of a {@link ForkAtTick} rule in the calendar of {@code parent}; otherwise 0
     */
    public record Group(Map<String, String> gridValues, Scenario parent, int forkTick, List<Variant> variants) {}

    /** A named scenario at one point of its own grid. */
    public record Variant(String name, Map<String, String> gridValues, Scenario scenario) {}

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
