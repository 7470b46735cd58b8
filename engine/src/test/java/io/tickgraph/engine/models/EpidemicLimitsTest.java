package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the boundaries of the epidemic rules: extreme values, simultaneous events, and the order of lists. */
class EpidemicLimitsTest extends ModelTestBase {
    private static final int PERSON_COUNT = 1000;
    private static final String MODEL = """
            name='epidemic'
            states=['S', 'I', 'R', 'D']
            transmissions=[{from='S', to='I', contact='I', probability=0.1}]
            seeds=[{state='I', count=20}]
            outputs.interventions=true
            """;
    private static final String DEMOGRAPHY = "demography={dead='D', mortality=0.99999999, births=false}";

    private Graph graph;

    @BeforeEach
    void createContactGraph() throws IOException {
        graph = createGraph(PERSON_COUNT, generateRandomEdges(PERSON_COUNT, 3000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            infectivity=1e11 | expected 0 or 2.4e-10..4.2e9
            infectivity=1e-10 | expected 0 or 2.4e-10..4.2e9
            infectivity=[{attribute='age'}, 1e9] | expected 0 or 2.4e-10..4.2e9
            infectivity=[{distribution='gamma', mean=1, shape=0.3}, 1e-9] | expected 0 or 2.4e-10..4.2e9
            infectivity=1e6; variants=[{name='a'}, {name='b', transmissibility=1e6}] | expected 0 or 2.4e-10..4.2e9
            immunity=[{source='v', protection=1}]; interventions=[{type='vaccination', vaccine='v', count=9, repeat=true}] | a dose in every active tick
            variants=[{name='a'}]; immunity=[{source='a', protection=1}]; seeds.1={state='R', tick=2, fraction=0.5}; transitions=[{from='R', to='S', dwell={distribution='fixed', ticks=2}}] | set 'variant' in the seed
            interventions=[{type='closure', where={age={mni=65}}}] | where.age.mni: unknown key
            schedules=[{weekdays={sat=0, Sat=1}}] | listed twice
            """)
    void refusesScenario(String overrides, String expectedMessage) {
        var error = assertThrows(RuntimeException.class, () -> runModel(5, overrides.split(";", -1)));
        assertTrue(error.toString().contains(expectedMessage), error.toString());
    }

    @Test
    void infectsWithCertaintyFromLowerTailOfDrawnInfectivity() {
        String certain = "transmissions.0.probability=1";
        assertArrayEquals(
                runModel(5, certain).getSeries("I"),
                runModel(5, certain, "infectivity={distribution='gamma', mean=1, shape=0.06}")
                        .getSeries("I"));
    }

    @Test
    void roundsUpLowerTailOfInfectivityAttribute() throws IOException {
        var rows = new GraphRows();
        rows.addVertex(0, 0, Double.doubleToLongBits(1e-12));
        rows.addVertex(1, 0, Double.doubleToLongBits(2));
        rows.addEdge(0, 1);
        Path path = getGraphPath(1);
        rows.writeGraph(path, new GraphSchema(false, List.of(Attribute.ofFloat("shedding")), List.of()), 1);
        try (Graph pair = Graph.open(path)) {
            String infectivity = "infectivity={attribute='shedding'}";
            String seeds = "seeds=[{state='I', ids=[0]}]";
            ModelRun run = ModelRun.runModel(pair, 1, MODEL, infectivity, seeds, "transmissions.0.probability=1");
            assertArrayEquals(new long[] {1, 2}, run.getSeries("I"));
            for (String offset : List.of("weight_scale=1e9", "susceptibility=1e11", "layer_factors=[{factor=1e9}]")) {
                var error = assertThrows(
                        RuntimeException.class, () -> ModelRun.runModel(pair, 1, MODEL, infectivity, seeds, offset));
                assertTrue(error.toString().contains("expected 0 or 2.4e-10..4.2e9"), error.toString());
            }
        }
    }

    @Test
    void keepsImmunityThroughSeedIntoSecondSusceptibleState() {
        ModelRun run = runModel(
                12,
                "states=['S', 'I', 'R', 'S2']",
                "variants=[{name='a'}]",
                "immunity=[{source='a', protection=1}]",
                "transmissions=[{from='S', to='I', contact='I', probability=0}, {from='S2', to='I', contact='I', probability=1}]",
                "transitions=[{from='I', to='R', dwell={distribution='fixed', ticks=1}}]",
                "seeds=[{state='I', fraction=1}, {state='S2', tick=4, fraction=1}, {state='I', tick=6, count=20}]");
        assertEquals(PERSON_COUNT - 20, run.getSeries("S2")[12]);
    }

    @Test
    void givesRepeatedVaccineOnceInCampaignOfOneTick() {
        ModelRun run = runModel(
                9,
                "immunity=[{source='v', protection=1}]",
                "interventions=[{type='vaccination', vaccine='v', end=0}, {type='vaccination', vaccine='v', start=5, end=5, repeat=true}]");
        assertEquals(2L * PERSON_COUNT, Arrays.stream(run.getSeries("doses")).sum());
    }

    @Test
    void neitherDetectsNorVaccinatesPeopleInTickOfDeath() {
        ModelRun run = runModel(
                5,
                DEMOGRAPHY,
                "interventions.0={type='testing', start=5, tests_per_day=1000, specificity=0}",
                "interventions.1={type='isolation', source='testing', duration=3}",
                "interventions.2={type='vaccination', start=5, efficacy=0.5}");
        assertTrue(run.getFinalCount("new_D") > 0);
        for (String counter : List.of("detected", "isolated", "doses")) {
            assertEquals(PERSON_COUNT - run.getFinalCount("D"), run.getFinalCount(counter), counter);
        }
    }

    @Test
    void tracesNobodyInTickOfDeath() throws IOException {
        graph = createGraph(2, List.of(new TestEdge(0, 1)));
        ModelRun run = runModel(
                1,
                "demography={dead='D', mortality=1, births=false}",
                "seeds=[{state='I', ids=[0]}]",
                "interventions=[{type='tracing', states='I', duration=3}]");
        assertEquals(2, run.getFinalCount("D"));
        assertEquals(0, run.getFinalCount("traced"));
    }

    @Test
    void acceptsWeekdaysOfScheduleInAnyLetterCase() {
        assertEquals(
                runModel(9, "schedules=[{weekdays={tue=0, sat=0.2}}]").listDigests(),
                runModel(9, "schedules=[{weekdays={TUE=0, Sat=0.2}}]").listDigests());
    }

    @ParameterizedTest
    @ValueSource(strings = {"fraction=0.01, every=2", "count=5, among='S', every=2"})
    void keepsEarlierTicksWhereverLaterSeedIsListed(String selector) {
        String early = "{state='I', tick=1, " + selector + "}";
        String late = "{state='R', tick=8, " + selector + "}";
        List<Long> expected = runModel(8, "seeds=[" + early + "]").listDigests();
        List<Long> digests = runModel(8, "seeds=[" + late + ", " + early + "]").listDigests();
        assertEquals(expected.subList(0, 8), digests.subList(0, 8));
        assertNotEquals(expected.getLast(), digests.getLast());
    }

    private ModelRun runModel(int lastTick, String... overrides) {
        return ModelRun.runModel(graph, lastTick, MODEL, overrides);
    }
}
