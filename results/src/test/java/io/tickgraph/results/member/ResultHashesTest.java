package io.tickgraph.results.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.results.Provenance;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultHashesTest {
    /** Nobody is infected, so the output of tick 0 has only the registrations of the groups. */
    private static final Scenario SCENARIO = Scenario.parseToml("""
            ticks = 0
            [model]
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.01 }]
            outputs.counts = [{ by = "age", counters = "new_I" }]
            """);

    @Test
    void dependsOnTheRegisteredGroupsButNotOnTheirRepetitions(@TempDir Path directory) throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 2000, 8, 1)).writeGraph(directory.resolve("graph"));
        try (Graph graph = Graph.open(directory.resolve("graph"))) {
            LocalExecution execution = new LocalExecution.Host(new ShardedEngine()::createProgram, graph, 1)
                    .loadExecution(new Provenance(graph.getManifest(), SCENARIO));
            var outputs = new ArrayList<byte[]>();
            execution.executeTicks(LocalRun.ShardOrder.ASCENDING, totals -> outputs.addAll(totals.outputs()));
            long expectedHash = hashOutputs(execution, outputs);

            assertNotEquals(expectedHash, hashOutputs(execution, List.of()));
            // Each shard that has a vertex of a group registers it.
            List<byte[]> repeatedOutputs =
                    Stream.concat(outputs.stream(), outputs.stream()).toList();
            assertEquals(expectedHash, hashOutputs(execution, repeatedOutputs));
        }
    }

    private static long hashOutputs(LocalExecution execution, List<byte[]> outputs) {
        var hashes = new ResultHashes(execution);
        hashes.addTick(new TickTotals(0, 0, new long[0], 0, 0, 0, 0, outputs));
        return hashes.toArray()[0];
    }
}
