package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the algorithm models with sequential computations on an edge list. */
class GraphAlgorithmTest extends ModelTestBase {
    private static final int VERTEX_COUNT = 300;
    private static final List<TestEdge> EDGES = generateRandomEdges(VERTEX_COUNT, 540).stream()
            .map(edge -> new TestEdge(
                    edge.source(), edge.target(), HOME, (double) ((edge.source() * edge.target()) % 17) / 10))
            .toList();

    @Test
    void computesDepthsAndDistances() throws IOException {
        Graph graph = createDirectedGraph();
        for (int source = 0; source < 5; source++) {
            ModelRun bfs = ModelRun.runModel(graph, 60, "name = 'bfs'", "source=" + source);
            ModelRun sssp = ModelRun.runModel(graph, 60, "name = 'sssp'", "source=" + source);
            double[] depths = computeDistances(source, EDGES, edge -> 1);
            double[] distances = computeDistances(source, EDGES, TestEdge::weight);
            for (int id = 0; id < VERTEX_COUNT; id++) {
                assertEquals((long) depths[id], bfs.getFinalBits(id));
                assertEquals(distances[id], sssp.getFinalDouble(id));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "bfs, source=1, source=4, cannot change the source",
        "sssp, source=1, source=4, cannot change the source",
        "pagerank, iterations=3, iterations=8, last iteration in tick 3",
        "pagerank, iterations=3, damping=0.5, last iteration in tick 3",
        "pagerank, iterations=8, iterations=3, must exceed the fork's tick 3"
    })
    void refusesForkWhoseOverrideCannotTakeEffect(
            String name, String parameter, String override, String expectedMessage) throws IOException {
        Graph graph = createDirectedGraph();
        Scenario parent = ModelRun.createScenario(3, "name = '" + name + "'", parameter);
        Scenario unchanged = parent.withOverrides(List.of("ticks=9"));
        OutputRecorder.loadLineage(graph, List.of(parent, unchanged));

        List<Scenario> lineage = List.of(parent, unchanged.withOverrides(List.of("model." + override)));
        String message = assertThrows(InvalidInputException.class, () -> OutputRecorder.loadLineage(graph, lineage))
                .toString();
        assertTrue(message.contains(expectedMessage), message);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8})
    void forkBeforeLastIterationEqualsNewRun(int iterationCount) throws IOException {
        Graph graph = createDirectedGraph();
        Scenario parent = ModelRun.createScenario(3, "name = 'pagerank'", "iterations=5");
        Scenario fork = parent.withOverrides(List.of("ticks=9", "model.iterations=" + iterationCount));

        assertEquals(
                OutputRecorder.runReference(graph, OutputRecorder.loadLineage(graph, List.of(fork))).digests,
                OutputRecorder.runReference(graph, OutputRecorder.loadLineage(graph, List.of(parent, fork))).digests);
    }

    @Test
    void labelsComponentsWithSmallestId() throws IOException {
        List<TestEdge> edges = EDGES.subList(0, 170);
        ModelRun run = ModelRun.runModel(createGraph(VERTEX_COUNT, edges), 60, "name = 'wcc'");
        List<TestEdge> symmetricEdges = edges.stream()
                .flatMap(
                        edge -> Stream.of(edge, new TestEdge(/* source= */ edge.target(), /* target= */ edge.source())))
                .toList();
        for (int id = 0; id < VERTEX_COUNT; id++) {
            double[] distances = computeDistances(id, symmetricEdges, edge -> 0);
            assertEquals(
                    IntStream.range(0, VERTEX_COUNT)
                            .filter(other -> distances[other] == 0)
                            .min()
                            .orElseThrow(),
                    run.getFinalBits(id));
        }
        assertThrows(InvalidInputException.class, () -> ModelRun.runModel(createDirectedGraph(), 1, "name = 'wcc'"));
    }

    @Test
    void matchesPowerIteration() throws IOException {
        int[] degrees = new int[VERTEX_COUNT];
        EDGES.forEach(edge -> degrees[(int) edge.source()]++);
        double[] ranks = new double[VERTEX_COUNT];
        Arrays.fill(ranks, 1.0 / VERTEX_COUNT);
        for (int iteration = 0; iteration < 5; iteration++) {
            double[] previous = ranks.clone();
            double danglingRank = IntStream.range(0, VERTEX_COUNT)
                    .filter(id -> degrees[id] == 0)
                    .mapToDouble(id -> previous[id])
                    .sum();
            Arrays.fill(ranks, (0.15 + 0.85 * danglingRank) / VERTEX_COUNT);
            EDGES.forEach(edge ->
                    ranks[(int) edge.target()] += 0.85 * previous[(int) edge.source()] / degrees[(int) edge.source()]);
        }
        ModelRun run = ModelRun.runModel(createDirectedGraph(), 9, "name = 'pagerank'", "iterations=5");
        assertArrayEquals(
                ranks,
                LongStream.range(0, VERTEX_COUNT)
                        .mapToDouble(run::getFinalDouble)
                        .toArray(),
                1e-15);
    }

    private Graph createDirectedGraph() throws IOException {
        return createGraph(LongStream.range(0, VERTEX_COUNT).toArray(), EDGES, true);
    }

    /** Bellman-Ford. */
    private static double[] computeDistances(int source, List<TestEdge> edges, ToDoubleFunction<TestEdge> length) {
        double[] distances = new double[VERTEX_COUNT];
        Arrays.fill(distances, Double.POSITIVE_INFINITY);
        distances[source] = 0;
        for (int round = 0; round < VERTEX_COUNT; round++) {
            for (TestEdge edge : edges) {
                int target = (int) edge.target();
                distances[target] =
                        Math.min(distances[target], distances[(int) edge.source()] + length.applyAsDouble(edge));
            }
        }
        return distances;
    }
}
