package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forks runs on the sharded engine and compares them with uninterrupted runs on the reference engine. */
class ModelForkTest extends ModelTestBase {
    private static final int FORK_TICK = 14;
    private static final int LAST_TICK = 40;
    private static final String AUDIT = "name = 'signal-audit'\nstride = 50\nrelay_permille = 60";

    /** For the fork rules that only this method has. {@link EventMethodTest} checks those of the default method. */
    private static final String PER_TICK = "transmission_method = 'per_tick'\n";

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
        String model = PER_TICK + "name = 'epidemic'\nstates = ['R', 'S']";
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
            states.5='D'                    | a fork must keep the states of its parent, [S, E, I, R, V]
            outputs.counts.0.counters='E'   | must keep the columns of the output table 'counts_by_sex'
            outputs.counts.1={by='age'}     | cannot add the gauge S by [age]
            seeds.1={tick=14, state='I', count=1} | cannot add or change a seed of tick 14
            seeds.1={tick=1, every=2, end=9, state='I', ids=[1]} | cannot add or change a seed of tick 9
            transmissions.0.layers='home'   | recorded only the number of signals
            layer_factors=[{layers='home', factor=5}] | recorded only the number of signals
            seeds.0.count=50                | cannot add or change a seed of tick 0
            seeds.1={state='I', from='S', count=1} | Replace 'from' with 'among'
            infectivity={by='sex', values={f=0, m=1}} | cannot add or change a factor that differs between people
            """)
    void refusesIncompatibleDeclarations(String forkOverride, String expectedMessage) throws IOException {
        Graph graph = createGraph(100, List.of());
        String parentOverride = "outputs.counts=[{by='sex', counters='I'}]";

        var error = assertThrows(
                InvalidInputException.class,
                () -> computeForkDigests(graph, PER_TICK + InterventionTest.SEIRS, parentOverride, forkOverride));
        assertTrue(error.toString().contains(expectedMessage), error.toString());
    }

    @Test
    void requiresDoseRecordToAddWaningDuringVaccination() throws IOException {
        Graph graph = createGraph(100, List.of());
        String model = PER_TICK
                + "name='epidemic'\nstates=['S', 'V']\ninterventions=[{type='vaccination', from='S', to='V', count=9}]";
        String waning = "transitions=[{from='V', to='S', dwell={distribution='fixed', ticks=5}}]";
        String record = "interventions.0.repeat=false";

        var error = assertThrows(InvalidInputException.class, () -> computeForkDigests(graph, model, "", waning));
        assertTrue(error.toString().contains("the parent run did not record"), error.toString());
        assertEquals(
                ModelRun.runModel(graph, LAST_TICK, model, record, waning)
                        .listDigests()
                        .getLast(),
                computeForkDigests(graph, model, record, waning).getLast());
    }

    @Test
    void appliesChangedClosureFromFirstTickOfFork() throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        String before = "type='closure', where={sex='f'}, factor=0.5";
        String after = "type='closure', where={age={max=30}}, layers='home'";
        assertEquals(
                ModelRun.runModel(
                                graph,
                                LAST_TICK,
                                InterventionTest.SEIRS,
                                "interventions=[{%s, end=14}, {%s, start=15}]".formatted(before, after))
                        .listDigests(),
                computeForkDigests(
                        graph,
                        InterventionTest.SEIRS,
                        "interventions=[{" + before + "}]",
                        "interventions=[{" + after + "}]"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            interventions=[{type='closure', start=25, end=30}] | layer_factors=[{layers='home', factor=5}]
            `` | transmissions.2={from='S', to='R', contact='E', probability=0}
            `` | weight_scale=3.3
            """)
    void appliesChangedTransmissionAsWithIndividualSignals(String parentOverride, String forkOverride)
            throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        assertEquals(
                computeForkDigests(
                        graph, InterventionTest.SEIRS + "outputs.transitions=true", parentOverride, forkOverride),
                computeForkDigests(graph, InterventionTest.SEIRS, parentOverride, forkOverride));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            variants=[{name='a'}] | variants.0.transmissibility=0 | 0
            variants=[{name='a'}] | variants.0.transmissibility=8 | 8
            variants=[{name='a'}] | infectivity=0.25 | 0.25
            `` | infectivity=8 | 8
            outputs.transitions=true | infectivity=8 | 8
            infectivity={distribution='gamma', mean=1, shape=1} | infectivity=[8, {distribution='gamma', mean=1, shape=1}] | 8
            susceptibility={distribution='gamma', mean=1, shape=1} | susceptibility=[2, {distribution='gamma', mean=1, shape=1}] | 2
            """)
    void appliesChangedFactorLikeWeightScale(String parentOverride, String forkOverride, String scale)
            throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        for (String model : List.of(PER_TICK + InterventionTest.SEIRS, InterventionTest.SEIRS)) {
            int firstChangedTick = FORK_TICK + (model.startsWith(PER_TICK) ? 1 : 2);
            List<Long> expected = computeForkDigests(graph, model, parentOverride, "weight_scale=" + scale);
            assertNotEquals(
                    computeForkDigests(graph, model, parentOverride, "").get(firstChangedTick),
                    expected.get(firstChangedTick));
            assertEquals(expected, computeForkDigests(graph, model, parentOverride, forkOverride), model);
        }
    }

    @Test
    void infectsInFirstTickOfForkThatRaisesTransmissibilityFromZero() throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        String model =
                "name='epidemic'\nstates=['S', 'I']\nseeds=[{state='I', count=100}]\nvariants=[{name='a'}]\ntransmissions=[{from='S', to='I', contact='I', probability=0.1}]";
        assertEquals(
                computeForkDigests(graph, model, "weight_scale=0", "weight_scale=1"),
                computeForkDigests(graph, model, "variants.0.transmissibility=0", "variants.0.transmissibility=1"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ['I'] | ['E', 'I']
            {cumulative='new_I'} | {cumulative='new_E'}
            {cumulative='new_I'} | 'I'
            """)
    void refusesRedefinedGauge(String parentDefinition, String forkDefinition) throws IOException {
        Graph graph = createGraph(100, List.of());
        String key = "outputs.derived.total=";
        var error = assertThrows(
                InvalidInputException.class,
                () -> computeForkDigests(graph, InterventionTest.SEIRS, key + parentDefinition, key + forkDefinition));
        assertTrue(error.toString().contains("cannot redefine the derived column 'total'"), error.toString());
    }

    @Test
    void startsNewThresholdForReplacedIntervention() throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        String closure = "interventions=[{type='closure', factor=0.9, threshold={counters='I', on=1}}]";
        assertEquals(
                ModelRun.runModel(graph, LAST_TICK, InterventionTest.SEIRS, closure, "interventions.0.end=14")
                        .listDigests(),
                computeForkDigests(
                        graph,
                        InterventionTest.SEIRS,
                        closure,
                        "interventions=[{type='vaccination', efficacy=1, threshold={counters='I', on=5000}}]"));
    }

    private List<Long> computeForkDigests(Graph graph, String model, String parentOverride, String forkOverride)
            throws IOException {
        List<Scenario> lineage = List.of(
                ModelRun.createScenario(FORK_TICK, model, parentOverride),
                ModelRun.createScenario(LAST_TICK, model, parentOverride, forkOverride));
        return OutputRecorder.runSharded(graph, getGraphPath(0), OutputRecorder.loadLineage(graph, lineage)).digests;
    }
}
