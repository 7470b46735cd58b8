package io.tickgraph.engine.models;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the rules that differ from release 0.2.0, for new submissions and for the runs that it stored. */
class EpidemicRulesTest extends ModelTestBase {
    private static final String MODEL = """
            name='epidemic'
            states=['S', 'I', 'R', 'V']
            transmissions=[{from='S', to='I', contact='I', probability=0.1}]
            transitions=[
              {from='I', to='R', dwell={distribution='fixed', ticks=3}},
              {from='R', to='S', dwell={distribution='fixed', ticks=3}},
            ]
            variants=[{name='a'}]
            immunity=[{source='a', protection=1}]
            seeds=[{state='I', count=20}]
            outputs.interventions=true
            """;

    @ParameterizedTest
    @CsvSource({"R, 0", "V, 1"})
    void givesImmunityOnlyToSeedIntoRecoveredState(String state, int expectedReinfection) throws IOException {
        Graph graph = createGraph(200, generateRandomEdges(200, 1000));
        ModelRun run = ModelRun.runModel(
                graph,
                20,
                MODEL,
                "transitions.2={from='V', to='S', dwell={distribution='fixed', ticks=1}}",
                "seeds=[{state='" + state + "', count=200}, {tick=8, state='I', count=20}]");
        assertEquals(
                expectedReinfection,
                Long.signum(Arrays.stream(run.getSeries("new_I")).sum() - 20));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            vaccine='v', doses_per_day=4, end=3 | vaccine='v', doses_per_day=9, start=4 | 35
            vaccine='v', doses_per_day=30 | vaccine='v', doses_per_day=30 | 35
            vaccine='v', end=3, probability=0.2 | vaccine='v', start=4 | 35
            efficacy=0.5, doses_per_day=4, end=3 | efficacy=0.5, doses_per_day=9, start=4 | 35
            efficacy=0.5, doses_per_day=4, end=3 | efficacy=0.8, doses_per_day=9, start=4 | 47
            vaccine='v', doses_per_day=4, end=3 | vaccine='booster', doses_per_day=9, start=4 | 47
            """)
    void givesOneDoseOfEachVaccine(String firstPhase, String secondPhase, long expectedDoses) throws IOException {
        String campaign = "{type='vaccination', where={age={min=65}}, %s}";
        ModelRun run = ModelRun.runModel(
                createGraph(100, List.of()),
                20,
                MODEL,
                "immunity.1={source=['v', 'booster'], protection=0.5}",
                "interventions=[{type='vaccination', vaccine='v', start=99}, {type='vaccination', vaccine='booster', start=99}]",
                "interventions.2=" + campaign.formatted(firstPhase),
                "interventions.3=" + campaign.formatted(secondPhase));
        assertEquals(expectedDoses, Arrays.stream(run.getSeries("doses")).sum());
    }

    @Test
    void detectsOnlyCasesThatMatchWhere() throws IOException {
        ModelRun run = ModelRun.runModel(
                createGraph(100, List.of()),
                0,
                MODEL,
                "seeds.0.count=100",
                "interventions=[{type='isolation', states='I', duration=2, where={age={min=65}}, compliance=0.5}]");
        assertEquals(35, run.getFinalCount("detected"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            seeds.1={tick=4, state='I', from='S', count=5} | [I, R], and so give fewer cases than its 'count'. Replace 'from' with 'among'
            seeds.1={state='I', from='R', fraction=0.5} | the seed selects nobody
            transitions.1.to='V' | the immunity from 'a' has no effect
            outputs.counts=[{name='rt'}] | the name 'rt' is reserved
            interventions=[{type='closure', where={region=[1000, 7]}}] | where.region[1]: no person has region = 7
            interventions=[{type='vaccination', efficacy=1, doses_per_day=1, priority=[{age={min=100}}]}] | no person has age in this range
            schedules=[{weekdays={sun=0}, where={age=-1}}] | no person has age = -1
            seeds.1={state='I', fraction=0.5, where={region=7}} | no person has region = 7
            """)
    void refusesNewSubmissionButExecutesStoredRun(String override, String expectedMessage) throws IOException {
        Graph graph = createGraph(100, List.of());
        Scenario scenario = ModelRun.createScenario(5, MODEL, override);
        var error = assertThrows(RuntimeException.class, () -> ModelRun.runScenario(graph, scenario));
        assertTrue(error.toString().contains(expectedMessage), error.toString());
        assertEquals(
                6,
                ModelRun.runScenario(graph, convertToStored(scenario))
                        .listDigests()
                        .size());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            seeds=[{state='I', from='S', count=5}]
            seeds=[{tick=3, state='I', from='S', count=5}]
            seeds=[{state='I', count=50}, {tick=3, state='I', from=['S', 'I', 'R'], count=5}]
            seeds=[{state='I', count=50}, {tick=3, state='I', among='S', count=5}]
            """)
    void acceptsCountThatCannotFallShort(String override) throws IOException {
        long[] cases = ModelRun.runModel(createGraph(100, List.of()), 3, MODEL, override)
                .getSeries("new_I");
        assertEquals(5, cases[override.contains("tick") ? 3 : 0]);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            model.seeds.1={state='R', count=5} | | seed into a recovered state
            model.seeds.1={state='V', count=5} | |
            model.interventions=[{type='isolation', states='I', duration=2, where={sex='f'}}] | | 'detected'
            model.interventions=[{type='isolation', states='I', duration=2, compliance=0.5}] | |
            model.interventions=[{type='vaccination', efficacy=1, doses_per_day=1}, {type='vaccination', efficacy=1, doses_per_day=2}] | | one vaccine
            model.interventions=[{type='vaccination', efficacy=1, doses_per_day=1, where={sex='f'}}, {type='vaccination', efficacy=1, doses_per_day=2, where={sex='m'}}] | |
            model.interventions=[{type='closure', compliance=0.5}] | seed=2 | another seed
            model.interventions=[{type='closure', compliance=0.5, start=9}] | seed=2 |
            model.interventions=[{type='vaccination', efficacy=1, probability=0.1}] | seed=2 |
            model.infectivity=1 | model.variants.0.transmissibility=2 | 'transmissibility'
            model.outputs.derived.total='I' | model.outputs.derived.total='R' | derived column
            """)
    void marksOnlyAffectedStoredRuns(String override, @Nullable String forkOverride, @Nullable String expectedRule)
            throws IOException {
        Scenario scenario = ModelRun.createScenario(10, MODEL).withOverrides(List.of(override));
        if (forkOverride != null) {
            scenario = scenario.withOverrides(List.of(forkOverride)).asForkOf(scenario, 5);
        }
        List<String> rules = ModelLoader.loadModel(
                        convertToStored(scenario), createGraph(100, List.of()).getManifest(), new byte[0])
                .correctedRules();
        assertEquals(expectedRule == null ? 0 : 1, rules.size(), rules.toString());
        assertTrue(expectedRule == null || rules.getFirst().contains(expectedRule), rules.toString());
    }

    /** The recomputation of a lost snapshot executes the stored scenario. */
    @Test
    void executesStoredRunWithACorrectedRuleToRecomputeItsSnapshot() throws IOException {
        Scenario scenario =
                ModelRun.createScenario(10, MODEL).withOverrides(List.of("model.seeds.1={state='R', count=5}"));
        var model = ModelLoader.loadModel(
                convertToStored(scenario), createGraph(100, List.of()).getManifest(), new byte[0]);
        expectFailure(InvalidInputException.class, "cannot be continued, recomputed", model::checkExecutable);
    }

    @ParameterizedTest
    @ValueSource(strings = {"outputs={counts=[{counters='doses'}]}", "outputs={derived={total={cumulative='doses'}}}"})
    void reportsMisspelledKeyBeforeItsConsequence(String outputs) throws IOException {
        Graph graph = createGraph(100, List.of());
        var error = assertThrows(
                InvalidInputException.class,
                () -> ModelRun.runModel(
                        graph, 1, MODEL, outputs, "interventions=[{type='vaccination', efficacy=1, dose_per_day=5}]"));
        assertTrue(
                error.toString()
                        .lines()
                        .findFirst()
                        .orElseThrow()
                        .endsWith("unknown key 'model.interventions[0].dose_per_day'. Did you mean 'doses_per_day'?"),
                error.toString());
    }

    private static Scenario convertToStored(Scenario scenario) {
        return ModelRun.convertToVersion(scenario, 2);
    }
}
