package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of docs/transmission-methods.md, on the reference engine. */
class EventMethodTest extends ModelTestBase {
    private static final int PAIR_COUNT = 20_000;

    /** Even ids are contagious from tick 0, and infect the odd ones once. */
    private static final String PAIRS = """
            name = "epidemic"
            transmission_method = "event"
            states = ["S", "E", "I", "R"]
            transmissions = [{ from = "S", to = "E", contact = "I", probability = 0.1 }]
            transitions = [{ from = "I", to = "R", dwell = { distribution = "fixed", ticks = 5 } }]
            seeds = [{ state = "I", fraction = 1, where = { sex = "f" } }]
            """;

    private static final String SEIRS = """
            name = "epidemic"
            transmission_method = "event"
            states = ["S", "E", "I", "R"]
            transmissions = [{ from = "S", to = "E", contact = "I", probability = 0.05 }]
            transitions = [
              { from = "E", to = "I", dwell = { distribution = "geometric", mean = 2 } },
              { from = "I", to = "R", dwell = { distribution = "geometric", mean = 6 } },
              { from = "R", to = "S", dwell = { distribution = "geometric", mean = 8 } },
            ]
            seeds = [{ state = "I", fraction = 0.05 }]
            """;

    @ParameterizedTest
    @CsvSource({"0.001, 5", "0.1, 5", "0.22, 9", "0.3, 7", "0.9, 3", "1, 2", "0.02, 32", "0.02, 33", "0.01, 150"})
    void infectsAfterGeometricTime(double probability, int dwellTicks) throws IOException {
        long[] infections = ModelRun.runModel(
                        createPairs(),
                        dwellTicks + 3,
                        PAIRS,
                        "transmissions.0.probability=" + probability,
                        "transitions.0.dwell.ticks=" + dwellTicks)
                .getSeries("new_E");

        int susceptibleCount = PAIR_COUNT;
        for (int tick = 1; tick < infections.length; tick++) {
            assertBinomial(susceptibleCount, tick <= dwellTicks ? probability : 0, infections[tick]);
            susceptibleCount -= (int) infections[tick];
        }
        assertBinomial(PAIR_COUNT, StrictMath.pow(1 - probability, dwellTicks), susceptibleCount);
    }

    @Test
    void drawsNewThresholdsInCycleWithoutInfection() throws IOException {
        ModelRun run = ModelRun.runModel(
                createPairs(),
                12,
                PAIRS,
                "transitions=[{from='I', to='R', dwell={distribution='fixed', ticks=1}},"
                        + " {from='R', to='I', dwell={distribution='fixed', ticks=1}}]");

        assertBinomial(PAIR_COUNT, 1 - StrictMath.pow(0.9, 6), run.getFinalCount("E"));
    }

    @Test
    void cancelsAttemptsOfPeriodThatEndsEarly() throws IOException {
        ModelRun run =
                ModelRun.runModel(createPairs(), 8, PAIRS, "seeds.1={tick=2, state='R', fraction=1, where={sex='f'}}");

        assertEquals(List.of(1, 2), run.listPositiveTicks("new_E"));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.6, 1})
    void selectsInfectorInProportionToHazard(double probability) throws IOException {
        var edges = new ArrayList<TestEdge>();
        for (int recipient = 1; recipient < 4 * PAIR_COUNT; recipient += 4) {
            edges.add(new TestEdge(recipient - 1, recipient, HOME, 3));
            edges.add(new TestEdge(recipient + 1, recipient, HOME, 1));
        }
        List<ModelRun.Transition> infections = ModelRun.runModel(
                        createGraph(4 * PAIR_COUNT, edges),
                        1,
                        PAIRS,
                        "transmissions.0.probability=" + probability,
                        "outputs.transitions=true")
                .getTransitions()
                .stream()
                .filter(row -> row.state().equals("E"))
                .toList();

        assertBinomial(PAIR_COUNT, 1 - StrictMath.pow(1 - probability, 4), infections.size());
        assertBinomial(
                infections.size(),
                0.75,
                infections.stream()
                        .filter(row -> row.infectorId() < row.personId())
                        .count());
    }

    @Test
    void addsInfectionsUnderHigherHazard() throws IOException {
        Graph graph = createPairs();
        List<Long> previous = List.of();
        for (double probability : new double[] {0.05, 0.06, 0.3, 0.4}) {
            long[] infected = ModelRun.runModel(graph, 6, PAIRS, "transmissions.0.probability=" + probability)
                    .listIdsInState("E");
            assertTrue(infected.length > previous.size());
            assertTrue(previous.stream().allMatch(id -> Arrays.binarySearch(infected, id) >= 0));
            previous = LongStream.of(infected).boxed().toList();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "outputs.transitions=true",
                "layer_factors=[{layers='home', factor=1}]",
                "infectivity=1",
                "susceptibility={by='age', breaks=[200], values=[1, 1000]}",
                "interventions=[{type='closure', start=41, factor=50}]"
            })
    void ignoresBoundOfHazard(String override) throws IOException {
        Graph graph = createRandomGraph();
        for (String probability : List.of("0.05", "0.4")) {
            String rate = "transmissions.0.probability=" + probability;
            assertEquals(
                    ModelRun.runModel(graph, 40, SEIRS, rate, "weight_scale=0.9")
                            .listDigests(),
                    ModelRun.runModel(graph, 40, SEIRS, rate, "weight_scale=0.9", override)
                            .listDigests());
        }
    }

    @Test
    void appliesRateOfForkToAttemptsOfItsFirstTick() throws IOException {
        Graph graph = createPairs();
        long[] parent = ModelRun.runModel(graph, 6, PAIRS).getSeries("new_E");
        for (String override : List.of("transmissions.0.probability=1", "susceptibility=1e9", "infectivity=1e9")) {
            long[] infections = runFork(
                            graph, ModelRun.createScenario(2, PAIRS), ModelRun.createScenario(6, PAIRS, override))
                    .ticks
                    .stream()
                    .mapToLong(tick -> tick.counts().getOrDefault("new_E", 0L))
                    .toArray();

            assertArrayEquals(Arrays.copyOf(parent, 4), Arrays.copyOf(infections, 4), override);
            assertEquals(PAIR_COUNT, LongStream.of(infections).limit(5).sum(), override);
        }
    }

    @Test
    void redrawsPendingAttemptsInForkWithAnotherSeed() throws IOException {
        Graph graph = createPairs();
        Scenario scenario = ModelRun.createScenario(5, PAIRS);
        OutputRecorder fork =
                runFork(graph, ModelRun.createScenario(2, PAIRS), scenario.withOverrides(List.of("seed=2")));
        List<Long> parentDigests = ModelRun.runScenario(graph, scenario).listDigests();

        assertEquals(parentDigests.subList(0, 4), fork.digests.subList(0, 4));
        assertNotEquals(parentDigests.get(4), fork.digests.get(4));
        assertBinomial(
                PAIR_COUNT,
                1 - StrictMath.pow(0.9, 5),
                fork.ticks.getLast().counts().getOrDefault("E", 0L));
    }

    /** With the parent's random values, the shorter window would repeat the attempts that have already been sent. */
    @Test
    void drawsNewThresholdsIfForkEndsTerminalState() throws IOException {
        OutputRecorder fork = runFork(
                createPairs(),
                ModelRun.createScenario(9, PAIRS, "transitions=[]", "transmissions.0.probability=0.03"),
                ModelRun.createScenario(30, PAIRS, "transitions.0.dwell.ticks=10", "transmissions.0.probability=0.03"));

        assertBinomial(
                PAIR_COUNT,
                1 - StrictMath.pow(0.97, 20),
                fork.ticks.getLast().counts().getOrDefault("E", 0L));
    }

    @Test
    void refusesForkWithAnotherMethod() throws IOException {
        Graph graph = createRandomGraph();
        Scenario parent = ModelRun.createScenario(2, SEIRS);
        Scenario fork = ModelRun.createScenario(4, SEIRS, "transmission_method='per_tick'");

        String message = assertThrows(InvalidInputException.class, () -> runFork(graph, parent, fork))
                .toString();
        assertTrue(message.contains("must keep its parent's method, \"event\""), message);
    }

    private static OutputRecorder runFork(Graph graph, Scenario parent, Scenario fork) {
        return OutputRecorder.runReference(graph, OutputRecorder.loadLineage(graph, List.of(parent, fork)));
    }

    private Graph createPairs() throws IOException {
        return createGraph(
                2 * PAIR_COUNT,
                IntStream.range(0, PAIR_COUNT)
                        .mapToObj(pair -> new TestEdge(2L * pair, 2L * pair + 1))
                        .toList());
    }

    private Graph createRandomGraph() throws IOException {
        return createGraph(600, generateRandomEdges(600, 3000));
    }
}
