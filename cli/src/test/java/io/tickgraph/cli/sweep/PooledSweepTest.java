package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.scenario.SweepFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the pooled summaries and {@code hub.csv} with the rows of the single runs. */
@Timeout(300)
class PooledSweepTest {
    private static final String HUB =
            "origin_date = 2024-01-20, horizons = [0, 2], targets = [{ name = 'inc', counter = 'new_I' }]";
    private static final String SCENARIOS = """
            [fork]
            tick = 10
            [[scenarios]]
            name = "A"
            [[scenarios]]
            name = "B"
            set."model.interventions" = [{ type = "closure", factor = 0.5 }]
            """;

    @TempDir
    static Path directory;

    @BeforeAll
    static void runSweep() throws Exception {
        var runner = new CommandRunner(directory);
        runner.assertSuccess("graph generate --people 3000 --profile regional --shards 3 --output graph");
        Files.writeString(directory.resolve("sir.toml"), """
                seed = 7
                ticks = 27
                [model]
                name = "epidemic"
                start_date = 2024-01-07
                states = ["S", "I", "R"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.02 }]
                transitions = [{ from = "I", to = "R", dwell = { distribution = "geometric", mean = 4 } }]
                seeds = [{ state = "I", count = 10 }]
                outputs.counts = [{ name = "weekly", by = [{ attribute = "age", breaks = [18] }, "region"], counters = ["new_I", "I"], period = "week" }]
                """);
        Files.writeString(
                directory.resolve("posterior.csv"),
                "seed,model.transmissions.0.probability\n100,0.01\n200,0.015\n300,0.02\n");
        Files.writeString(directory.resolve("unseeded.csv"), "model.seeds.0.count\n5\n6\n");
        Files.writeString(directory.resolve("dates.csv"), "seed,model.start_date\n1,2024-01-07\n2,2024-01-08\n");
        writeSweep("samples = 'posterior.csv'\nreplicates = 2\nreport_by = 'region'\nhub = { " + HUB
                + ", by = 'region', total_location = 'US', constants.age_group = '0-130' }\n" + SCENARIOS);
        runner.assertSuccess("sweep sweep.toml --graph graph --output study");
        writeSweep("samples = 'posterior.csv'\nreplicates = 2\nhub = { "
                + HUB.replace("'new_I'", "'new_I', likelihood = 'poisson', scale = 0.5")
                + ", columns = ['reference_date', 'horizon'], output_types = ['sample'] }");
        runner.assertSuccess("sweep sweep.toml --graph graph --output reported");
    }

    @Test
    void poolsSamplesAndCountsEachOnceInTheConfidenceInterval() throws IOException {
        assertEquals(
                List.of("100", "101", "200", "201", "300", "301"),
                readRows("study/runs.csv", Map.of("scenario", "B")).stream()
                        .map(row -> row.get("seed"))
                        .toList());
        double[] baseline = sumByRun(Map.of("scenario", "A"));
        double[] closed = sumByRun(Map.of("scenario", "B"));
        double[] differences = IntStream.range(0, 6)
                .mapToDouble(run -> closed[run] - baseline[run])
                .toArray();
        var filter = Map.of("scenario", "B", "counter", "new_I", "outcome", "total");

        assertEquals(1, readRows("study/summary.csv", filter).size());
        assertFalse(readRows("study/summary.csv", filter).getFirst().containsKey("sample"));
        assertEquals(Statistics.computeQuantiles(closed)[0], readValue("study/summary.csv", filter, "q05"), 1e-4);
        assertEquals(
                Statistics.computeQuantiles(differences)[4],
                readValue("study/summary.csv", filter, "difference_q95"),
                1e-4);
        double[] sampleMeans = IntStream.range(0, 3)
                .mapToDouble(sample -> (differences[2 * sample] + differences[2 * sample + 1]) / 2)
                .toArray();
        assertEquals(
                Statistics.estimateMean(sampleMeans).low(),
                readValue("study/summary.csv", filter, "difference_low"),
                1e-4);
    }

    @Test
    void summarizesEachRegionOverTheOtherColumns() throws IOException {
        var filter = Map.of("scenario", "B", "region", "1", "counter", "new_I", "outcome", "total");
        double[] totals = sumByRun(Map.of("scenario", "B", "region", "1"));

        assertTrue(Arrays.stream(totals).sum() > 0);
        assertEquals(Arrays.stream(totals).sum() / 6, readValue("study/summary-by-group.csv", filter, "mean"), 1e-4);
        String report = Files.readString(directory.resolve("study/report.html"));
        assertTrue(report.contains("new_I, region = 1") && report.contains("3 pooled samples"));
        assertFalse(report.contains("NaN"));
    }

    @Test
    void writesHubverseQuantilesAndSamples() throws IOException {
        assertEquals(
                "origin_date,scenario_id,target,horizon,target_end_date,location,age_group,output_type,output_type_id,value",
                Files.readAllLines(directory.resolve("study/hub.csv")).getFirst());
        for (String location : List.of("1", "US")) {
            double[] expected = sumByRun(
                    location.equals("US")
                            ? Map.of("scenario", "B", "date", "2024-01-27")
                            : Map.of("scenario", "B", "date", "2024-01-27", "region", location));
            var rows = readRows("study/hub.csv", Map.of("scenario_id", "B", "horizon", "1", "location", location));

            assertEquals(23 + 6, rows.size());
            assertEquals("2024-01-27", rows.getFirst().get("target_end_date"));
            assertEquals("0.5", rows.get(11).get("output_type_id"));
            assertEquals(
                    Statistics.computeQuantiles(expected)[2],
                    Double.parseDouble(rows.get(11).get("value")));
            for (int run = 0; run < 6; run++) {
                assertEquals(Integer.toString(run + 1), rows.get(23 + run).get("output_type_id"));
                assertEquals(
                        expected[run], Double.parseDouble(rows.get(23 + run).get("value")));
            }
        }
    }

    @Test
    void addsTheErrorOfReportingToHubValues() throws IOException {
        double expectedSum = 0.5
                * Arrays.stream(sumByRun(Map.of("scenario", "A", "date", "2024-01-27")))
                        .sum();
        var rows = readRows("reported/hub.csv", Map.of("horizon", "1"));
        double sum =
                rows.stream().mapToLong(row -> Long.parseLong(row.get("value"))).sum();

        assertEquals(6, rows.size());
        assertEquals(expectedSum, sum, 4 * Math.sqrt(expectedSum));
    }

    @Test
    void givesPooledSamplesWithoutSeedsTheirOwn() throws IOException {
        assertEquals(List.of(7L, 7L), listSeeds("samples = 'unseeded.csv'\nreplicates = 3"));
        assertEquals(List.of(7L, 10L), listSeeds("samples = 'unseeded.csv'\nreplicates = 3\npool_samples = true"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            samples = 'dates.csv'                                     | cannot be pooled
            report_by = 'household'                                   | expected a counter table by household
            hub = { HUB, by = 'household' }                           | no counter table with 'new_I' by household
            hub = { HUB, first_end_date = 2024-01-21 }                | horizon 2 ends on 2024-02-04 and is not within
            hub = { HUB, by = 'region', first_end_date = 2024-01-19 } | Change its week_start
            hub = { HUB, by = 'region', columns = ['horizon'] }       | expected the column 'location'
            hub = { HUB, horizon = 1 }                                | unknown key 'hub.horizon'
            hub = { HUB };grid.'model.seeds.0.count' = [1, 2]         | no column for a grid value
            """)
    void refusesOutputsThatTheRunsCannotGive(String settings, String expectedText) throws IOException {
        Path file = writeSweep(settings.replace("HUB", HUB).replace(';', '\n'));
        var graph = GraphDirectory.readManifest(directory.resolve("graph"));

        String message = assertThrows(
                        InvalidInputException.class, () -> SweepModels.validateSweep(SweepFile.readSweep(file), graph))
                .toString();
        assertTrue(message.contains(expectedText), message);
    }

    private static List<Long> listSeeds(String settings) throws IOException {
        return SweepFile.readSweep(writeSweep(settings)).groups().stream()
                .map(group -> group.parent().getSeed())
                .toList();
    }

    private static Path writeSweep(String settings) throws IOException {
        return Files.writeString(directory.resolve("sweep.toml"), "scenario = 'sir.toml'\n" + settings);
    }

    /** Returns the new infections in the matching rows of each run, ascending by seed. */
    private static double[] sumByRun(Map<String, String> filter) throws IOException {
        return readRows("study/sweep-weekly.csv", filter).stream()
                .collect(Collectors.groupingBy(
                        row -> row.get("seed"), Collectors.summingDouble(row -> Double.parseDouble(row.get("new_I")))))
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByKey())
                .mapToDouble(Map.Entry::getValue)
                .toArray();
    }

    private static double readValue(String file, Map<String, String> filter, String column) throws IOException {
        return Double.parseDouble(readRows(file, filter).getFirst().get(column));
    }

    private static List<Map<String, String>> readRows(String file, Map<String, String> filter) throws IOException {
        return ResultTables.readRows(directory.resolve(file)).stream()
                .filter(row -> row.entrySet().containsAll(filter.entrySet()))
                .toList();
    }
}
