package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs births, ageing and deaths on a cluster. */
class MeaslesExampleTest extends SystemTestBase {
    @Test
    void matchesReferenceAfterFaultsAndInFork() throws Exception {
        cluster.createCluster(4, 4);
        // At this mortality, almost every tick has deaths and births, so each recovery replays some.
        Workload workload = loadExample("measles", generateGraph(6000, 6, "--profile", "regional"))
                .withOverrides(
                        UNREACHABLE_TICK_COUNT,
                        "model.demography.mortality.values=[0.3, 0.1, 0.2, 0.2, 0.3, 0.3, 0.4, 0.5, 0.6]",
                        "model.interventions.0.start=1950-02-01",
                        "model.interventions.0.doses_per_day=1",
                        "model.outputs.transitions=true");
        TestRun run = submitRun(workload);
        run.waitForTick(70);
        cluster.killProcesses(List.of(run.getStatus().coordinator()));
        run.waitForProgress();
        int faultTick = run.getCommittedTick();
        cluster.killProcesses(List.of(run.waitForFirstPrimary()));
        run.waitForTick(faultTick + 400); // Those born before the fault have a birthday after it.
        Path results = assertRunContinues(run);

        assertEquals(List.of(), run.getEvents("divergence"));
        assertEquals(List.of(), run.getEvents("error"));
        for (String counterName : List.of("new_D", "new_M", "new_V")) {
            assertTrue(sumCounter(results, counterName, faultTick) > 0, counterName + " is 0 after the faults");
        }
        assertExportMatches(run, faultTick + 400);
        String forkId = cluster.runCommand("fork", run.id(), "--tick", 50, "--set", "ticks=420");
        assertRunCompletes(observeRun(forkId, workload.withOverrides("ticks=420")));
    }

    private static long sumCounter(Path results, String counterName, int firstTick) throws IOException {
        List<String> lines = Files.readAllLines(results.resolve("ticks.csv"));
        int column = List.of(lines.getFirst().split(",", -1)).indexOf(counterName);
        return lines.stream()
                .skip(1L + firstTick)
                .mapToLong(line -> Long.parseLong(line.split(",", -1)[column]))
                .sum();
    }
}
