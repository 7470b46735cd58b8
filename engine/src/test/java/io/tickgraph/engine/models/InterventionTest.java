package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InterventionTest extends ModelTestBase {
    static final String SEIRS = """
            name = "epidemic"
            states = ["S", "E", "I", "R", "V"]
            transmissions = [
              { from = "S", to = "E", contact = "I", probability = 0.04 },
              { from = ["S", "V"], to = "I", contact = "I", probability = 0.01 },
            ]
            transitions = [
              { from = "E", to = "I", dwell = { distribution = "geometric", mean = 3 } },
              { from = "I", to = "R", dwell = { distribution = "gamma", mean = 6, sd = 2 } },
              { from = "I", to = "S", probability = 0.2, dwell = { distribution = "fixed", ticks = 3 } },
              { from = "R", to = "S", dwell = { distribution = "uniform", min = 2, max = 9 } },
            ]
            seeds = [{ state = "I", count = 40 }]
            """;

    /** The centre of a star infects some leaves in every tick in which their edges are open. */
    private static final String STAR = """
            name = "epidemic"
            states = ["S", "E", "I", "V", "D"]
            transmissions = [{ from = "S", to = "E", contact = "I", probability = 0.05 }]
            seeds = [{ state = "I", ids = [0] }]
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "type='closure', layers='school'",
                "type='closure', where={age={max=17}}, compliance=0.8, factor=0.3",
                "type='isolation', states='I', duration=4, probability=0.7",
                "type='tracing', states='I', duration=5, contact_probability=0.5",
                "type='vaccination', from='S', to='V', rollout=5",
                "type='vaccination', from='S', to='V', count=500, rollout=5, repeat=true",
                "type='vaccination', efficacy=0.6, probability=0.1"
            })
    void equalsBaselineUntilStart(String intervention) throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        for (String variant : List.of("", "susceptibility={by='age', breaks=[50], values=[0.7, 1.9]}")) {
            List<Long> baseline = ModelRun.runModel(graph, 21, SEIRS, variant).listDigests();
            List<Long> digests = ModelRun.runModel(
                            graph, 21, SEIRS, variant, "interventions=[{start=20, " + intervention + "}]")
                    .listDigests();
            assertEquals(baseline.subList(0, 20), digests.subList(0, 20));
            assertNotEquals(baseline.get(21), digests.get(21));
        }
    }

    @Test
    void keepsDigestsWhenOutputsAreEnabled() throws IOException {
        Graph graph = createGraph(2000, generateRandomEdges(2000, 10_000));
        ModelRun run =
                ModelRun.runModel(graph, 40, SEIRS, "outputs={transitions=true, counts=[{by='sex', counters='I'}]}");
        assertEquals(ModelRun.runModel(graph, 40, SEIRS).listDigests(), run.listDigests());
        assertEquals(
                Arrays.stream(run.getSeries("new_E")).sum(),
                run.getTransitions().stream()
                        .filter(row -> row.state().equals("E") && row.infectorId() >= 0)
                        .count());
        assertEquals(
                Arrays.stream(run.listIdsInState("I"))
                        .boxed()
                        .collect(Collectors.groupingBy(id -> List.of(id % 2), Collectors.counting())),
                run.getGroupedTotals());
    }

    /** In {@code expectedPattern}, character T is '+' if the signals of tick T infect anyone. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            +++---++++++++ | type='closure', start=3, end=5                                   | ``
            +++++--+++++-- | type='closure', weekdays=['sat', 'sun']                          | ``
            ++----++++++++ | type='closure', weekdays=['sat', 'sun']                          | first_weekday='fri'; ticks_per_day=2
            ++------------ | type='closure', threshold={counters='E', on=1}                   | ``
            ++++---+++++++ | type='closure', threshold={counters='E', on=1, delay=2, duration=3, max_activations=1} | ``
            ++++---------- | type='closure', threshold={counters='E', on=1, delay=2, duration=3} | ``
            +++----------- | type='closure', threshold={counters='total', on=150} | outputs.derived.total={cumulative='new_E'}
            ++--++--++--++ | type='closure', threshold={counters='new_E', on=1, off=1}        | ``
            ++--++++++++++ | type='closure', start=2, end=3, where={age=0}                    | ``
            ----++++++++++ | type='isolation', states='I', duration=4                         | ``
            ++++++++++++++ | type='isolation', states='I', duration=4, where={sex='m'}        | ``
            ++++++++++++++ | type='isolation', states='I', duration=4                         | isolation.layers='school'
            +-----++++++++ | type='tracing', states='I', duration=5                           | ``
            ++++++-------- | type='vaccination', start=6, end=6, efficacy=1                   | ``
            ++++++-------- | type='vaccination', start=6, end=6, from='S', to='V'             | ``
            """)
    void blocksTransmissionInExpectedTicks(String expectedPattern, String intervention, String overrides)
            throws IOException {
        ModelRun run = runStar(14, intervention, overrides.split(";", -1));
        assertEquals(
                expectedPattern,
                Arrays.stream(run.getSeries("new_E"))
                        .skip(1)
                        .mapToObj(count -> count > 0 ? "+" : "-")
                        .collect(Collectors.joining()));
    }

    @Test
    void closesOnlyTargetedLayerAndPeople() throws IOException {
        ModelRun run = runStar(
                1, "type='closure', layers='school', where={age={min=5, max=17}}", "transmissions.0.probability=1");
        assertArrayEquals(
                LongStream.rangeClosed(1, 2000)
                        .filter(id -> id % 2 == SCHOOL && id % 100 >= 5 && id % 100 <= 17)
                        .toArray(),
                run.listIdsInState("S"));
    }

    @Test
    void drawsComplianceOncePerPerson() throws IOException {
        assertBinomial(
                1000,
                0.6,
                runStar(5, "type='closure', compliance=0.6, where={sex='m'}", "transmissions.0.probability=1")
                        .getFinalCount("S"));
    }

    @Test
    void tracesFractionOfContactsOnLayer() throws IOException {
        long[] protectedIds = runStar(
                        5,
                        "type='tracing', states='D', layers='school', contact_probability=0.5, compliance=0.8, duration=9",
                        "transmissions.0.probability=1",
                        "seeds=[{state='D', ids=[0]}, {tick=1, state='I', ids=[0]}]")
                .listIdsInState("S");
        assertTrue(Arrays.stream(protectedIds).allMatch(id -> id % 2 == SCHOOL));
        assertBinomial(1000, 0.4, protectedIds.length);
    }

    @Test
    void spreadsExactDoseCountOverRollout() throws IOException {
        ModelRun run = runStar(
                12,
                "type='vaccination', from='S', to='V', start=3, rollout=4, count=400, where={age={min=65}}",
                "seeds=[]");
        assertEquals(List.of(3, 4, 5, 6), run.listPositiveTicks("new_V"));
        assertEquals(400, run.getFinalCount("V"));
        assertTrue(Arrays.stream(run.listIdsInState("V")).allMatch(id -> id % 100 >= 65));
    }

    @Test
    void givesEachDoseOnceDespiteWaning() throws IOException {
        ModelRun run = runStar(
                30,
                "type='vaccination', from='S', to='V', rollout=20, count=400",
                "seeds=[]",
                "transitions=[{from='V', to='S', dwell={distribution='fixed', ticks=2}}]");
        assertEquals(400, Arrays.stream(run.getSeries("new_V")).sum());
    }

    @Test
    void declaresNoDoseRecordIfNobodyBecomesEligibleAgain() throws IOException {
        assertEquals(
                runStar(4, "type='closure', start=9").listDigests(),
                runStar(4, "type='vaccination', from='S', to='V', start=9, count=400")
                        .listDigests());
    }

    @Test
    void vaccinatesWithProbabilityPerTick() throws IOException {
        assertBinomial(
                2001,
                1 - Math.pow(0.8, 3),
                runStar(9, "type='vaccination', from='S', to='V', start=2, end=4, probability=0.2", "seeds=[]")
                        .getFinalCount("V"));
    }

    private ModelRun runStar(int tickCount, String intervention, String... overrides) throws IOException {
        Graph graph = createGraph(
                2001,
                IntStream.rangeClosed(1, 2000)
                        .mapToObj(id -> new TestEdge(0, id, id % 2, 1))
                        .toList());
        return ModelRun.runModel(graph, tickCount, STAR + "interventions = [{" + intervention + "}]", overrides);
    }
}
