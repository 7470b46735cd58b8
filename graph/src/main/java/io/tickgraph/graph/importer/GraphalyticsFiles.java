package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TableScanner;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** The files beside a Graphalytics edge file NAME.e: the vertex list NAME.v and the description NAME.properties. */
final class GraphalyticsFiles {
    private GraphalyticsFiles() {}

    static EdgeCollector readEdges(List<Path> files, ImportContext context) throws IOException {
        Path file = files.getFirst();
        boolean directed = context.options().isDirected(readDirected(file).orElse(false));
        EdgeCollector collector = EdgeListReader.readEdges(files, ImportFormat.GRAPHALYTICS, directed, context);
        String rowCount = Long.toString(collector.countEdges());
        String declaredCount = readProperty(file, "meta.edges").orElse(rowCount);
        checkInput(
                declaredCount.equals(rowCount),
                "%s has %s rows, but its .properties file declares meta.edges = %s. Check that the file is complete.",
                file,
                rowCount,
                declaredCount);
        return collector;
    }

    /** Returns the vertex list, its parts, or an empty list. */
    static List<Path> findVertexFiles(Path edgeFile) throws IOException {
        Optional<Path> file = findSibling(edgeFile, ".v").or(() -> findSibling(edgeFile, ".v.gz"));
        return file.isPresent() ? List.of(file.get()) : InputFiles.listNumberedParts(resolveSibling(edgeFile, ".v"));
    }

    static Optional<Boolean> readDirected(Path edgeFile) throws IOException {
        Optional<String> value = readProperty(edgeFile, "directed");
        checkInput(
                value.orElse("true").matches("(?i)true|false"),
                "The .properties file of %s has directed = %s, expected true or false.",
                edgeFile,
                value.orElse(""));
        return value.map(Boolean::parseBoolean);
    }

    private static Optional<String> readProperty(Path edgeFile, String keySuffix) throws IOException {
        Optional<Path> file = findSibling(edgeFile, ".properties");
        var properties = new Properties();
        if (file.isPresent()) {
            try (InputStream input = Files.newInputStream(file.get())) {
                properties.load(input);
            } catch (IllegalArgumentException exception) {
                throw new InvalidInputException(file.get() + ": " + exception.getMessage(), exception);
            }
        }
        String ownValue =
                properties.getProperty("graph." + InputFiles.getFileName(resolveSibling(edgeFile, "." + keySuffix)));
        List<String> values = ownValue != null
                ? List.of(ownValue.strip())
                : properties.stringPropertyNames().stream()
                        .filter(key -> key.endsWith("." + keySuffix))
                        .map(key -> properties.getProperty(key).strip())
                        .distinct()
                        .toList();
        checkInput(
                values.size() < 2,
                "The .properties file of %s has several values of %s, and none under this graph's name.",
                edgeFile,
                keySuffix);
        return values.stream().findFirst();
    }

    /** Adds the vertices of the vertex list, for an import whose people table is another file. */
    static void addVertices(List<Path> vertexFiles, ImportContext context) throws IOException {
        List<Table> tables = new TableOpener(context).openPeopleTables(vertexFiles);
        var store = new RecordStore(context.spillDirectory(), 1);
        TableScanner.scanRows(tables, part -> {
            IdColumn ids = IdColumn.of(tables.get(part), 0, "the id");
            var sink = new RecordSink(context, store);
            return sink.createHandler(row -> sink.startPerson(context.idParser().parseId(row, ids)));
        });
    }

    private static Optional<Path> findSibling(Path edgeFile, String extension) {
        return Optional.of(resolveSibling(edgeFile, extension)).filter(Files::isRegularFile);
    }

    private static Path resolveSibling(Path edgeFile, String extension) {
        String baseName = InputFiles.getFileName(edgeFile).replaceFirst("(?i)\\.e(\\.\\d+)?(\\.gz)?$", "");
        return edgeFile.resolveSibling(baseName + extension);
    }
}
