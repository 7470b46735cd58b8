package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.importer.ImportFormat;
import io.tickgraph.graph.importer.ImportOptions;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the SocioPatterns primary school at its recorded times with a loop over its rows; see docs/validation.md. */
@EnabledIfSystemProperty(named = "validation.data", matches = ".+")
class SchoolContactsTest extends ModelTestBase {
    private static final String FILE = "sociopatterns/primaryschool.csv.gz";
    private static final int TICK_SECONDS = 600;
    private static final int ROW_SECONDS = 20;
    private static final int TICK_COUNT = 248;
    private static final int LATENT_TICKS = 6;
    private static final long SEED_ID = 1558;
    private static final int RUN_COUNT = 400;

    @ParameterizedTest
    @ValueSource(doubles = {0.03, 0.1})
    void matchesLoopOverRows(double probability) throws IOException {
        var options = new ImportOptions(List.of(Path.of(System.getProperty("validation.data"), FILE)), getGraphPath(0));
        options.format = ImportFormat.SOCIOPATTERNS;
        options.edgeAttributeColumns = List.of("time");
        Graph graph = importGraph(options);
        Scenario scenario = ModelRun.createScenario(TICK_COUNT, """
                name = "epidemic"
                transmission_method = "event"
                ticks_per_day = 144
                states = ["S", "E", "I"]
                transmissions = [{ from = "S", to = "E", contact = "I", probability = %s }]
                transitions = [{ from = "E", to = "I", dwell = { distribution = "fixed", ticks = %d } }]
                seeds = [{ state = "I", ids = [%d] }]
                edge_times = { end = "time", duration = 20, unit = "second" }
                """.formatted(probability, LATENT_TICKS, SEED_ID));
        List<long[]> rows = PublishedResultsTest.readRows(FILE).stream()
                .map(row -> Arrays.stream(row, 0, 3).mapToLong(Long::parseLong).toArray())
                .toList();

        Estimate actual = Estimate.ofValues(IntStream.range(0, RUN_COUNT)
                .parallel()
                .mapToDouble(seed -> Arrays.stream(
                                ModelRun.runScenario(graph, scenario.withOverrides(List.of("seed=" + seed)))
                                        .getSeries("new_E"))
                        .sum())
                .toArray());
        Estimate expected = Estimate.ofValues(IntStream.range(0, 10 * RUN_COUNT)
                .mapToDouble(seed -> countInfections(rows, probability, new SplittableRandom(seed)))
                .toArray());

        System.out.println("probability=" + probability + ": tickgraph " + actual + ", loop " + expected);
        assertEquals(expected.mean, actual.mean, 3 * Math.hypot(expected.standardError, actual.standardError));
    }

    private record Estimate(double mean, double standardError) {
        static Estimate ofValues(double[] values) {
            double mean = Arrays.stream(values).average().orElseThrow();
            double squareSum = Arrays.stream(values)
                    .map(value -> (value - mean) * (value - mean))
                    .sum();
            return new Estimate(mean, Math.sqrt(squareSum) / values.length);
        }
    }

    /** {@code rows} ascend by time, and each lasts until its time. */
    private static int countInfections(List<long[]> rows, double tickProbability, SplittableRandom random) {
        double rowProbability = 1 - Math.pow(1 - tickProbability, (double) ROW_SECONDS / TICK_SECONDS);
        var firstContagiousTicks = new HashMap<>(Map.of(SEED_ID, 0L));
        for (long[] row : rows) {
            long tick = (row[0] - ROW_SECONDS) / TICK_SECONDS;
            for (int side = 1; side <= 2; side++) {
                if (random.nextDouble() < rowProbability
                        && firstContagiousTicks.getOrDefault(row[side], Long.MAX_VALUE) <= tick) {
                    firstContagiousTicks.putIfAbsent(row[3 - side], tick + 1 + LATENT_TICKS);
                }
            }
        }
        return firstContagiousTicks.size() - 1;
    }
}
