package io.tickgraph.testing;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.ShardWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;

/**
 * A small graph for a {@link ModelHarness}. An attribute is a category if its values are strings, an integer if they are
 * {@link Integer} or {@link Long}, and otherwise real. Every vertex or edge must have each attribute that any other has.
 */
public final class LiteralGraph {
    private record EdgeRow(long sourceId, long targetId, Map<String, ?> attributes) {}

    private final boolean directed;
    private final SortedMap<Long, Map<String, ?>> vertices = new TreeMap<>();
    private final List<EdgeRow> edges = new ArrayList<>();

    private LiteralGraph(boolean directed) {
        this.directed = directed;
    }

    public static LiteralGraph createUndirected() {
        return new LiteralGraph(false);
    }

    public static LiteralGraph createDirected() {
        return new LiteralGraph(true);
    }

    /** Adds a vertex, or sets the attributes of one that an edge has added. */
    public LiteralGraph addVertex(long id, Map<String, ?> attributes) {
        if (id < 0) {
            throw new IllegalArgumentException("A vertex id must not be negative, found " + id);
        }
        vertices.put(id, Map.copyOf(attributes));
        return this;
    }

    public LiteralGraph addEdge(long sourceId, long targetId) {
        return addEdge(sourceId, targetId, Map.of());
    }

    /** Adds an edge, and each of its ends that the graph lacks. */
    public LiteralGraph addEdge(long sourceId, long targetId, Map<String, ?> attributes) {
        LongStream.of(sourceId, targetId).forEach(id -> addVertex(id, vertices.getOrDefault(id, Map.of())));
        edges.add(new EdgeRow(sourceId, targetId, Map.copyOf(attributes)));
        return this;
    }

    /** Writes the graph to a temporary directory and loads it, so that a model sees what it would after an import. */
    Graph loadGraph() throws IOException {
        var schema = new GraphSchema(
                directed,
                inferAttributes(vertices.values()),
                inferAttributes(
                        edges.stream().<Map<String, ?>>map(EdgeRow::attributes).toList()));
        Path directory = Files.createTempDirectory("tickgraph-literal");
        try {
            GraphWriter.writeGraph(
                    directory.resolve("graph"),
                    schema,
                    1,
                    1,
                    (_, output) -> createWriter(schema).writeTo(output));
            return Graph.load(directory.resolve("graph"));
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    private ShardWriter createWriter(GraphSchema schema) {
        var writer = new ShardWriter(
                schema,
                0,
                1,
                vertices.keySet().stream().mapToLong(Long::longValue).toArray());
        List<Map<String, ?>> rows = List.copyOf(vertices.values());
        for (int vertex = 0; vertex < rows.size(); vertex++) {
            long[] values = encodeValues(schema.vertexAttributes(), rows.get(vertex));
            for (int attribute = 0; attribute < values.length; attribute++) {
                writer.setVertexAttribute(attribute, vertex, values[attribute]);
            }
        }
        edges.forEach(edge -> writer.addEdge(
                edge.sourceId, 0, edge.targetId, 0, encodeValues(schema.edgeAttributes(), edge.attributes)));
        return writer;
    }

    private static List<Attribute> inferAttributes(Collection<Map<String, ?>> rows) {
        return rows.stream()
                .flatMap(row -> row.keySet().stream())
                .distinct()
                .sorted()
                .map(name -> inferAttribute(name, rows))
                .toList();
    }

    private static Attribute inferAttribute(String name, Collection<Map<String, ?>> rows) {
        if (rows.stream().allMatch(row -> row.get(name) instanceof String)) {
            return Attribute.ofCategories(
                    name,
                    rows.stream().map(row -> String.valueOf(row.get(name))).toList());
        }
        if (!rows.stream().allMatch(row -> row.get(name) instanceof Number)) {
            throw new IllegalArgumentException(
                    "The attribute '" + name + "' must be a number everywhere or a string everywhere");
        }
        return rows.stream().allMatch(row -> row.get(name) instanceof Integer || row.get(name) instanceof Long)
                ? Attribute.ofInteger(name)
                : Attribute.ofFloat(name);
    }

    private static long[] encodeValues(List<Attribute> attributes, Map<String, ?> row) {
        return attributes.stream()
                .mapToLong(attribute -> {
                    Object value = Objects.requireNonNull(row.get(attribute.name()));
                    return switch (attribute.type()) {
                        case INTEGER -> ((Number) value).longValue();
                        case FLOAT -> Double.doubleToLongBits(((Number) value).doubleValue());
                        case CATEGORICAL -> attribute.findCategory((String) value);
                    };
                })
                .toArray();
    }
}
