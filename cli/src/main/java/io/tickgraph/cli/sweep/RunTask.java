package io.tickgraph.cli.sweep;

import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.results.Provenance;
import io.tickgraph.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One simulation. {@code hash} covers everything that determines its results, which belong in {@code directory}.
 *
 * @param ancestors the parent of {@code forkPoint}, or the lineage of an earlier sweep's run
 * @param source the names and grid values by which a cluster lists the run
 * @param forkCondition in a parent, first holds for the tick at which it will be forked
 */
record RunTask(
        Scenario scenario,
        Optional<ForkPoint> forkPoint,
        List<Provenance.Ancestor> ancestors,
        String hash,
        Path directory,
        ScenarioSource source,
        Optional<Predicate<TickTotals>> forkCondition) {
    /** The run shares the ticks {@code 0..tick} with {@code parent}, which is in the same sweep and not itself a fork. */
    record ForkPoint(RunTask parent, int tick) {}

    RunTask withForkCondition(Predicate<TickTotals> condition) {
        return new RunTask(scenario, forkPoint, ancestors, hash, directory, source, Optional.of(condition));
    }

    Provenance createProvenance(GraphManifest graph) {
        return new Provenance(graph, scenario, ancestors);
    }
}
