package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests that a fork converts what it inherits, or is refused. Overrides are separated by semicolons. */
class ForkRulesTest extends ModelTestBase {
    private static final int FORK_TICK = 10;
    private static final int LAST_TICK = 25;
    private static final String MODEL = """
            name='epidemic'
            states=['S', 'E', 'I', 'R', 'V', 'D']
            transmissions=[{from='S', to='E', contact='I', probability=0.1}]
            transitions=[
              {from='E', to='I', dwell={distribution='fixed', ticks=1}},
              {from='I', to='R', dwell={distribution='fixed', ticks=5}},
            ]
            seeds=[{state='I', count=20}]
            outputs.interventions=true
            """;

    private Graph graph;

    @BeforeEach
    void createContactGraph() throws IOException {
        graph = createGraph(500, generateRandomEdges(500, 2000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | transmissions.1={from='S', to='E', contact='E', probability=0.2} | cannot add the contact states [E]
            variants=[{name='a'}] | REINFECTION; immunity=[{source='a', protection=1, half_life=9}] | cannot make the states [R] susceptible
            demography={dead='D', mortality=0} | ticks_per_day=2 | must keep ticks_per_day = 1
            `` | start_date=2020-03-04 | cannot add start_date
            CAMPAIGN | interventions.0.where.age.min=18 | this vaccination has started
            CAMPAIGN | interventions.0.compliance=0.5 | this vaccination has started
            CAMPAIGN | interventions.0.count=10 | this vaccination has started
            interventions=[{type='vaccination', efficacy=0.5}] | interventions.0.count=10 | this vaccination has started
            interventions=[{type='closure'}, {type='vaccination', efficacy=1, count=9}] | interventions=[{type='vaccination', efficacy=1, count=9}] | move it from index 1
            interventions=[{type='closure'}, {type='vaccination', efficacy=1, count=9, end=20}] | interventions=[{type='vaccination', efficacy=1, count=9, end=30}] | could be the started vaccination of index 1
            interventions=[{type='closure'}, {type='vaccination', efficacy=1, count=9, end=20}, {type='vaccination', efficacy=1, count=9, start=45}] | interventions=[{type='vaccination', efficacy=1, count=9, end=30}, {type='vaccination', efficacy=1, count=9, start=45}] | could be the started vaccination of index 1
            interventions=[{type='vaccination', efficacy=1, count=3, end=5}, {type='vaccination', efficacy=1, count=9, start=8, end=20}] | interventions=[{type='vaccination', efficacy=1, count=9, start=8, end=30}] | could be the started vaccination of index 1
            CAMPAIGN; interventions.1={type='vaccination', efficacy=1, count=9, start=8} | interventions.0.start=2; interventions.1.start=9 | Keep its index and its 'start'
            interventions=[{type='vaccination', from='S', to='V', doses_per_day=5}] | interventions.0.from='V'; interventions.0.to='R' | cannot change its 'to'
            interventions=[{type='vaccination', efficacy=0.5, doses_per_day=5}] | interventions.0.efficacy=0.9; interventions.0.start=11 | cannot raise its 'efficacy'
            immunity=[{source='a', protection=1}]; interventions=[{type='vaccination', vaccine='a'}] | immunity.0.source=['a', 'b']; interventions.0.vaccine='b' | cannot change its 'vaccine'
            seeds.1={state='I', tick=8, ids=[1]} | seeds.1.tick=18 | cannot move or replace the parent's seed of tick 8
            seeds.1={state='I', tick=8, every=7, ids=[1]} | seeds.1.tick=18 | cannot move or replace the parent's seed of tick 8
            `` | seeds.0.tick=18 | cannot move or replace the parent's seed of tick 0
            `` | seeds.1={state='I', ids=[1], end=20} | 'end' requires 'every'
            outputs.derived.sick=['E', 'I'] | outputs.derived.sick='new_I' | cannot redefine the gauge 'sick'
            outputs.derived.sum={cumulative='new_I'} | outputs.derived.sum='new_I' | cannot redefine the gauge 'sum'
            outputs.counts=[{name='t', counters='new_I'}] | outputs.counts.0.period='week' | must keep the period
            outputs.counts=[{period='day'}] | ticks_per_day=2 | must keep the period
            susceptibility=GAMMA | susceptibility=[NARROW, {distribution='gamma', mean=1, shape=0.4}] | it is ambiguous
            """)
    void refusesChangeThatCannotBeConverted(String parentOverrides, String forkOverrides, String expectedMessage) {
        var error = assertThrows(InvalidInputException.class, () -> loadFork(parentOverrides, forkOverrides));
        assertTrue(error.toString().contains(expectedMessage), error.toString());
    }

    /** Both pairs of a parent and a fork describe the same epidemic. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | transitions.2=RECOVERY; transitions.1=NO_DEATH | `` | ``
            transitions.2=RECOVERY; transitions.1=NO_DEATH | transitions=[{from='E', to='I', dwell={distribution='fixed', ticks=1}}, RECOVERY] | `` | ``
            `` | transitions.1.to='V' | `` | transitions.1.to='V'; transitions.2=NO_DEATH
            variants=[{name='a'}] | REINFECTION; immunity=[{source='a', protection=1}] | variants=[{name='a'}] | ``
            susceptibility=GAMMA | susceptibility=[NARROW, GAMMA] | susceptibility=GAMMA | ``
            susceptibility=[NARROW, GAMMA] | susceptibility=[GAMMA] | susceptibility=[NARROW, GAMMA] | ``
            susceptibility=[NARROW, GAMMA] | susceptibility=[GAMMA, NARROW] | susceptibility=[NARROW, GAMMA] | ``
            infectivity=[NARROW, GAMMA] | infectivity=[GAMMA, NARROW] | infectivity=[NARROW, GAMMA] | ``
            WAITING | interventions.0.start=20 | WAITING | interventions.0.end=10; interventions.1={type='isolation', states='I', duration=3, cases_per_day=1000, start=20, probability=1}
            CAMPAIGN | interventions.0.end=10; interventions.0.count=1 | CAMPAIGN | interventions=[]
            CAMPAIGN; interventions.1={type='vaccination', efficacy=1, count=9} | CAMPAIGN; interventions.0.end=99 | CAMPAIGN; interventions.1={type='vaccination', efficacy=1, count=9} | interventions.1.end=10
            `` | transmissions.1={from='S', to='E', contact='V', probability=0.2} | `` | ``
            `` | seeds=[] | `` | ``
            """)
    void convertsInheritedValues(
            String parentOverrides, String forkOverrides, String otherParentOverrides, String otherForkOverrides)
            throws IOException {
        assertEquals(
                runOnBothEngines(loadFork(otherParentOverrides, otherForkOverrides)).ticks,
                runOnBothEngines(loadFork(parentOverrides, forkOverrides)).ticks);
    }

    @Test
    void sendsPeopleToNewTargetOfOneOfTwoParallelTransitions() throws IOException {
        String parent = "transitions.2=RECOVERY; transitions.1={from='I', to='R', probability=0.5,"
                + " dwell={distribution='fixed', ticks=15}}; transmissions.0.probability=0";
        OutputRecorder expected = runOnBothEngines(loadFork(parent + "; transitions.1.to='D'", ""));
        assertNotEquals(0, expected.ticks.getLast().counts().get("D"));
        assertEquals(expected.ticks, runOnBothEngines(loadFork(parent, "transitions.1.to='D'")).ticks);
    }

    @Test
    void testsDiagnosedPeopleWhomForkMakesSusceptible() throws IOException {
        OutputRecorder fork = runOnBothEngines(loadFork(
                "interventions=[{type='testing', tests_per_day=1000}]",
                "REINFECTION; transmissions.1.probability=0; transmissions.0.probability=0"));
        assertEquals(500, fork.ticks.getLast().counts().get("tests"));
    }

    @Test
    void raisesCountOfStartedVaccinationExactly() throws IOException {
        OutputRecorder fork = runOnBothEngines(loadFork("CAMPAIGN", "interventions.0.count=80"));
        assertEquals(
                80,
                fork.ticks.stream()
                        .mapToLong(tick -> tick.counts().getOrDefault("doses", 0L))
                        .sum());
    }

    @Test
    void refusesToReopenVaccinationWithOtherMembers() {
        String ended = "CAMPAIGN; interventions.0.end=10; interventions.0.where.age.min=18";
        var error = assertThrows(
                InvalidInputException.class,
                () -> OutputRecorder.loadLineage(
                        graph,
                        List.of(
                                createScenario(FORK_TICK, "CAMPAIGN"),
                                createScenario(15, ended),
                                createScenario(LAST_TICK, ended + "; interventions.0.end=99"))));
        assertTrue(error.toString().contains("this vaccination has started"), error.toString());
    }

    @Test
    void continuesStoredForkUnderItsOwnRulesInNewFork() throws IOException {
        String parentOverrides =
                "susceptibility=GAMMA; seeds=[{state='I', tick=99, ids=[1]}, {state='I', every=1, fraction=0.01}]";
        String forkOverrides = parentOverrides + "; susceptibility=[NARROW, GAMMA]; start_date=2020-03-04";
        Scenario parent = convertToThirdVersion(createScenario(FORK_TICK, parentOverrides));
        List<Long> expected = runOnBothEngines(OutputRecorder.loadLineage(
                        graph, List.of(parent, convertToThirdVersion(createScenario(LAST_TICK, forkOverrides)))))
                .digests;
        List<Scenario> lineage = List.of(
                parent,
                convertToThirdVersion(createScenario(15, forkOverrides)),
                createScenario(LAST_TICK, forkOverrides));

        assertEquals(expected, runOnBothEngines(OutputRecorder.loadLineage(graph, lineage)).digests);
        assertNotEquals(
                expected, runOnBothEngines(loadFork(parentOverrides, "susceptibility=[NARROW, GAMMA]")).digests);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            infectivity={distribution='gamma', mean=1, shape=0.05}; transmissions.0.probability=1; transitions.0.dwell.ticks=9 | ``
            infectivity=1e-12 | ``
            susceptibility=1e-101; transmissions.0.probability=1; transitions.1.dwell.ticks=20 | ``
            weight_scale=1e-60; transmissions.0.probability=1; transitions.1.dwell.ticks=20 | ``
            WAITING; seeds.1={state='I', every=1, fraction=0.02} | interventions=[]
            WAITING; seeds.1={state='I', every=1, fraction=0.02} | interventions.0.start=20
            """)
    void unchangedForkOfStoredRunEqualsIt(String rootOverrides, String storedOverrides) throws IOException {
        String overrides = rootOverrides + ";" + storedOverrides;
        Scenario root = convertToThirdVersion(createScenario(5, rootOverrides));
        List<Scenario> stored = List.of(root, convertToThirdVersion(createScenario(LAST_TICK, overrides)));
        List<Scenario> forked = List.of(
                root,
                convertToThirdVersion(createScenario(FORK_TICK, overrides)),
                createScenario(LAST_TICK, overrides));
        assertEquals(
                runOnBothEngines(OutputRecorder.loadLineage(graph, stored)).digests,
                runOnBothEngines(OutputRecorder.loadLineage(graph, forked)).digests);
    }

    @ParameterizedTest
    @CsvSource({
        "weight_scale=1e-60",
        "weight_scale=1e-200",
        "'weight_scale=1e-30; interventions.0.type=closure; interventions.0.factor=1e-30'",
        "susceptibility=1e-100",
        "susceptibility=1e-300",
        "'susceptibility=[1e-40, 1e-40]; weight_scale=1e-40'",
        "'susceptibility=0.5; interventions=[{type=\"closure\", factor=1e-200, where={age={min=40}}}]'"
    })
    void certainInfectionIgnoresTinyMultipliers(String overrides) throws IOException {
        String certain = "transmissions.0.probability=1; transitions.0.dwell.ticks=9";
        var expected = runOnBothEngines(loadFork(certain, "")).digests;
        assertEquals(expected, runOnBothEngines(loadFork(certain + ";" + overrides, "")).digests);
        assertEquals(expected, runOnBothEngines(loadFork(certain, overrides)).digests);
    }

    @Test
    void appendedVariantKeepsTheInfectivityOfAStoredRun() throws IOException {
        String overrides = "variants=[{name='a', transmissibility=1e-12}, {name='b'}]; weight_scale=4e9";
        Scenario stored = convertToThirdVersion(createScenario(FORK_TICK, overrides));
        List<Scenario> unchanged = List.of(stored, createScenario(LAST_TICK, overrides));
        List<Scenario> appended = List.of(stored, createScenario(LAST_TICK, overrides + "; variants.2={name='c'}"));
        assertEquals(countFinalStates(unchanged), countFinalStates(appended));
    }

    /** Returns the numbers of people in S, E, I and R. A digest would include the field of an appended variant. */
    private List<Long> countFinalStates(List<Scenario> lineage) throws IOException {
        OutputRecorder output = runOnBothEngines(OutputRecorder.loadLineage(graph, lineage));
        return Stream.of("S", "E", "I", "R")
                .map(output.ticks.getLast().counts()::get)
                .toList();
    }

    @Test
    void checksInfectivityThatAForkOfAStoredRunChanges() {
        List<ModelDefinition> models = OutputRecorder.loadLineage(
                graph,
                List.of(
                        convertToThirdVersion(createScenario(FORK_TICK, "infectivity=2")),
                        createScenario(LAST_TICK, "infectivity=1e-12")));
        var failure = assertThrows(RuntimeException.class, () -> OutputRecorder.runReference(graph, models));
        assertTrue(String.valueOf(failure.getCause()).contains("expected 0 or 2.4e-10"), failure::toString);
    }

    private static Scenario convertToThirdVersion(Scenario scenario) {
        return ModelRun.convertToVersion(scenario, 3);
    }

    private List<ModelDefinition> loadFork(String parentOverrides, String forkOverrides) {
        return OutputRecorder.loadLineage(
                graph,
                List.of(
                        createScenario(FORK_TICK, parentOverrides),
                        createScenario(LAST_TICK, parentOverrides + ";" + forkOverrides)));
    }

    private static Scenario createScenario(int lastTick, String overrides) {
        String expanded = overrides
                .replace("REINFECTION", "transmissions.1={from='R', to='E', contact='I', probability=0.2}")
                .replace(
                        "CAMPAIGN",
                        "interventions=[{type='vaccination', efficacy=0.5, count=50, rollout=20, where={age={min=65}}}]")
                .replace("WAITING", "interventions=[{type='isolation', states='I', duration=3, cases_per_day=1000}]")
                .replace("RECOVERY", "{from='I', to='R', dwell={distribution='fixed', ticks=5}}")
                .replace("NO_DEATH", "{from='I', to='D', probability=0, dwell={distribution='fixed', ticks=2}}")
                .replace("GAMMA", "{distribution='gamma', mean=1, shape=0.5}")
                .replace("NARROW", "{distribution='lognormal', mean=1, sd=1e-8}");
        return ModelRun.createScenario(
                lastTick,
                MODEL,
                Stream.of(expanded.split(";", -1)).map(String::strip).toArray(String[]::new));
    }

    private OutputRecorder runOnBothEngines(List<ModelDefinition> models) throws IOException {
        OutputRecorder reference = OutputRecorder.runReference(graph, models);
        assertEquals(reference.digests, OutputRecorder.runSharded(graph, getGraphPath(0), models).digests);
        return reference;
    }
}
