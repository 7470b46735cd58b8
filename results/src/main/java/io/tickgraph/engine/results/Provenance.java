package io.tickgraph.engine.results;

import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The inputs that determine a run's results. A scenario holds its model jar, if that is available. */
public record Provenance(GraphManifest graph, Scenario scenario, Optional<Origin> origin) {
    /** A fork shares the ticks {@code 0..forkTick} with {@code parent}. */
    public record Origin(Provenance parent, int forkTick) {}

    /** Describes a run that is not a fork. */
    public Provenance(GraphManifest graph, Scenario scenario) {
        this(graph, scenario, Optional.empty());
    }

    /** The inverse of {@link #mapScenariosByFirstTick}. */
    public static Provenance createForLineage(
            GraphManifest graph, NavigableMap<Integer, Scenario> scenariosByFirstTick) {
        var provenance = new Provenance(graph, scenariosByFirstTick.firstEntry().getValue());
        for (var fork : scenariosByFirstTick.tailMap(1).entrySet()) {
            provenance = provenance.createFork(fork.getKey() - 1, fork.getValue());
        }
        return provenance;
    }

    /** Describes the run that continues this one after {@code forkTick} under {@code forkScenario}. */
    public Provenance createFork(int forkTick, Scenario forkScenario) {
        return new Provenance(graph, forkScenario, Optional.of(new Origin(this, forkTick)));
    }

    /** Returns the scenarios of the ancestors and of the run, by the first tick that each governs. */
    public NavigableMap<Integer, Scenario> mapScenariosByFirstTick() {
        NavigableMap<Integer, Scenario> scenarios =
                origin.map(fork -> fork.parent.mapScenariosByFirstTick()).orElseGet(TreeMap::new);
        scenarios.put(origin.map(fork -> fork.forkTick + 1).orElse(0), scenario);
        return scenarios;
    }
}
