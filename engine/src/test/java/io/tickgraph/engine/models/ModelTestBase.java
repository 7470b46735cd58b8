package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.engine.models.naive.ContactTimes;
import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.ImportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Creates graphs and closes them after each test. A vertex has {@code age = id % 100} and {@code sex} f if its id is
 * even.
 */
abstract class ModelTestBase {
    static final int HOME = 0;
    static final int SCHOOL = 1;

    private static final int SHARD_COUNT = 3;

    record TestEdge(long source, long target, int layer, double weight) {
        TestEdge(long source, long target) {
            this(source, target, HOME, 1);
        }
    }

    @TempDir
    Path directory;

    private final List<Graph> graphs = new ArrayList<>();

    @AfterEach
    void closeGraphs() {
        graphs.forEach(Graph::close);
    }

    /** Returns uniformly random edges, alternately on both layers. */
    static List<TestEdge> generateRandomEdges(int vertexCount, int edgeCount) {
        var random = new SplittableRandom(1);
        return IntStream.range(0, edgeCount)
                .mapToObj(index -> new TestEdge(random.nextInt(vertexCount), random.nextInt(vertexCount), index % 2, 1))
                .toList();
    }

    /**
     * Asserts that {@code count} is within 4 standard deviations of the binomial mean; exact for probability 0 or 1.
     */
    static void assertBinomial(int trialCount, double probability, long count) {
        assertEquals(
                trialCount * probability, (double) count, 4 * Math.sqrt(trialCount * probability * (1 - probability)));
    }

    Graph createGraph(int vertexCount, List<TestEdge> edges) throws IOException {
        return createGraph(LongStream.range(0, vertexCount).toArray(), edges, false);
    }

    Graph createGraph(long[] vertexIds, List<TestEdge> edges, boolean directed) throws IOException {
        return createGraph(vertexIds, edges, directed, SHARD_COUNT);
    }

    /** Returns the attribute {@code region}, which has three values that are not consecutive. */
    static long getRegion(long vertexId) {
        return 1000 + vertexId / 7 % 3 * 70;
    }

    /** The graph has a {@code weight} attribute if any weight differs from 1. */
    Graph createGraph(long[] vertexIds, List<TestEdge> edges, boolean directed, int shardCount) throws IOException {
        return createGraph(vertexIds, edges, directed, shardCount, false);
    }

    /** With {@code hasTimes}, the edges also have the attributes of {@link ContactTimes#deriveTimes}. */
    Graph createGraph(long[] vertexIds, List<TestEdge> edges, boolean directed, int shardCount, boolean hasTimes)
            throws IOException {
        List<Attribute> attributes = List.of(
                Attribute.ofCategories("layer", List.of("home", "school")),
                Attribute.ofFloat("weight"),
                Attribute.ofInteger("start"),
                Attribute.ofFloat("end"),
                Attribute.ofInteger("start_hour"),
                Attribute.ofInteger("end_hour"),
                Attribute.ofCategories("weekdays", ContactTimes.WEEKDAY_LABELS));
        int attributeCount = hasTimes ? attributes.size() : edges.stream().allMatch(edge -> edge.weight() == 1) ? 1 : 2;
        var schema = new GraphSchema(
                directed,
                List.of(
                        Attribute.ofInteger("age"),
                        Attribute.ofCategories("sex", List.of("f", "m")),
                        Attribute.ofInteger("region")),
                attributes.subList(0, attributeCount));
        var rows = new GraphRows();
        for (long id : vertexIds) {
            rows.addVertex(id, (int) (id % shardCount), id % 100, id % 2, getRegion(id));
        }
        for (TestEdge edge : edges) {
            var times = ContactTimes.deriveTimes(edge.source(), edge.target());
            long[] values = {
                edge.layer(),
                Double.doubleToLongBits(edge.weight()),
                times.start(),
                Double.doubleToLongBits(times.end()),
                times.startHour(),
                times.endHour(),
                ContactTimes.WEEKDAY_LABELS.indexOf(times.weekdays())
            };
            rows.addEdge(edge.source(), edge.target(), Arrays.copyOf(values, attributeCount));
        }
        rows.writeGraph(getGraphPath(graphs.size()), schema, shardCount);
        return openNextGraph();
    }

    Graph generateRegionalGraph(int vertexCount) throws IOException {
        return generateRegionalGraph(vertexCount, true);
    }

    Graph generateRegionalGraph(int vertexCount, boolean weighted) throws IOException {
        String unweighted =
                GeneratorSpec.of(Profile.REGIONAL, vertexCount, SHARD_COUNT, 1).toJson();
        new GraphGenerator(
                        GeneratorSpec.parseJson(unweighted.replace("\"weighted\":false", "\"weighted\":" + weighted)))
                .writeGraph(getGraphPath(graphs.size()));
        return openNextGraph();
    }

    /** The output directory of {@code options} must be that of the next graph. */
    Graph importGraph(ImportOptions options) throws IOException {
        GraphImporter.importGraph(options, _ -> {});
        return openNextGraph();
    }

    Path getGraphPath(int index) {
        return directory.resolve("graph-" + index);
    }

    private Graph openNextGraph() {
        graphs.add(Graph.open(getGraphPath(graphs.size())));
        return graphs.getLast();
    }
}
