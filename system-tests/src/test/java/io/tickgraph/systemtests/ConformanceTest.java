package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.server.api.CommittedTick;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results without faults, against values that neither engine produced. */
class ConformanceTest extends SystemTestBase {
    /** The expected digests come from an independent NumPy implementation of the model and the digest. */
    @ParameterizedTest(name = "shardCount={0}")
    @ValueSource(ints = {1, 7, 256})
    void matchesOracleDigests(int shardCount) throws Exception {
        List<String> expected = Files.readAllLines(Path.of("src/test/resources/signal-audit-digests.csv"));
        // The list has sparse ids, self-loops, a repeated row and the largest id.
        String edges = IntStream.range(0, 6000)
                        .mapToObj(row -> computeVertexId(row % 1500) + ","
                                + computeVertexId((row * row / 7 + 3 * row) % 1499) + "\n")
                        .collect(Collectors.joining())
                + ("0," + Long.MAX_VALUE + "\n").repeat(2);
        Workload workload = createWorkload(importGraph(edges, "--shards", shardCount), """
                seed = 7
                ticks = 40
                [model]
                name = "signal-audit"
                period = 6
                stride = 11
                relay_permille = 90
                history_words = 2
                """);
        cluster.createCluster(1, 3);
        for (boolean combines : new boolean[] {true, false}) {
            Workload variant = workload.withOverrides("model.combine=" + combines);
            Path results = createPath("results");
            String runId = cluster.runCommand("run", variant.listArguments(), "--output", results)
                    .strip();
            assertEquals(
                    shardCount,
                    cluster.getClient().getShards(Long.parseLong(runId)).size());
            assertEquals(
                    expected,
                    Files.readAllLines(results.resolve("ticks.csv")).stream()
                            .map(line -> line.substring(0, line.lastIndexOf(',')))
                            .toList());
            assertSameTables(runReference(variant), results);
        }
    }

    /** {@code validation.data} is a directory with the SNAP ego-Facebook edge list. */
    @Test
    @EnabledIfSystemProperty(named = "validation.data", matches = ".+")
    void matchesFacebookDistances() throws Exception {
        Path graph = createPath("graph");
        cli.runCommand(
                "graph",
                "import",
                Path.of(System.getProperty("validation.data"), "snap/facebook_combined.txt")
                        .toAbsolutePath(),
                "--shards",
                7,
                "--output",
                graph);
        cluster.createCluster(1, 3);
        TestRun run = submitRun(createWorkload(graph, """
                seed = 1
                ticks = 7
                [model]
                name = "epidemic"
                states = ["S", "I"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 1 }]
                seeds = [{ tick = 0, state = "I", ids = [0] }]
                """));
        assertRunCompletes(run);
        assertEquals(
                List.of(1L, 347L, 1171L, 1742L, 519L, 117L, 142L, 0L),
                cluster.getClient().getTicks(run.id(), 0, 7).stream()
                        .map(tick -> tick.counters().get("new_I"))
                        .toList());
    }

    @Test
    void sleepingShardsWakeOnlyForSignalsAndTimers() throws Exception {
        String pathEdges = IntStream.range(0, 11)
                .mapToObj(id -> id + "," + (id + 1) + "\n")
                .collect(Collectors.joining());
        String people =
                IntStream.range(0, 12).mapToObj(id -> id + "," + id / 3 + "\n").collect(Collectors.joining());
        Path graph = importGraph(
                pathEdges,
                "--people",
                writeFile("people.csv", "id,region\n" + people),
                "--partition-by",
                "region",
                "--shards",
                4);
        cluster.createCluster(1, 3);
        TestRun run = submitRun(createWorkload(graph, """
                seed = 1
                ticks = 200
                [model]
                name = "epidemic"
                states = ["S", "E", "I", "R"]
                transmissions = [{ from = "S", to = "E", contact = "I", probability = 1 }]
                transitions = [
                  { from = "E", to = "I", dwell = { distribution = "fixed", ticks = 9 } },
                  { from = "I", to = "R", dwell = { distribution = "fixed", ticks = 1 } },
                ]
                seeds = [{ tick = 0, state = "I", ids = [0] }]
                """));
        assertRunCompletes(run);

        // A timer makes person N infectious in tick 10 N. The signals reach persons N - 1 and N + 1 one tick later.
        for (CommittedTick tick : cluster.getClient().getTicks(run.id(), 1, 200)) {
            int person = tick.tick() / 10;
            boolean hasCutEdge = person > 0 && person < 11 && person % 3 != 1;
            int expectedCount = person > 11
                    ? 0
                    : switch (tick.tick() % 10) {
                        case 0 -> 1;
                        case 1 -> hasCutEdge ? 2 : 1;
                        default -> 0;
                    };
            assertEquals(expectedCount, tick.executedShardCount(), tick::toString);
            assertEquals(Math.min(12, (tick.tick() + 9L) / 10), tick.counters().get("R"), tick::toString);
        }
    }

    private static long computeVertexId(long index) {
        return index * index * 1_000_000_007L * 1009 + index;
    }
}
