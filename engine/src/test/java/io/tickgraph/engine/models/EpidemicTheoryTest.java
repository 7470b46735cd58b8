package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the epidemic model with exact results. docs/validation.md reports the printed values. */
@ParameterizedClass
@ValueSource(strings = {"per_tick", "event"})
class EpidemicTheoryTest extends ModelTestBase {
    private static final int PERSON_COUNT = 100_000;
    private static final String SIR = """
            name = "epidemic"
            states = ["S", "I", "R"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.2 }]
            transitions = [{ from = "I", to = "R", dwell = { distribution = "fixed", ticks = 1 } }]
            seeds = [{ state = "I", count = 30 }]
            """;

    private final String methodOverride;

    EpidemicTheoryTest(String method) {
        methodOverride = "transmission_method='" + method + "'";
    }

    @ParameterizedTest
    @CsvSource({
        "poisson, 10, 0.15, 0.582812",
        "poisson, 10, 0.2, 0.796812",
        "poisson, 10, 0.3, 0.940480",
        "regular, 4, 0.5, 0.854102",
        "regular, 10, 0.2, 0.818747",
        "regular, 30, 0.05, 0.575599"
    })
    void matchesPercolationFinalSize(String kind, int degree, double transmissibility, double expectedSize)
            throws IOException {
        Graph graph = createGraph(
                PERSON_COUNT,
                kind.equals("regular")
                        ? generateRegularEdges(degree)
                        : generateRandomEdges(PERSON_COUNT, PERSON_COUNT * degree / 2));
        ModelRun run = ModelRun.runModel(
                graph,
                160,
                SIR,
                methodOverride,
                "transitions.0.dwell.ticks=3",
                "transmissions.0.probability=" + (1 - StrictMath.cbrt(1 - transmissibility)));
        double size = (double) run.getFinalCount("R") / PERSON_COUNT;
        System.out.printf(
                "%s degree=%d T=%s: expected %s, measured %s%n", kind, degree, transmissibility, expectedSize, size);
        assertEquals(0, run.getFinalCount("I"));
        // The asymptotic standard deviation of the giant component of a Poisson graph; regular graphs are close to it.
        double deviation = Math.sqrt(expectedSize * (1 - expectedSize) / PERSON_COUNT)
                / (1 - degree * transmissibility * (1 - expectedSize));
        assertEquals(expectedSize, size, 4 * deviation);
    }

    @Test
    void matchesReedFrostDistribution() throws IOException {
        int householdCount = 40_000;
        var edges = new ArrayList<TestEdge>();
        for (int person = 0; person < 5 * householdCount; person++) {
            for (int other = person - person % 5; other < person; other++) {
                edges.add(new TestEdge(other, person));
            }
        }
        List<Integer> firstMemberAges =
                IntStream.range(0, 20).mapToObj(index -> 5 * index).toList();
        ModelRun run = ModelRun.runModel(
                createGraph(5 * householdCount, edges),
                5,
                SIR,
                methodOverride,
                "seeds=[{state='I', fraction=1, where={age=" + firstMemberAges + "}}]");
        int[] caseCounts = new int[householdCount];
        Arrays.stream(run.listIdsInState("R")).forEach(id -> caseCounts[(int) (id / 5)]++);
        int[] frequencies = new int[5];
        Arrays.stream(caseCounts).forEach(caseCount -> frequencies[caseCount - 1]++);
        System.out.println("Reed-Frost households by further cases: " + Arrays.toString(frequencies));
        double[] expected = {0.409600, 0.209715, 0.163578, 0.135161, 0.081945};
        for (int furtherCases = 0; furtherCases < expected.length; furtherCases++) {
            assertBinomial(householdCount, expected[furtherCases], frequencies[furtherCases]);
        }
    }

    /** Pairs {@code degree} half-edges of each person at random (the configuration model). */
    private static List<TestEdge> generateRegularEdges(int degree) {
        var endpoints = new ArrayList<>(IntStream.range(0, PERSON_COUNT * degree)
                .mapToObj(index -> index / degree)
                .toList());
        Collections.shuffle(endpoints, new SplittableRandom(1));
        return IntStream.range(0, endpoints.size() / 2)
                .mapToObj(index -> new TestEdge(endpoints.get(2 * index), endpoints.get(2 * index + 1)))
                .toList();
    }
}
