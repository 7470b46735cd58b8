package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the models with results on third-party data. docs/validation.md describes the data directory. */
@EnabledIfSystemProperty(named = "validation.data", matches = ".+")
class PublishedResultsTest extends ModelTestBase {
    @Test
    void matchesFacebookDistances() throws IOException {
        ModelRun run = ModelRun.runModel(readGraph("snap/facebook_combined.txt", false), 7, """
                name = "epidemic"
                states = ["S", "I"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 1 }]
                seeds = [{ state = "I", ids = [0] }]
                """);
        assertArrayEquals(new long[] {1, 347, 1171, 1742, 519, 117, 142, 0}, run.getSeries("new_I"));
    }

    @ParameterizedTest
    @CsvSource({"directed, 1", "undirected, 2"})
    void matchesGraphalyticsOutputs(String kind, int source) throws IOException {
        String prefix = "graphalytics/example/example-" + kind;
        Graph graph = readGraph(prefix + ".e", kind.equals("directed"));
        assertIntegers(prefix + "-BFS", ModelRun.runModel(graph, 10, "name = 'bfs'", "source=" + source));
        assertIntegers(prefix + "-WCC", ModelRun.runModel(readGraph(prefix + ".e", false), 10, "name = 'wcc'"));
        assertReals(prefix + "-SSSP", ModelRun.runModel(graph, 10, "name = 'sssp'", "source=" + source));
        assertReals(prefix + "-PR", ModelRun.runModel(graph, 2, "name = 'pagerank'"));
    }

    /** The expected medians are those of epiworldR, which seeds E, and Agents.jl, which seeds I; both uncalibrated. */
    @ParameterizedTest
    @CsvSource({"E, 0.382", "I, 0.414"})
    void matchesCrossEngineAttackRate(String seededState, double expectedMedian) throws IOException {
        Graph graph = readGraph("epiworld-benchmark/watts-strogatz-n10000.tsv.gz", false);
        Scenario scenario = Scenario.readFile(
                ExamplesTest.EXAMPLES.resolve("cross-engine.toml"),
                List.of("model.seeds.0.state='" + seededState + "'"));
        double[] attackRates = IntStream.rangeClosed(1, 1001)
                .mapToDouble(seed -> 1
                        - (double) ModelRun.runScenario(graph, scenario.withOverrides(List.of("seed=" + seed)))
                                        .getFinalCount("S")
                                / 10_000)
                .sorted()
                .toArray();
        double mean = Arrays.stream(attackRates).average().orElseThrow();
        double deviation = Math.sqrt(Arrays.stream(attackRates)
                .map(rate -> (rate - mean) * (rate - mean))
                .average()
                .orElseThrow());
        System.out.printf(
                "seeded %s: median %.4f, standard deviation %.4f%n", seededState, attackRates[500], deviation);
        // A published median of 100 replicates has a standard error of 1.25 * 0.035 / 10.
        assertEquals(expectedMedian, attackRates[500], 3 * 0.0044);
    }

    private static void assertIntegers(String file, ModelRun run) throws IOException {
        for (String[] row : readRows(file)) {
            assertEquals(Long.parseLong(row[1]), run.getFinalBits(Long.parseLong(row[0])), file + ", id=" + row[0]);
        }
    }

    private static void assertReals(String file, ModelRun run) throws IOException {
        for (String[] row : readRows(file)) {
            assertEquals(
                    Double.parseDouble(row[1]),
                    run.getFinalDouble(Long.parseLong(row[0])),
                    1e-12,
                    file + ", id=" + row[0]);
        }
    }

    private Graph readGraph(String file, boolean directed) throws IOException {
        List<TestEdge> edges = readRows(file).stream()
                .map(row -> new TestEdge(
                        Long.parseLong(row[0]),
                        Long.parseLong(row[1]),
                        HOME,
                        row.length > 2 ? Double.parseDouble(row[2]) : 1))
                .toList();
        return createGraph(
                edges.stream()
                        .flatMapToLong(edge -> LongStream.of(edge.source(), edge.target()))
                        .distinct()
                        .toArray(),
                edges,
                directed);
    }

    static List<String[]> readRows(String file) throws IOException {
        try (InputStream stored = Files.newInputStream(Path.of(System.getProperty("validation.data"), file));
                InputStream input = file.endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
            List<String[]> rows = new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.matches("\\d.*"))
                    .map(line -> line.split("\\s+", -1))
                    .toList();
            assertFalse(rows.isEmpty(), file + " has no rows");
            return rows;
        }
    }
}
