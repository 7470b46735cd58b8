package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forks runs on the sharded engine and compares them with uninterrupted runs on the reference engine. */
class ModelForkTest extends ModelTestBase {
    private static final int FORK_TICK = 14;
    private static final int LAST_TICK = 40;
    private static final String AUDIT = "name = 'signal-audit'\nstride = 50\nrelay_permille = 60";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | ``
            `` | outputs.transitions=true
            `` | seeds.1={tick=15, state='I', count=100}
            `` | interventions.0={type='closure', start=15, layers='school'}
            `` | interventions.0={type='closure', start=15, threshold={counters='I', on=300, off=200}}
            `` | interventions.0={type='isolation', start=15, states='I', duration=3}
            `` | interventions.0={type='tracing', start=15, states='I', duration=3}
            `` | interventions.0={type='vaccination', start=15, end=16, efficacy=0.5, count=900}
            outputs.transitions=true | outputs.transitions=false
            interventions.0={type='closure', where={sex='f'}, factor=0.5} | interventions.1={type='closure', start=15, where={age={max=30}}}
            interventions.0={type='tracing', states='I', duration=3, contact_probability=0.2} | ``
            interventions.0={type='isolation', states='I', duration=3, probability=0.4} | interventions.0.end=14
            """)
    void equalsEpidemicWithSameChangeFromTickZero(String parentOverride, String forkOverride) throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        assertEquals(
                ModelRun.runModel(graph, LAST_TICK, InterventionTest.SEIRS, parentOverride, forkOverride)
                        .listDigests(),
                computeForkDigests(graph, InterventionTest.SEIRS, parentOverride, forkOverride));
    }

    @Test
    void schedulesTransitionThatForkAddsToTerminalState() throws IOException {
        Graph graph = createGraph(100, List.of());
        String model = "name = 'epidemic'\nstates = ['R', 'S']";
        String waning = "transitions=[{from='R', to='S', dwell={distribution='fixed', ticks=5}}]";
        List<Long> expected = ModelRun.runModel(graph, LAST_TICK, model, waning, "transitions.0.dwell.ticks=20")
                .listDigests();
        assertEquals(
                expected.subList(FORK_TICK + 1, LAST_TICK),
                computeForkDigests(graph, model, "", waning).subList(FORK_TICK + 1, LAST_TICK));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "5, 5", "4, 4", "100, 15", "15, 17"})
    void equalsSignalAuditWithSameEmissionTicks(int parentPeriod, int forkPeriod) throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        assertEquals(
                ModelRun.runModel(graph, LAST_TICK, AUDIT, "period=" + forkPeriod)
                        .listDigests(),
                computeForkDigests(graph, AUDIT, "period=" + parentPeriod, "period=" + forkPeriod));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            states.5='D'                    | found Field[index=0, name=state, type=UINT8, labels=[S, E, I, R, V, D]]
            outputs.counts.0.counters='E'   | must keep the columns of the output table 'counts_by_sex'
            outputs.counts.1={by='age'}     | cannot add the gauge S by [age]
            """)
    void refusesIncompatibleDeclarations(String forkOverride, String expectedMessage) throws IOException {
        Graph graph = createGraph(100, List.of());
        String parentOverride = "outputs.counts=[{by='sex', counters='I'}]";

        var error = assertThrows(
                InvalidInputException.class,
                () -> computeForkDigests(graph, InterventionTest.SEIRS, parentOverride, forkOverride));
        assertTrue(error.toString().contains(expectedMessage), error.toString());
    }

    private List<Long> computeForkDigests(Graph graph, String model, String parentOverride, String forkOverride)
            throws IOException {
        Scenario parent = ModelRun.createScenario(LAST_TICK, model, parentOverride);
        Scenario fork = ModelRun.createScenario(LAST_TICK, model, parentOverride, forkOverride);
        ModelLoader.loadModel(fork, graph.getManifest(), new byte[0])
                .checkForkOf(ModelLoader.loadModel(parent, graph.getManifest(), new byte[0]));
        var digests = new ArrayList<Long>();
        try (Arena arena = Arena.ofShared();
                var run = new LocalRun(
                        loadProgram(graph, parent),
                        LocalRun.mapShardFiles(getGraphPath(0), graph.getManifest(), arena),
                        2)) {
            for (int tick = 0; tick <= LAST_TICK; tick++) {
                digests.add(run.executeNextTick().digest());
                if (tick == FORK_TICK) {
                    run.continueAsFork(loadProgram(graph, fork));
                }
            }
        }
        return digests;
    }

    private static ShardProgram loadProgram(Graph graph, Scenario scenario) {
        return new ShardedEngine()
                .loadProgram(scenario.toJson(), graph.getManifest().toJson(), new byte[0]);
    }
}
