package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.GraphOrigin;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.table.InputFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the readers of one import's format and people table. */
final class InputParser {
    private final ImportContext context;
    private final ImportOptions options;
    private final List<Path> edgeFiles;
    private final List<Path> peopleFiles;
    private final ImportFormat format;
    private final @Nullable PeopleReader peopleReader;

    /** Reads the headers of the people table and checks the options against the format. */
    InputParser(ImportContext context, List<Path> edgeFiles, ImportFormat format) throws IOException {
        this.context = context;
        this.edgeFiles = edgeFiles;
        this.format = format;
        options = context.options();
        List<Path> givenPeopleFiles = InputFiles.findParts(options.peoplePaths);
        if (givenPeopleFiles.isEmpty() && format == ImportFormat.GRAPHALYTICS) {
            peopleFiles = GraphalyticsFiles.findVertexFiles(edgeFiles.getFirst());
            if (peopleFiles.isEmpty()) {
                context.notes().add("Found no .v file, so vertices without edges are absent. Give one with --people.");
            }
        } else {
            peopleFiles = givenPeopleFiles;
        }
        peopleReader = peopleFiles.isEmpty() ? null : new PeopleReader(peopleFiles, format, context);
        checkOptions();
    }

    GraphOrigin describeOrigin() throws IOException {
        return ImportOrigin.describeImport(options, format, edgeFiles, peopleFiles);
    }

    /** Rejects options that would have no effect. */
    private void checkOptions() {
        if (peopleReader == null) {
            checkInput(
                    options.partitionColumn == null || format == ImportFormat.SOCIOPATTERNS,
                    "--partition-by names a column of the people table. Set --people.");
            checkInput(
                    options.idColumn == null
                            && options.missingValue == null
                            && options.attributeColumns.isEmpty()
                            && options.categoricalColumns.isEmpty(),
                    "--id-column, --attributes, --categorical and --missing-value describe the people table. Set --people.");
        }
        if (format.hasFixedLayout()) {
            checkInput(
                    edgeFiles.size() == 1,
                    "The format %s takes one file, but %d are given.",
                    format.getOptionValue(),
                    edgeFiles.size());
            checkInput(
                    options.sourceColumn == null
                            && options.targetColumn == null
                            && options.delimiter == null
                            && options.hasHeader == null
                            && options.idType != IdType.TEXT
                            && options.skippedLineCount == 0,
                    "--source-column, --target-column, --delimiter, --header, --ids text and --skip-lines do not apply to the format %s.",
                    format.getOptionValue());
        }
        checkInput(
                !options.hasEdgeAttributes() || !(format.hasFixedLayout() || format == ImportFormat.EPIHIPER),
                "--edge-attributes and --edge-categorical do not apply to the format %s.",
                format.getOptionValue());
        if (format.hasFixedLayout() || format == ImportFormat.SOCIOPATTERNS) {
            checkInput(
                    Stream.of(options.weightColumn, options.layerColumn)
                            .allMatch(column -> column == null || column.equals(ImportOptions.NO_COLUMN)),
                    "In the format %s, --weight-column and --layer-column can only be none.",
                    format.getOptionValue());
        }
    }

    ParsedGraph parseGraph() throws IOException {
        if (peopleReader != null) {
            peopleReader.readPeople();
        }
        if (format == ImportFormat.GRAPHALYTICS && !options.peoplePaths.isEmpty()) {
            GraphalyticsFiles.addVertices(GraphalyticsFiles.findVertexFiles(edgeFiles.getFirst()), context);
        }
        var socioPatternsReader = new SocioPatternsReader(context);
        EdgeCollector edges = switch (format) {
            case CSV, PARQUET, SNAP -> EdgeListReader.readEdges(edgeFiles, format, options.isDirected(false), context);
            case GRAPHALYTICS -> GraphalyticsFiles.readEdges(edgeFiles, context);
            case SOCIOPATTERNS -> socioPatternsReader.readEdges(edgeFiles);
            case EPIHIPER -> EpiHiperReader.readEdges(edgeFiles, context);
            case MATRIX_MARKET -> MatrixMarketReader.readEdges(edgeFiles.getFirst(), context);
            case METIS -> MetisReader.readEdges(edgeFiles.getFirst(), context);
        };
        context.idParser().checkPlausibility();
        checkInput(context.vertexIndex().getVertexCount() > 0, "%s has a header but no edges.", edgeFiles.getFirst());
        AttributeRecords peopleFromEdges = socioPatternsReader.collectPeople();
        VertexIndex.Numbering numbering = context.vertexIndex().finishNumbering();
        context.idSpellings().checkCollisions(numbering.ids());
        AttributeRecords people = peopleReader == null ? peopleFromEdges : peopleReader.finishRecords(numbering);
        ParsedGraph graph = ParsedGraph.renumberRecords(numbering, people, edges.finishRecords(), edges.isDirected());
        if (peopleReader != null) {
            peopleReader.checkSharesIdsWithEdges(graph.degrees());
        }
        if (!edges.isDirected()) {
            checkUndirected(graph);
        }
        return graph;
    }

    /** Looks for evidence that rows which were read as undirected are directions. */
    private void checkUndirected(ParsedGraph graph) throws IOException {
        Path file = edgeFiles.getFirst();
        if (options.directed == null) {
            checkInput(
                    format != ImportFormat.SNAP || !graph.listsBothDirections(),
                    "%s lists every edge in both directions. Set --directed to import each contact once, or --undirected to import it twice.",
                    file);
            checkInput(
                    format != ImportFormat.GRAPHALYTICS
                            || (!graph.hasDescendingEdge()
                                    && !context.idParser().getScheme().isText())
                            || GraphalyticsFiles.readDirected(file).isPresent(),
                    "%s has no .properties file beside it that states the direction. Set --directed or --undirected.",
                    file);
        }
        if (graph.listsBothDirections()) {
            checkInput(
                    format != ImportFormat.MATRIX_MARKET || options.directed != null,
                    "%s is declared symmetric but stores both triangles. Change symmetric to general in line 1.",
                    file);
            context.notes()
                    .add(
                            "Every pair is listed in both directions, and each row is an undirected edge, so every contact counts twice. To count it once, set --directed.");
        }
    }

    /** Returns the index of the vertex attribute that {@code --partition-by} names, or -1 if the option is not set. */
    int findPartitionAttribute(GraphSchema schema) {
        if (options.partitionColumn == null) {
            return -1;
        }
        int attribute = schema.findVertexAttribute(
                peopleReader == null
                        ? options.partitionColumn.toLowerCase(Locale.ROOT)
                        : peopleReader.getPartitionAttributeName());
        checkInput(
                attribute >= 0,
                "--partition-by %s is not an attribute of the people. Set --people.",
                options.partitionColumn);
        return attribute;
    }
}
