package io.tickgraph.cli.client;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.reference.ModelFailureException;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.results.reference.LineageExecution;
import io.tickgraph.server.api.CommittedTick;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Compares a run's committed ticks with the reference engine's. */
public final class RunVerifier {
    private RunVerifier() {}

    /** Describes the first difference in {@code 0..lastTick}. {@code tickListener} gets each tick that matches. */
    public static Optional<String> findMismatch(
            RunResults results, Path graphDirectory, int lastTick, IntConsumer tickListener) throws IOException {
        GraphManifest expectedGraph = results.getGraph();
        try (Graph graph = Graph.loadWithContent(graphDirectory, expectedGraph.contentHash(), expectedGraph.origin());
                var reference = new LineageExecution(results.downloadProvenance(), graph)) {
            long signalsInTransit = 0;
            int nextTick = 0;
            while (nextTick <= lastTick) {
                for (CommittedTick actual : results.readTickPage(nextTick, lastTick)) {
                    TickSummary summary;
                    try {
                        summary = reference.executeTick();
                    } catch (ModelFailureException failure) {
                        return Optional.of(String.valueOf(failure.getMessage()));
                    }
                    var expected = new CommittedTick(
                            summary.tick(),
                            HexFormat.of().toHexDigits(summary.digest()),
                            CommittedTick.nameCounters(
                                    RunResults.listCounterNames(reference.getCurrentModel()), summary.counters()),
                            summary.signalsSent(),
                            signalsInTransit,
                            actual.executedShardCount());
                    if (!expected.equals(actual)) {
                        graph.checkUnchanged();
                        return Optional.of("found " + actual + ", expected " + expected);
                    }
                    signalsInTransit = summary.signalsSent();
                    tickListener.accept(nextTick++);
                }
            }
            return Optional.empty();
        }
    }
}
