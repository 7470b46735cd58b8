package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs capacities, regional thresholds and dates on a cluster. */
class CovidExampleTest extends SystemTestBase {
    @Test
    void matchesReferenceAfterFaultsAndInFork() throws Exception {
        cluster.createCluster(4, 4);
        Workload workload = loadExample("covid", generateGraph(6000, 6, "--profile", "regional", "--weighted"))
                .withOverrides(
                        UNREACHABLE_TICK_COUNT,
                        "model.seeds.1.end=1000000",
                        "model.interventions.0.tests_per_day=40",
                        "model.interventions.2.cases_per_day=2",
                        "model.interventions.4.doses_per_day=9",
                        "model.interventions.4.repeat=true");
        TestRun run = submitRun(workload);
        run.waitForTick(70);
        cluster.killProcesses(List.of(run.getStatus().coordinator()));
        run.waitForProgress();
        cluster.killProcesses(List.of(run.waitForFirstPrimary()));
        run.waitForTick(320);
        Path results = assertRunContinues(run);
        assertEquals(List.of(), run.getEvents("divergence"));
        assertEquals(List.of(), run.getEvents("error"));
        assertWeeklySums(results);
        assertEquals(
                "tick,intervention,region,active,date",
                Files.readAllLines(results.resolve("activations.csv")).getFirst());

        String testing = "model.interventions.5={type='testing', tests_per_day=500, weights={I=1}}";
        String forkId = cluster.runCommand(
                "fork", run.id(), "--tick", "2020-03-31", "--set", "ticks=2020-04-30", "--set", testing);
        assertRunCompletes(
                observeRun(forkId, workload.withOverrides("ticks=60", testing, "model.interventions.5.start=31")));
    }

    private static void assertWeeklySums(Path results) throws IOException {
        List<List<String>> ticks = readRows(results.resolve("ticks.csv"));
        List<List<String>> weeks = readRows(results.resolve("weekly_counts_by_region_age.csv"));
        assertEquals("tick,region,age,new_H,new_D,doses,detected,tick_count,date", String.join(",", weeks.getFirst()));
        int column = ticks.getFirst().indexOf("detected");
        int lastTick = ticks.size() - 2;
        assertEquals(
                ticks.stream()
                        .skip(1)
                        .filter(row -> !row.get(column).equals("0"))
                        .collect(Collectors.groupingBy(
                                row -> LocalDate.of(2020, 3, 1)
                                        .plusDays(Math.min(lastTick, Integer.parseInt(row.getFirst()) / 7 * 7 + 6))
                                        .toString(),
                                Collectors.summingLong(row -> Long.parseLong(row.get(column))))),
                weeks.stream()
                        .skip(1)
                        .filter(row -> !row.get(6).equals("0"))
                        .collect(Collectors.groupingBy(
                                List::getLast, Collectors.summingLong(row -> Long.parseLong(row.get(6))))));
    }

    private static List<List<String>> readRows(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
    }
}
