package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Sample;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EpidemicModelTest extends ModelTestBase {
    private static final int PERSON_COUNT = 10_000;
    private static final String STATES = "name = 'epidemic'\nstates = ['S', 'E', 'I', 'J', 'R']\n";
    private static final String EXPOSURE = STATES + """
            transmissions = [{ from = "S", to = "E", contact = ["I", "J"], probability = 0.2 }]
            seeds = [{ state = "I", ids = [10000] }, { state = "J", ids = [10001] }]
            """;

    @Test
    void followsTimeRulesOnPath() throws IOException {
        ModelRun run =
                ModelRun.runModel(createGraph(3, List.of(new TestEdge(0, 1), new TestEdge(1, 2))), 8, STATES + """
                transmissions = [{ from = "S", to = "E", contact = "I", probability = 1 }]
                transitions = [
                  { from = "E", to = "I", dwell = { distribution = "fixed", ticks = 2 } },
                  { from = "I", to = "R", dwell = { distribution = "fixed", ticks = 1 } },
                  { from = "R", to = "S", dwell = { distribution = "fixed", ticks = 3 } },
                ]
                seeds = [{ tick = 0, state = "I", ids = [0] }]
                outputs = { transitions = true }
                """);
        // Person 0 is still immune at the end of tick 3, so the signal that person 1 sends in it has no effect.
        assertEquals(
                Set.of(
                        "0,0,I,-1",
                        "1,0,R,-1",
                        "1,1,E,0",
                        "3,1,I,-1",
                        "4,0,S,-1",
                        "4,1,R,-1",
                        "4,2,E,1",
                        "6,2,I,-1",
                        "7,1,S,-1",
                        "7,2,R,-1"),
                run.getTransitions().stream()
                        .map(row -> row.tick() + "," + row.personId() + "," + row.state() + "," + row.infectorId())
                        .collect(Collectors.toSet()));
        assertArrayEquals(new long[] {2, 1, 1, 1, 1, 1, 1, 2, 2}, run.getSeries("S"));
        assertEquals(List.of(4, 7), run.listPositiveTicks("new_S"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1   | 2   | ``
            2.5 | 3.5 | ``
            0   | 1   | ``
            2.5 | 2   | weight_attribute=false
            3   | 0.4 | weight_scale=0.1
            2   | 7   | layer_factors=[{layers='school', factor=3}]
            1   | 0.5 | susceptibility=0.25
            1   | 2.5 | infectivity={by='sex', values={f=2, m=0.5}}
            1   | 2.5 | schedules=[{layers='school', season={amplitude=0.5, peak=0}}]
            1   | 0.5 | schedules=[{hours={min=22, max=3}}]
            3   | 3   | transmissions.0.layers=['school']
            3   | 1   | transmissions.0.contact='I'
            1   | 0.5 | interventions=[{type='vaccination', efficacy=0.75}]
            1   | 1.5 | interventions=[{type='closure', layers='school', factor=0.5}]
            1   | 1.5 | interventions=[{type='closure', layers='school', factor=0.5, where={age={min=0}}}]
            """)
    void infectsWithProbabilityOfTotalExposure(double schoolWeight, double exposure, String override)
            throws IOException {
        ModelRun run = ModelRun.runModel(createExposureGraph(schoolWeight), 1, EXPOSURE, override);
        assertBinomial(PERSON_COUNT, 1 - Math.pow(0.8, exposure), run.getFinalCount("E"));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 1})
    void selectsInfectorByShareOfHazard(double probability) throws IOException {
        ModelRun run = ModelRun.runModel(
                createExposureGraph(3),
                1,
                EXPOSURE,
                "outputs.transitions=true",
                "transmissions.0.probability=" + probability);
        assertBinomial(
                (int) run.getFinalCount("E"),
                0.75,
                run.getTransitions().stream()
                        .filter(row -> row.infectorId() == 10_001)
                        .count());
    }

    @Test
    void ignoresRealLayerAttributeUnlessLayersAreNamed() throws IOException {
        Graph graph = createExposureGraph(2);
        String model = EXPOSURE + "interventions = [{type='closure', factor=0.5}]";

        assertEquals(
                ModelRun.runModel(graph, 1, model).listDigests(),
                ModelRun.runModel(graph, 1, model, "layer_attribute='weight'").listDigests());
        var error = assertThrows(
                InvalidInputException.class,
                () -> ModelRun.runModel(graph, 1, model, "layer_attribute='weight'", "interventions.0.layers=2"));
        assertTrue(error.toString().contains("'weight' has real values"), error.toString());
    }

    @Test
    void acceptsKeywordsInAnyLetterCase() throws IOException {
        Graph graph = createExposureGraph(1);
        String model = EXPOSURE + """
                transitions = [{ from = "E", to = "R", dwell = { distribution = "lognormal", mean = 2, sd = 1 } }]
                first_weekday = "fri"
                interventions = [{ type = "closure", weekdays = ["sat", "sun"] }]
                """;

        assertEquals(
                ModelRun.runModel(graph, 5, model).listDigests(),
                ModelRun.runModel(
                                graph,
                                5,
                                model,
                                "transitions.0.dwell.distribution='LogNormal'",
                                "first_weekday='Fri'",
                                "interventions.0={type='Closure', weekdays=['Sat', 'SUN']}")
                        .listDigests());
    }

    @Test
    void infectsWithLaplaceTransformOfGammaSusceptibility() throws IOException {
        ModelRun run = ModelRun.runModel(
                createExposureGraph(1), 5, EXPOSURE, "susceptibility={distribution='gamma', mean=1, shape=0.3}");
        assertBinomial(PERSON_COUNT, 1 - Math.pow(1 - 10 * Math.log(0.8) / 0.3, -0.3), run.getFinalCount("E"));
    }

    @Test
    void survivesAccordingToLifeTable() throws IOException {
        long[] survivors = runWithoutEdges(
                        3653,
                        "demography={dead='R', births=false, by='sex', life_table=\"sex,age,qx\\nf,0,0.1\\nm,0,0\\nm,61,1\"}")
                .listIdsInState("S");
        assertBinomial(
                PERSON_COUNT / 2,
                Math.pow(0.9, 10),
                Arrays.stream(survivors).filter(id -> id % 2 == 0).count());
        assertArrayEquals(
                LongStream.range(0, PERSON_COUNT)
                        .filter(id -> id % 2 == 1 && id % 100 < 50)
                        .toArray(),
                Arrays.stream(survivors)
                        .filter(id -> id % 2 == 1 && id % 100 != 51)
                        .toArray());
    }

    @Test
    void treatsDatesAsTheirTicks() throws IOException {
        Graph graph = createGraph(500, generateRandomEdges(500, 3000));
        String template = "ticks=%s\n[model]\n%s\n" + STATES + """
                ticks_per_day = 2
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.03 }]
                seeds = [{ tick = %s, state = "I", count = 20 }]
                interventions = [{ type = "closure", start = %s, end = %s }]
                schedules = [{ weekdays = { tue = 0 }, season = { amplitude = 1, peak = %s }, series = '''%s''' }]
                """;
        String dates = template.formatted(
                "2020-03-07",
                "start_date=2020-02-27",
                "2020-02-28",
                "'2020-03-01'",
                "2020-03-02",
                "2019-11-19",
                "\"\",\"date\",\"factor\"\r\n\"1\",\"2020-03-05\",2\r\n\"2\",2020-01-01, 5e-1\r\n");
        String ticks = template.formatted(19, "first_weekday='thu'", 2, 6, 9, -200, "tick,factor\n0,0.5\n14,2");
        assertEquals(
                ModelRun.runScenario(graph, Scenario.parseToml(ticks)).listDigests(),
                ModelRun.runScenario(graph, Scenario.parseToml(dates)).listDigests());
    }

    @Test
    void transmitsVariantOfInfector() throws IOException {
        ModelRun run = ModelRun.runModel(
                createExposureGraph(1),
                1,
                EXPOSURE,
                "outputs.transitions=true",
                "transmissions=[{from='S', to='I', contact='I', probability=0.5}, {from='S', to='J', contact='J', probability=0.75}]");
        assertBinomial(PERSON_COUNT, 0.875 / 3, run.getFinalCount("new_I"));
        assertBinomial(PERSON_COUNT, 0.875 * 2 / 3, run.getFinalCount("new_J"));
        run.getTransitions().stream()
                .filter(row -> row.tick() == 1)
                .forEach(row -> assertEquals(row.infectorId() == 10_000 ? "I" : "J", row.state()));
    }

    @Test
    void appliesSusceptibilityByAttribute() throws IOException {
        long[] ids = ModelRun.runModel(
                        createExposureGraph(1), 1, EXPOSURE, "susceptibility={by='sex', values={f=0}, default=2}")
                .listIdsInState("E");
        assertTrue(Arrays.stream(ids).allMatch(id -> id % 2 == 1));
        assertBinomial(PERSON_COUNT / 2, 1 - Math.pow(0.8, 4), ids.length);
    }

    @Test
    void drawsBranchByAttributeAndDwellByBranch() throws IOException {
        ModelRun run = runWithoutEdges(5, """
                seeds = [{ state = "E", fraction = 1 }]
                [[model.transitions]]
                from = "E"
                to = "R"
                dwell = { distribution = "fixed", ticks = 2 }
                [[model.transitions]]
                from = "E"
                to = "I"
                probability = { by = "age", breaks = [20, 90], values = [0, 0.3, 1] }
                dwell = { distribution = "fixed", ticks = 4 }
                """);
        assertEquals(List.of(2), run.listPositiveTicks("new_R"));
        assertEquals(List.of(4), run.listPositiveTicks("new_I"));
        long[] ages = Arrays.stream(run.listIdsInState("I"))
                .map(id -> id % 100)
                .sorted()
                .toArray();
        assertEquals(20, ages[0]);
        assertEquals(1000, Arrays.stream(ages).filter(age -> age >= 90).count());
        assertBinomial(7000, 0.3, ages.length - 1000L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            10    | 9.49 | 'geometric', mean=10
            10    | 3.16 | 'uniform', min=5, max=15
            10    | 4    | 'discrete', values=[2, 12], probabilities=[0.2, 0.8]
            10    | 5    | 'gamma', shape=4, scale=2.5
            10    | 5    | 'gamma', shape=4, mean=10
            10    | 5    | 'gamma', mean=10, sd=5
            10    | 3    | 'lognormal', mean=10, sd=3
            8.373 | 4.46 | 'lognormal', meanlog=2, sdlog=0.5
            10    | 3    | 'normal', mean=10, sd=3
            """)
    void parsesDwellParameters(double expectedMean, double expectedDeviation, String dwell) throws IOException {
        long[] exits = runWithoutEdges(150, "transitions = [{from='S', to='R', dwell={distribution=" + dwell + "}}]")
                .getSeries("new_R");
        double mean = IntStream.range(0, exits.length)
                        .mapToDouble(tick -> (double) tick * exits[tick])
                        .sum()
                / PERSON_COUNT;
        double variance = IntStream.range(0, exits.length)
                        .mapToDouble(tick -> Math.pow(tick - mean, 2) * exits[tick])
                        .sum()
                / PERSON_COUNT;
        assertEquals(expectedMean, mean, 4 * expectedDeviation / Math.sqrt(PERSON_COUNT));
        assertEquals(expectedDeviation, Math.sqrt(variance), 0.06 * expectedDeviation);
    }

    @Test
    void seedsDisjointSetsOfExactSize() throws IOException {
        ModelRun run = runWithoutEdges(0, """
                seeds = [{ state = "R", fraction = 1 }, { state = "E", count = 3000 }, { state = "I", count = 4000 }, { state = "J", ids = [7, 5] }]
                """);
        assertEquals(
                List.of(3000L, 4000L, 2998L),
                Stream.of("E", "I", "R").map(run::getFinalCount).toList());
        assertArrayEquals(new long[] {5, 7}, run.listIdsInState("J"));
    }

    @Test
    void seedsDisjointFractions() throws IOException {
        ModelRun run = runWithoutEdges(0, "seeds = [{state='R', fraction=0.7}, {state='I', fraction=0.2}]");
        assertBinomial(PERSON_COUNT, 0.7, run.getFinalCount("R"));
        assertBinomial(PERSON_COUNT, 0.2, run.getFinalCount("I"));
    }

    @Test
    void seedsExactCountsWithOverlappingFilters() throws IOException {
        ModelRun run = runWithoutEdges(
                0,
                "seeds=[{state='R', count=9000}, {state='I', count=50, where={age={min=10}}}, {state='E', count=400, where={sex='f'}}]");
        assertEquals(
                List.of(9000L, 50L, 400L),
                Stream.of("R", "I", "E").map(run::getFinalCount).toList());
    }

    /** The globals of a run that 0.1.0 stored hold the samples in this order. */
    @Test
    void declaresSamplesOfDisjointFiltersInScenarioOrder() throws IOException {
        Scenario scenario = ModelRun.createScenario(
                0,
                STATES,
                "seeds=[{state='E', count=1, where={sex='f'}}, {state='E', count=2, where={sex='m'}}, {state='I', count=4, where={sex='f'}}]");
        assertEquals(
                List.of(1L, 2L, 5L, 1L),
                ModelLoader.loadModel(scenario, createGraph(20, List.of()).getManifest(), new byte[0])
                        .samples()
                        .stream()
                        .map(Sample::count)
                        .toList());
    }

    @Test
    void seedsFractionsThatExceedOneOnlyAcrossFilters() throws IOException {
        ModelRun run = runWithoutEdges(
                0,
                "seeds=[{state='R', fraction=0.6, where={sex='f'}}, {state='J', fraction=0.6, where={sex='m'}}, {state='I', fraction=0.3}]");
        assertBinomial(PERSON_COUNT / 2, 0.6, run.getFinalCount("R"));
        assertBinomial(PERSON_COUNT / 2, 0.6, run.getFinalCount("J"));
        assertBinomial(PERSON_COUNT, 0.3, run.getFinalCount("I"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {state='R', fraction=0.9}, {state='I', fraction=0.5}                                  | sum to 1.4, expected
            {tick=2, every=2, state='R', fraction=0.7}, {tick=3, every=3, state='I', fraction=0.7} | sum to 1.4, expected
            {tick=5, state='R', fraction=0.9, where={age=4}}, {tick=5, state='I', fraction=0.5}   | sum to 1.4 for the person
            {state='R', count=100, where={age=4}}, {state='I', count=9901}                        | no earlier seed of the tick selects, found 9900
            """)
    void refusesSeedsThatNeedMorePeopleThanExist(String seeds, String expectedMessage) {
        var error = assertThrows(RuntimeException.class, () -> runWithoutEdges(0, "seeds=[" + seeds + "]"));
        assertTrue(error.toString().contains(expectedMessage), error.toString());
    }

    @Test
    void seedsFullFractionsWhenRepeatedSeedsCoincide() throws IOException {
        ModelRun run = runWithoutEdges(
                6,
                "seeds=[{tick=2, every=2, state='R', fraction=0.5}, {tick=3, every=3, state='I', fraction=0.3}, {tick=6, state='J', fraction=0.2, where={sex='f'}}]");
        assertBinomial(PERSON_COUNT, 0.5, run.getFinalCount("new_R"));
        assertBinomial(PERSON_COUNT, 0.3, run.getFinalCount("new_I"));
    }

    @Test
    void definesCasesByDiseaseAlone() throws IOException {
        Scenario scenario = ModelRun.createScenario(
                0,
                STATES + "transmissions=[{from='S', to='E', contact='J', probability=0}]",
                "outputs.transitions=true",
                "transitions="
                        + Stream.of("SE", "EI", "IJ", "JR", "RS")
                                .map(pair -> "{from='%c', to='%c', dwell={distribution='fixed', ticks=1}}"
                                        .formatted(pair.charAt(0), pair.charAt(1)))
                                .toList());
        assertEquals(
                new CaseDefinition(
                        List.of("E", "I", "J"),
                        List.of(new CaseDefinition.Progression("E", "I"), new CaseDefinition.Progression("I", "J"))),
                ModelLoader.loadModel(scenario, createGraph(1, List.of()).getManifest(), new byte[0])
                        .rowTables()
                        .getFirst()
                        .cases());
    }

    @Test
    void importsCasesAtLaterTicks() throws IOException {
        ModelRun run = runWithoutEdges(30, """
                seeds = [
                  { tick = 4, state = "I", count = 50, where = { age = { min = 10, max = 12 }, sex = "m" } },
                  { tick = 9, every = 7, end = 23, state = "E", fraction = 0.5, from = "S" },
                ]
                """);
        assertEquals(List.of(4), run.listPositiveTicks("new_I"));
        assertEquals(List.of(9, 16, 23), run.listPositiveTicks("new_E"));
        assertEquals(
                50,
                Arrays.stream(run.listIdsInState("I"))
                        .filter(id -> id % 100 == 11)
                        .count());
        assertBinomial(PERSON_COUNT - 50, 0.875, run.getFinalCount("E"));
    }

    @Test
    void failsAtTickZeroIfTooFewPeopleMatchSeed() {
        var error = assertThrows(
                RuntimeException.class,
                () -> runWithoutEdges(0, "seeds = [{tick=9, state='I', count=101, where={age=3}}]"));
        assertTrue(error.toString().contains("at least 101 people who match 'where', found 100"), error.toString());
    }

    @Test
    void supportsHundredsOfStates() throws IOException {
        List<String> states =
                IntStream.range(0, 450).mapToObj(index -> "'X" + index + "'").toList();
        List<String> transitions = IntStream.range(1, 449)
                .mapToObj(index ->
                        "{from='X%s', to='X%s', dwell={distribution='fixed', ticks=1}}".formatted(index, index + 1))
                .toList();
        List<String> transmissions = IntStream.range(100, 400)
                .mapToObj(index ->
                        "{from='X0', to='X%s', contact='X%s', probability=%s}".formatted(index, index, index / 399))
                .toList();
        ModelRun run = ModelRun.runModel(
                createGraph(2, List.of(new TestEdge(0, 1))),
                460,
                STATES,
                "states=" + states,
                "transitions=" + transitions,
                "transmissions=" + transmissions,
                "seeds=[{state='X1', ids=[0]}]");
        assertEquals(List.of(448, 449), run.listPositiveTicks("new_X449"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            transmissions.0.to='Q'                                    | found 'Q'
            transmissions.0.probability=1.5                           | found 1.5
            states=['S', 'S']                                         | duplicate state 'S'
            states=['=S']                                             | must start with a letter
            seeds.0.count=3                                           | mutually exclusive
            seeds.1.ids=[10000]                                       | in another seed
            seeds=[{state='I'}]                                       | [ids, count, fraction]
            seeds=[{state='I', count=20000}]                          | found 20000
            seeds.0.where={height=3}                                  | no attribute 'height'
            seeds.0.where={sex={min=1}}                               | expected a numeric attribute
            susceptibility={by='age', breaks=[5], values=[1]}         | expected 2 values
            susceptibility={by='sex', values={f=1}}                   | no value for the label 'm'
            interventions=[{type='closure', layers='shop'}]           | [home, school]
            interventions=[{type='closure', layer='school'}]          | layer
            interventions=[{type='closure', start=5, end=4}]          | found 4
            interventions=[{type='closure', start=2020-03-01}]        | requires model.start_date
            start_date='2020-02-30'                                   | found '2020-02-30'
            schedules=[{layers='home'}]                               | at least one of the keys
            schedules=[{series="tick,factor\\n1,0,5"}]                 | line 2: expected 2 comma-separated fields
            schedules=[{series="tick,factor\\n1,NA"}]                  | line 2: expected a number
            schedules=[{series="tick,factor\\n1,1\\n1,2"}]              | line 3: an earlier row has the same tick
            schedules=[{by='sex', series="tick,factor,sex\\n1,1,x"}]   | 'x' is no value of the attribute 'sex'
            variants=[{name='a', severity=2}]                         | require a transition with 'severe = true'
            interventions=[{type='vaccination', vaccine='v'}]         | no element of model.immunity
            interventions=[{type='vaccination', efficacy=1, doses_per_day=5, count=9}] | mutually exclusive
            interventions=[{type='isolation', source='testing', duration=1}]           | no intervention of type 'testing'
            outputs.derived={x=['I', 'new_I']}                        | nor be added to a count of events
            demography={dead='S', mortality=0}                        | a dead state cannot be
            seeds=[{tick=4, state='I', count=1, among='S'}, {every=2, state='J', fraction=0.1}] | seeds[1] may select the same people
            interventions=[{type='curfew'}]                           | found 'curfew'
            interventions=[{type='vaccination', from='S', to='S'}]    | must not be in 'from'
            transitions=[{from='E', to='I', dwell={distribution='fixed', ticks=0}}]                  | found 0
            transitions=[{from='E', to='I', probability=0.5, dwell={distribution='fixed', ticks=1}}] | sum to 0.5
            """)
    void rejectsInvalidParameters(String override, String expectedMessage) throws IOException {
        Graph graph = createExposureGraph(1);
        String message = String.valueOf(
                assertThrows(InvalidInputException.class, () -> ModelRun.runModel(graph, 0, EXPOSURE, override))
                        .getMessage());
        assertTrue(message.contains(expectedMessage), message);
    }

    private ModelRun runWithoutEdges(int tickCount, String parameters) throws IOException {
        return ModelRun.runModel(createGraph(PERSON_COUNT, List.of()), tickCount, STATES + parameters);
    }

    /** Connects everyone to person 10000 at home and to person 10001 at school. */
    private Graph createExposureGraph(double schoolWeight) throws IOException {
        return createGraph(
                PERSON_COUNT + 2,
                IntStream.range(0, PERSON_COUNT)
                        .boxed()
                        .flatMap(id ->
                                Stream.of(new TestEdge(id, 10_000), new TestEdge(id, 10_001, SCHOOL, schoolWeight)))
                        .toList());
    }
}
