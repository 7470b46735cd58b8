package io.tickgraph.cli.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.IdType;
import io.tickgraph.graph.importer.ImportFormat;
import io.tickgraph.graph.importer.ImportOptions;
import io.tickgraph.graph.importer.ImportReport;
import io.tickgraph.graph.importer.SimilarLabels;
import io.tickgraph.graph.table.Delimiter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tickgraph graph import}. */
@Command(
        name = "import",
        description = "Convert an edge list and an optional people table into a graph.",
        sortOptions = false,
        footer = "%nA COLUMN is a header name or a position counted from 1.")
public final class ImportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "EDGES",
            arity = "1..*",
            description = "Edge files, plain or gzipped, or a directory of parts.")
    private List<Path> edgePaths;

    @Option(names = "--output", paramLabel = "GRAPH", required = true, description = "Directory to write the graph to.")
    private Path outputDirectory;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description =
                    "csv, parquet, snap, sociopatterns, epihiper, matrix-market, metis or graphalytics. Default: detected.")
    private @Nullable String format;

    @Option(names = "--directed", description = "A row carries signals from its source to its target only.")
    private boolean directed;

    @Option(
            names = "--undirected",
            description = "A row carries signals both ways. Default, unless the file states a direction.")
    private boolean undirected;

    @Option(names = "--source-column", paramLabel = "COLUMN", description = "Column of the source ids.")
    private @Nullable String sourceColumn;

    @Option(names = "--target-column", paramLabel = "COLUMN", description = "Column of the target ids.")
    private @Nullable String targetColumn;

    @Option(
            names = "--weight-column",
            paramLabel = "COLUMN",
            description = "Column of the edge weights, or none. Default: weight, if present.")
    private @Nullable String weightColumn;

    @Option(names = "--weight-scale", paramLabel = "FACTOR", description = "Multiplies every weight. Default: 1.")
    private double weightScale = 1;

    @Option(
            names = "--layer-column",
            paramLabel = "COLUMN",
            description = "Column of the contact layers, or none. Default: layer, if present.")
    private @Nullable String layerColumn;

    @Option(
            names = "--layer-first",
            description =
                    "Order repeated edges by layer and then by weight, as graph generate does. Default: by weight first.")
    private boolean storesLayerFirst;

    @Option(
            names = "--edge-attributes",
            paramLabel = "COLUMN",
            split = ",",
            description = "Further columns of EDGES to import, such as the times of contacts. Default: none.")
    private List<String> edgeAttributeColumns = new ArrayList<>();

    @Option(
            names = "--edge-categorical",
            paramLabel = "COLUMN",
            split = ",",
            description = "Further columns of EDGES to import as labels even if they hold numbers.")
    private List<String> edgeCategoricalColumns = new ArrayList<>();

    @Option(
            names = "--delimiter",
            paramLabel = "NAME",
            description = "Separator in EDGES: comma, semicolon, tab, pipe or whitespace. Default: detected.")
    private @Nullable String delimiter;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Encoding of all text input, such as windows-1252 or UTF-16. Default: UTF-8.")
    private String encoding = "UTF-8";

    @Option(
            names = "--header",
            negatable = true,
            description = "Whether each edge file has a header. Default: detected.")
    private @Nullable Boolean hasHeader;

    @Option(names = "--skip-lines", paramLabel = "N", description = "Lines to ignore at the start of each edge file.")
    private int skippedLineCount;

    @Option(names = "--decimal-comma", description = "Weights and attributes are written as in 0,5 and 1.200,5.")
    private boolean usesDecimalComma;

    @Option(names = "--decimal-point", description = "A number such as 1.200 has a decimal point.")
    private boolean usesDecimalPoint;

    @Option(
            names = "--escaped-formulas",
            description = "Remove the apostrophe from text such as '=1 and '+65y, which tickgraph's CSV files add.")
    private boolean hasEscapedFormulas;

    @Option(names = "--multiline-fields", description = "Accept quoted fields that contain line breaks.")
    private boolean hasMultilineFields;

    @Option(
            names = "--ids",
            paramLabel = "integer|text",
            description = "integer: 007 and 7 are one id. text: every id is kept as written. Default: inferred.")
    private @Nullable IdType idType;

    @Option(
            names = "--people",
            paramLabel = "FILE",
            description = "Table with an id and attributes per person. Repeat for parts.")
    private List<Path> peoplePaths = new ArrayList<>();

    @Option(names = "--id-column", paramLabel = "COLUMN", description = "Column of the ids in the people table.")
    private @Nullable String idColumn;

    @Option(
            names = "--attributes",
            paramLabel = "COLUMN",
            split = ",",
            description = "Columns of the people table to import. Default: all.")
    private List<String> attributeColumns = new ArrayList<>();

    @Option(
            names = "--categorical",
            paramLabel = "COLUMN",
            split = ",",
            description = "Columns of the people table to import as labels even if they hold numbers.")
    private List<String> categoricalColumns = new ArrayList<>();

    @Option(
            names = "--missing-value",
            paramLabel = "INTEGER",
            description = "Replaces absent values of numeric attributes. Default: they are errors.")
    private @Nullable Long missingValue;

    @Option(
            names = "--similar-labels",
            paramLabel = "merge|keep",
            description = "For labels such as School and school. Default: they are an error.")
    private SimilarLabels similarLabels = SimilarLabels.REFUSE;

    @Option(
            names = "--partition-by",
            paramLabel = "COLUMN",
            description =
                    "Keep people with equal values in one shard, where balance permits. Default: partition by the edges.")
    private @Nullable String partitionColumn;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Number of shards. Default: 1 to 256, by the size of the graph.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description = "Directory for temporary files. Default: on the file system of GRAPH.")
    private @Nullable Path temporaryDirectory;

    @Override
    public Integer call() throws IOException {
        long startNanos = System.nanoTime();
        Consumer<String> progress = stage -> spec.commandLine()
                .getErr()
                .printf(Locale.ROOT, "[%6.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, stage);
        ImportReport report = GraphImporter.importGraph(buildOptions(), progress);
        progress.accept("Imported " + outputDirectory);
        spec.commandLine().getOut().append(report.formatText()).flush();
        return 0;
    }

    private Charset parseEncoding() {
        try {
            return Charset.forName(encoding);
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(
                    "--encoding " + encoding
                            + " is unknown. Examples: UTF-8, UTF-16, windows-1252, ISO-8859-1, Shift_JIS.",
                    exception);
        }
    }

    /** A shell expands {@code --people parts/*} to several arguments, of which the option takes only the first. */
    private void checkNoPathFollowsPeople() {
        List<String> arguments = spec.commandLine().getParseResult().originalArgs();
        for (int index = 2; index < arguments.size() && edgePaths.size() > 1; index++) {
            checkInput(
                    !arguments.get(index - 2).equals("--people")
                            || arguments.get(index).startsWith("-"),
                    "%s could be edges or another part of --people. Quote the pattern or repeat --people for each"
                            + " part, and put the edge files before the option.",
                    arguments.get(index));
        }
    }

    private ImportOptions buildOptions() {
        checkNoPathFollowsPeople();
        checkInput(!(directed && undirected), "--directed and --undirected are mutually exclusive.");
        checkInput(
                !(usesDecimalComma && usesDecimalPoint), "--decimal-comma and --decimal-point are mutually exclusive.");
        var options = new ImportOptions(edgePaths, outputDirectory);
        options.format = format == null ? null : ImportFormat.parseFormat(format);
        options.directed = (directed || undirected) ? Boolean.valueOf(directed) : null;
        options.sourceColumn = sourceColumn;
        options.targetColumn = targetColumn;
        options.weightColumn = weightColumn;
        options.storesLayerFirst = storesLayerFirst;
        options.edgeAttributeColumns = edgeAttributeColumns;
        options.edgeCategoricalColumns = edgeCategoricalColumns;
        options.weightScale = weightScale;
        options.layerColumn = layerColumn;
        options.delimiter = delimiter == null ? null : Delimiter.parseDelimiter(delimiter);
        options.skippedLineCount = skippedLineCount;
        options.usesDecimalComma = (usesDecimalComma || usesDecimalPoint) ? Boolean.valueOf(usesDecimalComma) : null;
        options.encoding = parseEncoding();
        options.hasHeader = hasHeader;
        options.hasEscapedFormulas = hasEscapedFormulas;
        options.hasMultilineFields = hasMultilineFields;
        options.idType = idType;
        options.peoplePaths = peoplePaths;
        options.idColumn = idColumn;
        options.attributeColumns = attributeColumns;
        options.categoricalColumns = categoricalColumns;
        options.missingValue = missingValue;
        options.similarLabels = similarLabels;
        options.partitionColumn = partitionColumn;
        options.shardCount = shardCount;
        options.temporaryDirectory = temporaryDirectory;
        return options;
    }
}
