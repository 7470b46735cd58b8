package io.tickgraph.simulation.trace;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.placement.MigrationPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceTest {
    private static final String LOG = """
            INFO Coordinator - Coordinating runId=1
            @trace 1 0 epoch
            @trace 1 1000 worker a 2 true RESPONSIVE []
            @trace 1 1000 worker b 2 true RESPONSIVE []
            @trace 1 1000 shard 0 900 100 PRIMARY:-1:a STORAGE:-1:b
            @trace 1 1000 shard 1 900 100 STORAGE:-1:a PRIMARY:-1:b
            @trace 1 5000 report 0 a 4000 0 2000 100 0:500:1500:10
            @trace 1 9000 report 0 b 8000 0 6000 100 1:1500:4500:10
            @trace 1 9000 tick 0 8000 false
            @trace 1 20000 commit 0
            @trace 1 320000 commit 1
            @trace 1 150000 worker b 2 false FAILED []
            @trace 1 150000 shard 1 900 100 PRIMARY:-1:a FORMER_PRIMARY:-1:b
            @trace 1 259000 report 1 a 250000 0 2000 100 0:500:1500:10 1:500:1500:10
            @trace 1 259000 tick 1 250000 true
            """;

    @Test
    void summarisesTraceAndExtractsItsLoad(@TempDir Path directory) throws IOException {
        Trace trace = Trace.readLogs(List.of(Files.writeString(directory.resolve("log"), LOG)));

        List<String> rows = TraceSummary.formatSummary(trace)
                .lines()
                .map(row -> row.replaceAll(" +", " "))
                .toList();
        assertTrue(rows.contains("tick at a fault 1 250.00 250.00 250.00 250.00 0.3"), rows::toString);
        assertTrue(rows.contains("longest commit gap at a fault 1 300.00 300.00 300.00 300.00 0.3"), rows::toString);
        List<LoadHistory.Tick> ticks = LoadHistory.extractFrom(trace).ticks();
        assertArrayEquals(new double[] {0.5, 1.5}, ticks.getFirst().slownesses(), 0.01);
        assertArrayEquals(new double[] {4e6, 4e6}, ticks.getFirst().shardNanos(), 1e4);
        assertEquals("{1}", ticks.getLast().absentWorkers().toString());
    }

    @Test
    void balancesMainJobWithFewMigrationsBeyondThoseToReturnedWorkers() {
        LoadHistory history = new SyntheticLoad(340, 0.4, 300).generateHistory(1, 4500);
        // Otherwise the first placement avoids the late workers, which leaves less to the balancer.
        Arrays.fill(history.ticks().getFirst().latenessNanos(), 0);

        PlacementReplay.Result balanced = PlacementReplay.replayHistory(history, Optional.of(MigrationPolicy.DEFAULT));
        PlacementReplay.Result unbalanced = PlacementReplay.replayHistory(history, Optional.empty());

        assertTrue(balanced.tickMillis() < 0.92 * unbalanced.tickMillis(), balanced + " " + unbalanced);
        assertTrue(balanced.migrationCount() < 2 * balanced.takeoverCount(), balanced::toString);
    }

    @Test
    void concentratesLightTicksOnceAndSettles() {
        PlacementReplay.Result result = replayLoad(new SyntheticLoad(40, 0.1, 0));

        assertTrue(result.barrierSizes().getAverage() < 20, result::toString);
        assertTrue(result.migrationCount() < 400 && result.handoverCount() < 15, result::toString);
    }

    @Test
    void keepsLightTicksSpreadWhileWorkersPauseOften() {
        PlacementReplay.Result result = replayLoad(new SyntheticLoad(100, 0.4, 300));

        assertTrue(result.barrierSizes().getMin() > 16, result::toString);
    }

    @Test
    void emptiesLateWorkersOfHeavyTicks() {
        PlacementReplay.Result result = replayLoad(new SyntheticLoad(500, 0.6, 0));

        assertTrue(result.barrierSizes().getMin() > 16, result::toString);
        assertTrue(result.barrierSizes().getAverage() < 30, result::toString);
    }

    private static PlacementReplay.Result replayLoad(SyntheticLoad load) {
        return PlacementReplay.replayHistory(load.generateHistory(1, 6000), Optional.of(MigrationPolicy.DEFAULT));
    }
}
