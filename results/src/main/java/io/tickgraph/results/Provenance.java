package io.tickgraph.results;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The inputs that determine a run's results. A scenario holds its model jar, if that is available.
 *
 * @param ancestors those of a fork, earliest first
 */
public record Provenance(GraphManifest graph, Scenario scenario, List<Ancestor> ancestors) {
    /** The scenario of the ticks after the previous ancestor's, up to {@code lastTick}. */
    public record Ancestor(Scenario scenario, int lastTick) {}

    /** Describes a run that is not a fork. */
    public Provenance(GraphManifest graph, Scenario scenario) {
        this(graph, scenario, List.of());
    }

    /** The inverse of {@link #mapScenariosByFirstTick}. */
    public static Provenance createForLineage(
            GraphManifest graph, NavigableMap<Integer, Scenario> scenariosByFirstTick) {
        var ancestors = new ArrayList<Ancestor>();
        Scenario scenario = scenariosByFirstTick.firstEntry().getValue();
        for (var fork : scenariosByFirstTick.tailMap(1).entrySet()) {
            ancestors.add(new Ancestor(scenario, fork.getKey() - 1));
            scenario = fork.getValue();
        }
        return new Provenance(graph, scenario, List.copyOf(ancestors));
    }

    /** Describes the run that continues this one after {@code forkTick} under {@code forkScenario}. */
    public Provenance createFork(int forkTick, Scenario forkScenario) {
        var extended = new ArrayList<>(ancestors);
        extended.add(new Ancestor(scenario, forkTick));
        return new Provenance(graph, forkScenario, List.copyOf(extended));
    }

    /** Returns the last tick that a fork shares with its parent, or -1 for any other run. */
    public int getForkTick() {
        return ancestors.isEmpty() ? -1 : ancestors.getLast().lastTick();
    }

    /** Describes the parent of a fork. */
    public Provenance getParent() {
        return new Provenance(graph, ancestors.getLast().scenario(), ancestors.subList(0, ancestors.size() - 1));
    }

    /** Returns the scenarios of the ancestors and of the run, by the first tick that each governs. */
    public NavigableMap<Integer, Scenario> mapScenariosByFirstTick() {
        var scenarios = new TreeMap<Integer, Scenario>();
        int firstTick = 0;
        for (Ancestor ancestor : ancestors) {
            scenarios.put(firstTick, ancestor.scenario());
            firstTick = ancestor.lastTick() + 1;
        }
        scenarios.put(firstTick, scenario);
        return scenarios;
    }
}
