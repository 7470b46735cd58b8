package io.tickgraph.results;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.OutEdgeCursor;
import io.tickgraph.results.TableColumn.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the edges and the people of a graph as tables, one shard after another. See {@link TableWriter} for formats. */
public final class GraphExporter {
    private GraphExporter() {}

    /**
     * Writes one row per edge, an undirected one in one direction, and one row per vertex. The vertices' id column is
     * named {@code id}, plus underscores if an attribute has that name. {@code listener} receives numbers of vertices.
     */
    public static void writeTables(Graph graph, Path edgeFile, Path peopleFile, ProgressListener listener)
            throws IOException {
        GraphSchema schema = graph.getManifest().schema();
        IdDictionary ids = graph.getIdDictionary();
        try (var edges = new TableWriter(
                        List.of(edgeFile), listFormats(ids, schema.edgeAttributes(), "source", "target"));
                var people = new TableWriter(
                        List.of(peopleFile), listFormats(ids, schema.vertexAttributes(), deriveIdColumnName(schema)))) {
            long vertexCount = graph.getManifest().vertexCount();
            long writtenCount = 0;
            for (GraphShard shard : graph.getShards()) {
                listener.reportProgress(writtenCount, vertexCount);
                writtenCount += shard.getVertexCount();
                appendEdges(edges, shard, schema);
                appendPeople(people, shard, schema);
            }
            // The encoders read the id files, so the check must follow them.
            edges.awaitRows();
            people.awaitRows();
            graph.checkUnchanged();
            edges.commitFiles();
            people.commitFiles();
            listener.reportProgress(vertexCount, vertexCount);
        }
    }

    /** Returns whether a column name, a label or a text id of {@code graph} contains a line break. */
    public static boolean hasLineBreaks(Graph graph) {
        GraphSchema schema = graph.getManifest().schema();
        IdDictionary ids = graph.getIdDictionary();
        Predicate<String> hasLineBreak = text -> text.contains("\n") || text.contains("\r");
        return Stream.concat(schema.vertexAttributes().stream(), schema.edgeAttributes().stream())
                        .anyMatch(attribute -> hasLineBreak.test(attribute.name())
                                || attribute.categories().stream().anyMatch(hasLineBreak))
                || (ids.hasTextIds()
                        && graph.getShards().stream()
                                .anyMatch(shard -> IntStream.range(0, shard.getVertexCount())
                                        .mapToObj(vertex -> ids.formatId(shard.getVertexId(vertex)))
                                        .anyMatch(hasLineBreak)));
    }

    public static String deriveIdColumnName(GraphSchema schema) {
        String name = "id";
        while (schema.findVertexAttribute(name) >= 0) {
            name += "_";
        }
        return name;
    }

    private static List<ColumnFormat> listFormats(
            IdDictionary ids, List<Attribute> attributes, String... idColumnNames) {
        List<ColumnFormat> formats = new ArrayList<>();
        for (String name : idColumnNames) {
            formats.add(ColumnFormat.ofVertexIds(name, ids));
        }
        for (Attribute attribute : attributes) {
            String name = attribute.name();
            formats.add(
                    switch (attribute.type()) {
                        case INTEGER -> ColumnFormat.ofNumbers(TableColumn.ofLong(name));
                        case FLOAT -> ColumnFormat.ofNumbers(new TableColumn(name, SqlType.DOUBLE));
                        case CATEGORICAL ->
                            ColumnFormat.ofLabels(new TableColumn(name, SqlType.VARCHAR), attribute.categories());
                    });
        }
        formats.set(0, formats.getFirst().withQuotedComments());
        return formats;
    }

    private static void appendEdges(TableWriter table, GraphShard shard, GraphSchema schema) throws IOException {
        Column[] attributes = IntStream.range(0, schema.edgeAttributes().size())
                .mapToObj(shard::getEdgeAttribute)
                .toArray(Column[]::new);
        long[] row = new long[2 + attributes.length];
        var edges = new OutEdgeCursor(shard);
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            row[0] = shard.getVertexId(vertex);
            for (edges.resetToVertex(vertex); edges.advanceEdge(); ) {
                row[1] = edges.getTargetId();
                if (schema.directed() || row[0] <= row[1]) {
                    appendRow(table, row, attributes, edges.getEdge());
                }
            }
        }
    }

    private static void appendPeople(TableWriter table, GraphShard shard, GraphSchema schema) throws IOException {
        Column[] attributes = IntStream.range(0, schema.vertexAttributes().size())
                .mapToObj(shard::getVertexAttribute)
                .toArray(Column[]::new);
        long[] row = new long[1 + attributes.length];
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            row[0] = shard.getVertexId(vertex);
            appendRow(table, row, attributes, vertex);
        }
    }

    /** Completes {@code row}, which starts with its ids, with the attributes of {@code element}. */
    private static void appendRow(TableWriter table, long[] row, Column[] attributes, int element) throws IOException {
        int idCount = row.length - attributes.length;
        for (int index = 0; index < attributes.length; index++) {
            row[idCount + index] = attributes[index].getLong(element);
        }
        table.appendRow(row);
    }
}
