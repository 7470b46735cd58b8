package io.tickgraph.engine.results;

import io.tickgraph.engine.results.TableColumn.SqlType;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.OutEdgeCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Writes the edges and the people of a graph as tables, one shard after another. See {@link TableFile} for formats. */
public final class GraphExporter {
    private final Graph graph;
    private final IdDictionary ids;
    private final List<Attribute> attributes;
    private final List<List<String>> encodedLabels;

    private GraphExporter(Graph graph, List<Attribute> attributes) {
        this.graph = graph;
        this.attributes = attributes;
        ids = graph.getIdDictionary();
        encodedLabels = attributes.stream()
                .map(attribute -> attribute.categories().stream()
                        .map(CsvWriter::encodeText)
                        .toList())
                .toList();
    }

    /** Writes one row per edge; an undirected edge is written in one direction. */
    public static void writeEdges(Graph graph, Path file) throws IOException {
        var exporter = new GraphExporter(graph, graph.getManifest().schema().edgeAttributes());
        TableFile.writeTable(file, exporter.listColumns("source", "target"), exporter::writeEdgeRows);
    }

    /** Writes one row per vertex. The id column is named {@code id}, plus underscores if an attribute has that name. */
    public static void writePeople(Graph graph, Path file) throws IOException {
        GraphSchema schema = graph.getManifest().schema();
        var exporter = new GraphExporter(graph, schema.vertexAttributes());
        TableFile.writeTable(file, exporter.listColumns(deriveIdColumnName(schema)), exporter::writePersonRows);
    }

    public static String deriveIdColumnName(GraphSchema schema) {
        String name = "id";
        while (schema.findVertexAttribute(name) >= 0) {
            name += "_";
        }
        return name;
    }

    private List<TableColumn> listColumns(String... idColumnNames) {
        List<TableColumn> columns = new ArrayList<>();
        for (String name : idColumnNames) {
            columns.add(TableColumn.ofVertexId(name, ids));
        }
        for (Attribute attribute : attributes) {
            columns.add(new TableColumn(
                    attribute.name(),
                    switch (attribute.type()) {
                        case INTEGER -> SqlType.BIGINT;
                        case FLOAT -> SqlType.DOUBLE;
                        case CATEGORICAL -> SqlType.VARCHAR;
                    }));
        }
        return columns;
    }

    private void writeEdgeRows(CsvWriter csv) throws IOException {
        boolean directed = graph.getManifest().schema().directed();
        for (GraphShard shard : graph.getShards()) {
            var edges = new OutEdgeCursor(shard);
            for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
                long sourceId = shard.getVertexId(vertex);
                String encodedSource = encodeId(sourceId);
                for (edges.resetToVertex(vertex); edges.advanceEdge(); ) {
                    if (directed || sourceId <= edges.getTargetId()) {
                        csv.writeEncoded(encodedSource);
                        csv.writeEncoded(encodeId(edges.getTargetId()));
                        finishRow(csv, shard::getEdgeAttribute, edges.getEdge());
                    }
                }
            }
        }
        graph.checkUnchanged();
    }

    private void writePersonRows(CsvWriter csv) throws IOException {
        for (GraphShard shard : graph.getShards()) {
            for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
                csv.writeEncoded(encodeId(shard.getVertexId(vertex)));
                finishRow(csv, shard::getVertexAttribute, vertex);
            }
        }
        graph.checkUnchanged();
    }

    private String encodeId(long id) {
        return ids.hasTextIds() ? CsvWriter.encodeText(ids.formatId(id)) : Long.toString(id);
    }

    private void finishRow(CsvWriter csv, IntFunction<Column> columns, int element) throws IOException {
        for (int index = 0; index < attributes.size(); index++) {
            long value = columns.apply(index).getLong(element);
            switch (attributes.get(index).type()) {
                case INTEGER -> csv.writeLong(value);
                case FLOAT -> csv.writeEncoded(Double.toString(Double.longBitsToDouble(value)));
                case CATEGORICAL -> csv.writeEncoded(encodedLabels.get(index).get((int) value));
            }
        }
        csv.endRow();
    }
}
