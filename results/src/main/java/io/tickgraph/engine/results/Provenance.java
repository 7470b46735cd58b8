package io.tickgraph.engine.results;

import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
import java.util.Optional;

/** The inputs that determine a run's results. */
public record Provenance(GraphManifest graph, Scenario scenario, Optional<Origin> origin) {
    /** A fork shares the ticks {@code 0..forkTick} with {@code parent}. */
    public record Origin(Provenance parent, int forkTick) {}

    /** Describes a run that is not a fork. */
    public Provenance(GraphManifest graph, Scenario scenario) {
        this(graph, scenario, Optional.empty());
    }

    /** Describes the run that continues this one after {@code forkTick} under {@code forkScenario}. */
    public Provenance createFork(int forkTick, Scenario forkScenario) {
        return new Provenance(graph, forkScenario, Optional.of(new Origin(this, forkTick)));
    }
}
