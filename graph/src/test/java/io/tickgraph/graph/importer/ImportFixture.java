package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.OutEdgeCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;

/** Writes input files, imports them, and reads the graph back as text. */
abstract class ImportFixture {
    interface VertexVisitor {
        void visitVertex(IdDictionary ids, GraphShard shard, int vertex);
    }

    @TempDir
    Path directory;

    Path writeFile(String name, String content) throws IOException {
        return writeFile(name, content.getBytes(StandardCharsets.UTF_8));
    }

    /** Compresses the content if {@code name} ends with .gz. */
    Path writeFile(String name, byte[] content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        try (OutputStream output = name.endsWith(".gz")
                ? new GZIPOutputStream(Files.newOutputStream(file))
                : Files.newOutputStream(file)) {
            output.write(content);
        }
        return file;
    }

    ImportOptions createOptions(Path edgePath) {
        return new ImportOptions(List.of(edgePath), directory.resolve("graph"));
    }

    ImportOptions createOptions(String name, String content) throws IOException {
        return createOptions(writeFile(name, content));
    }

    ImportOptions createDirectedOptions(String content) throws IOException {
        ImportOptions options = createOptions("edges.csv", content);
        options.directed = true;
        return options;
    }

    /** Writes the files parts/part-0, parts/part-1, ... */
    ImportOptions createPartOptions(String... contents) throws IOException {
        for (int index = 0; index < contents.length; index++) {
            writeFile("parts/part-" + index, contents[index]);
        }
        return createOptions(directory.resolve("parts"));
    }

    static ImportReport runImport(ImportOptions options) throws IOException {
        return GraphImporter.importGraph(options, _ -> {});
    }

    /** Returns every direction of every edge as {@code source>target name=value...}, sorted. */
    static List<String> importEdges(ImportOptions options) throws IOException {
        List<Attribute> attributes = runImport(options).manifest().schema().edgeAttributes();
        List<String> edges = new ArrayList<>();
        visitVertices(options, (ids, shard, vertex) -> {
            var cursor = new OutEdgeCursor(shard);
            cursor.resetToVertex(vertex);
            while (cursor.advanceEdge()) {
                edges.add(ids.formatId(shard.getVertexId(vertex)) + ">" + ids.formatId(cursor.getTargetId())
                        + formatValues(attributes, shard::getEdgeAttribute, cursor.getEdge()));
            }
        });
        return edges.stream().sorted().toList();
    }

    /** Returns every vertex as {@code id name=value...}, sorted. */
    static List<String> importPeople(ImportOptions options) throws IOException {
        List<Attribute> attributes = runImport(options).manifest().schema().vertexAttributes();
        List<String> people = new ArrayList<>();
        visitVertices(
                options,
                (ids, shard, vertex) -> people.add(ids.formatId(shard.getVertexId(vertex))
                        + formatValues(attributes, shard::getVertexAttribute, vertex)));
        return people.stream().sorted().toList();
    }

    static void visitVertices(ImportOptions options, VertexVisitor visitor) {
        try (Graph graph = Graph.open(options.outputDirectory)) {
            for (GraphShard shard : graph.getShards()) {
                IntStream.range(0, shard.getVertexCount())
                        .forEach(vertex -> visitor.visitVertex(graph.getIdDictionary(), shard, vertex));
            }
        }
    }

    static void assertRejected(ImportOptions options, String... expectedFragments) {
        assertContains(
                assertThrows(InvalidInputException.class, () -> runImport(options))
                        .toString(),
                expectedFragments);
    }

    static void assertContains(String text, String... expectedFragments) {
        for (String fragment : expectedFragments) {
            assertTrue(text.contains(fragment), "expected \"" + fragment + "\" in: " + text);
        }
    }

    private static String formatValues(List<Attribute> attributes, IntFunction<Column> columns, int index) {
        var text = new StringBuilder();
        for (int attributeIndex = 0; attributeIndex < attributes.size(); attributeIndex++) {
            Attribute attribute = attributes.get(attributeIndex);
            long value = columns.apply(attributeIndex).getLong(index);
            text.append(' ')
                    .append(attribute.name())
                    .append('=')
                    .append(
                            switch (attribute.type()) {
                                case INTEGER -> Long.toString(value);
                                case FLOAT -> Double.toString(Double.longBitsToDouble(value));
                                case CATEGORICAL -> "'" + attribute.categories().get((int) value) + "'";
                            });
        }
        return text.toString();
    }
}
