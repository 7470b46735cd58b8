package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which {@code transmission_method} a scenario has that names none. */
class DefaultMethodTest extends ModelTestBase {
    private static final Scenario DEFAULT = ModelRun.createScenario(20, InterventionTest.SEIRS);
    private static final Scenario PER_TICK = DEFAULT.withOverrides(List.of("model.transmission_method=per_tick"));

    @Test
    void namesEventMethodInNewRun() {
        Scenario explicit = DEFAULT.withOverrides(List.of("model.transmission_method=event"));

        assertEquals(explicit.toJson(), DEFAULT.toJson());
        assertEquals(explicit.computeModelHash(), DEFAULT.computeModelHash());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void keepsPerTickMethodOfStoredRun(int version) throws IOException {
        Graph graph = createGraph(500, generateRandomEdges(500, 2500));
        Scenario stored = ModelRun.convertToVersion(DEFAULT, version);
        List<Long> expected = ModelRun.runScenario(graph, PER_TICK).listDigests();

        assertNotEquals(expected, ModelRun.runScenario(graph, DEFAULT).listDigests());
        assertEquals(expected, ModelRun.runScenario(graph, stored).listDigests());
        assertFalse(stored.toJson().contains("transmission_method"), stored.toJson());
        assertEquals(PER_TICK.toJson(), stored.asNewRun().toJson());
        assertEquals(DEFAULT.formatInputs(), stored.formatInputs());
    }

    @Test
    void inheritsMethodInForks() throws IOException {
        Graph graph = createGraph(500, generateRandomEdges(500, 2500));
        List<Long> expected = ModelRun.runScenario(graph, PER_TICK).listDigests();
        for (Scenario parent : List.of(PER_TICK, ModelRun.convertToVersion(DEFAULT, 4))) {
            Scenario fork = DEFAULT.asForkOf(parent, 5);
            for (Scenario descendant : List.of(fork, DEFAULT.asForkOf(Scenario.parseJson(fork.toJson()), 9))) {
                assertEquals(PER_TICK.toJson(), descendant.asNewRun().toJson());
                assertTrue(descendant.toJson().contains("\"transmission_method\":\"per_tick\""), descendant.toJson());
            }
            List<Scenario> lineage = List.of(parent.withOverrides(List.of("ticks=5")), DEFAULT);
            assertEquals(
                    expected, OutputRecorder.runReference(graph, OutputRecorder.loadLineage(graph, lineage)).digests);
        }
    }
}
