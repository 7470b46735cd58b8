package io.tickgraph.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunEstimateTest {
    private static final String DENSE = "name = 'signal-audit'\n";
    private static final String OUTBREAK = """
            name = "epidemic"
            states = ["S", "I", "R"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.03 }]
            seeds = [{ tick = 0, state = "I", count = 50 }]
            [[model.transitions]]
            from = "I"
            to = "R"
            dwell = { distribution = "geometric", mean = 6 }
            """;
    private static final String ENDEMIC = OUTBREAK + """
            [[model.transitions]]
            from = "R"
            to = "S"
            dwell = { distribution = "geometric", mean = 60 }
            """;

    @TempDir
    static Path directory;

    private static GraphManifest manifest;

    @BeforeAll
    static void generateGraph() throws IOException {
        manifest = new GraphGenerator(new GeneratorSpec(
                        GeneratorSpec.VERSION, Profile.UNIFORM, 20_000, 24, 0.1, 10, 1, false, 0, false, 1))
                .writeGraph(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                DENSE,
                DENSE + "period = 10",
                DENSE + "stride = 100\nrelay_permille = 30",
                OUTBREAK,
                ENDEMIC,
                "transmission_method = 'per_tick'\n" + OUTBREAK,
                "transmission_method = 'per_tick'\n" + ENDEMIC,
                "outputs.transitions = true\n" + ENDEMIC,
                "name = 'wcc'",
                "name = 'pagerank'\niterations = 20"
            })
    void estimatesLoggedBytesWithinFactorOfTwo(String model) throws IOException {
        RunSpec spec = createSpec(model, 500);
        ShardProgram program = new ShardedEngine().loadProgram(spec.scenarioJson(), manifest.toJson(), new byte[0]);
        long emptyRecordBytes = RunSpecs.computeEmptyRecordBytes(program.getGlobalPlan());
        long actualBytes = 0;
        try (Arena arena = Arena.ofShared();
                var run = new LocalRun(program, LocalRun.mapShardFiles(directory, manifest, arena), 1)) {
            for (int tick = 0; tick <= spec.finalTick(); tick++) {
                TickTotals totals = run.executeNextTick();
                actualBytes += totals.batchBytes() + totals.executedShardCount() * emptyRecordBytes;
            }
        }

        long estimatedBytes = spec.tickLogBytes() * (1 + spec.finalTick());

        assertTrue(
                estimatedBytes <= 2 * actualBytes && actualBytes <= 2 * estimatedBytes,
                "estimatedBytes=" + estimatedBytes + " actualBytes=" + actualBytes);
    }

    @Test
    void countsWholeLogOfShortRunAndTruncatedLogOfLongRun() {
        assertEquals(5 * createSpec(DENSE, 10).tickLogBytes(), estimateDenseDiskBytes(10) - estimateDenseDiskBytes(5));
        assertEquals(estimateDenseDiskBytes(100_000), estimateDenseDiskBytes(5_000_000));
    }

    private static long estimateDenseDiskBytes(int finalTick) {
        return RunEstimate.create(RunSpecs.createGraphRecord(manifest), createSpec(DENSE, finalTick), 3)
                .diskBytesPerCopy();
    }

    private static RunSpec createSpec(String model, int finalTick) {
        Scenario scenario = Scenario.parseToml("ticks = " + finalTick + "\n[model]\n" + model);
        return RunSpecs.createSpec(new ShardedEngine(), RunSpecs.createGraphRecord(manifest), scenario, new byte[0]);
    }
}
