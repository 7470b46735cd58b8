package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats the differential tests with the vector loops, which a JVM otherwise enables only after much work. */
final class VectorApiTest {
    @TempDir
    Path directory;

    @BeforeAll
    static void enableVectorApi() {
        assumeTrue(SimdWarmUp.loadLoops(), "The processor has no wide vectors");
        assertTrue(SimdWarmUp.compileLoops(Duration.ofMinutes(20)), "A vector loop still allocates");
        VectorApi.setEnabled(true);
    }

    @AfterAll
    static void disableVectorApi() {
        VectorApi.setEnabled(false);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void matchesReferenceWithRandomModel(int seed) throws IOException, ReflectiveOperationException {
        ReferenceEquivalenceTest.compareRandomModel(directory, seed, getClass().getClassLoader());
    }

    @ParameterizedTest(name = "graph seed={0}")
    @ValueSource(ints = {5, 6})
    void everyFlipInPackedShardIsDetectedOrHarmless(int graphSeed) throws IOException {
        var test = new CorruptionTest();
        test.directory = directory;
        test.assertFlipsDetectedOrHarmless(
                graphSeed, 300, graph -> graph.loadModel(1, KernelEquivalenceTest.SEIRS), 800);
    }

    @Test
    void packsBusyShard() throws IOException {
        var messages = new ArrayList<String>();
        try (TestGraph graph = TestGraph.createUniform(directory, 200, 10)) {
            for (long part = 0; part < 60; part++) {
                try (LocalRun run = graph.startRun(graph.loadModel(1, KernelEquivalenceTest.SEIRS))) {
                    for (int tick = 0; tick < 8; tick++) {
                        run.executeNextTick();
                    }
                    // Only a word has this bit, and the state of a shard without words ignores it.
                    run.getExecutor(0).flipStateBit((part << Integer.SIZE) + 3 * Integer.SIZE);
                    run.verifyState();
                } catch (CorruptStateException exception) {
                    messages.add(exception.toString());
                }
            }
        }
        assertTrue(messages.stream().anyMatch(message -> message.contains("packed stays")), messages.toString());
    }

    /** The episodes exceed a word after about 6,000 ticks, and the exit ticks after about 16,500. */
    @ParameterizedTest(name = "immune for {0} ticks")
    @CsvSource({"1, 14000", "30, 18000"})
    void matchesReferenceBeyondLimitsOfPackedWords(int immuneTicks, int tickCount) throws IOException {
        String table = """
                name = 'epidemic'
                transmission_method = 'event'
                weight_attribute = false
                states = ['S', 'I', 'R', 'C', 'V']
                transmissions = [{ from = 'S', to = 'I', contact = ['I', 'C'], probability = 0.2 }]
                transitions = [
                  { from = 'I', to = 'R', dwell = { distribution = 'fixed', ticks = 1 } },
                  { from = 'R', to = 'S', dwell = { distribution = 'fixed', ticks = %d } },
                  { from = 'V', to = 'S', dwell = { distribution = 'fixed', ticks = 49000 } },
                ]
                seeds = [{ state = 'C', fraction = 0.5 }, { state = 'V', fraction = 0.1 }]
                """.formatted(immuneTicks);
        try (TestGraph graph = TestGraph.createUniform(directory, 20, 24)) {
            ModelDefinition model = graph.loadModel(1, table);
            try (LocalRun run = graph.startRun(model);
                    var reference = new ReferenceEngine(graph.graph(), model, 1)) {
                for (int tick = 0; tick < tickCount; tick++) {
                    assertEquals(
                            reference.executeTick().digest(),
                            run.executeNextTick().digest());
                }
                run.verifyState();
            }
        }
    }

    @Nested
    final class Kernel extends KernelEquivalenceTest {}

    @Nested
    final class Detailed extends DetailedAttemptsTest {}
}
