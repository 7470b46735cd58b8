package io.tickgraph.cli.sweep;

import io.tickgraph.engine.results.Provenance;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.ScenarioSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One simulation. {@code hash} covers everything that determines its results, which belong in {@code directory}.
 *
 * @param source the names and grid values by which a cluster lists the run
 */
record RunTask(Scenario scenario, Optional<ForkPoint> forkPoint, String hash, Path directory, ScenarioSource source) {
    /** The run shares the ticks {@code 0..tick} with {@code parent}, which is not itself a fork. */
    record ForkPoint(RunTask parent, int tick) {}

    /** Returns -1 unless the run is a fork. */
    int getForkTick() {
        return forkPoint.map(ForkPoint::tick).orElse(-1);
    }

    /** Returns the scenario of a fork's parent, if any, and then the run's own. */
    List<Scenario> listLineage() {
        return forkPoint
                .map(point -> List.of(point.parent().scenario(), scenario))
                .orElse(List.of(scenario));
    }

    Provenance createProvenance(GraphManifest graph) {
        return forkPoint
                .map(point -> point.parent().createProvenance(graph).createFork(point.tick(), scenario))
                .orElseGet(() -> new Provenance(graph, scenario));
    }
}
