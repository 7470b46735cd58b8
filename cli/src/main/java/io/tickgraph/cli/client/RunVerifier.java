package io.tickgraph.cli.client;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.reference.ModelFailureException;
import io.tickgraph.engine.reference.ReferenceEngine;
import io.tickgraph.engine.reference.TickSummary;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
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
        checkSameGraph(graphDirectory, GraphDirectory.readManifest(graphDirectory), results.getGraph());
        ModelDefinition model = results.loadModelAt(0);
        try (Graph graph = Graph.load(graphDirectory);
                var reference = new ReferenceEngine(graph, model)) {
            checkSameGraph(graphDirectory, graph.getManifest(), results.getGraph());
            long signalsInTransit = 0;
            int nextTick = 0;
            while (nextTick <= lastTick) {
                for (CommittedTick actual : results.readTickPage(nextTick, lastTick)) {
                    TickSummary summary;
                    try {
                        if (results.isFirstTickOfFork(nextTick)) {
                            model = results.loadModelAt(nextTick);
                            reference.continueAsFork(model);
                        }
                        summary = reference.executeTick();
                    } catch (ModelFailureException failure) {
                        return Optional.of(String.valueOf(
                                failure.translateIds(graph.getIdDictionary()).getMessage()));
                    }
                    var expected = new CommittedTick(
                            summary.tick(),
                            HexFormat.of().toHexDigits(summary.digest()),
                            CommittedTick.nameCounters(RunResults.listCounterNames(model), summary.counters()),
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

    private static void checkSameGraph(Path directory, GraphManifest actual, GraphManifest expected) {
        if (!actual.contentHash().equals(expected.contentHash())) {
            throw new InvalidInputException(directory + " is not the run's graph: it has content_hash "
                    + actual.contentHash() + ", expected " + expected.contentHash());
        }
    }
}
