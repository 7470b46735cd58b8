package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphOrigin;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.graph.partition.Partitioner;
import io.tickgraph.graph.spill.SpillDirectory;
import io.tickgraph.graph.table.InputFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Converts a user's files into a graph directory. The heap holds data per vertex; edges, attribute values and text ids stay in
 * temporary files. The graph id depends on neither the order of the rows nor the number of threads.
 */
public final class GraphImporter {
    static final int HEAP_BYTES_PER_VERTEX = 48;

    private static final int MAX_DEFAULT_SHARD_COUNT = 256;
    private static final int VERTICES_AND_EDGES_PER_SHARD = 1_000_000;

    private GraphImporter() {}

    /**
     * Imports a graph and describes each stage to {@code progress} as it starts.
     *
     * @throws InvalidInputException if a file or an option is invalid or ambiguous; the output is then unchanged
     */
    public static ImportReport importGraph(ImportOptions options, Consumer<String> progress) throws IOException {
        if (options.shardCount != null) {
            InputChecks.checkRange("--shards", options.shardCount, 1, GraphManifest.MAX_SHARD_COUNT);
        }
        InputChecks.checkAtLeast("--skip-lines", options.skippedLineCount, 0);
        checkInput(
                Double.isFinite(options.weightScale) && options.weightScale > 0,
                "--weight-scale is %s, expected a positive number.",
                options.weightScale);
        GraphWriter.checkOutputDirectory(options.outputDirectory);
        try {
            return runPasses(options, progress);
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        } catch (OutOfMemoryError error) {
            throw new IOException(
                    "The import needs more memory: about 80 bytes per vertex and 100 per edge of the largest shard. "
                            + describeHeapLimit(),
                    error);
        }
    }

    static String describeHeapLimit() {
        return "The heap limit is " + (Runtime.getRuntime().maxMemory() >> 20)
                + " MiB; raise it with TICKGRAPH_JAVA_OPTIONS=-Xmx<size>.";
    }

    /** Defaults to the file system of the output, because the system's temporary directory is often small or in RAM. */
    private static Path findTemporaryDirectory(ImportOptions options) {
        if (options.temporaryDirectory != null) {
            return options.temporaryDirectory;
        }
        Path directory = options.outputDirectory.toAbsolutePath();
        while (!Files.isDirectory(directory)) {
            directory = Objects.requireNonNull(directory.getParent());
        }
        return directory;
    }

    /** Starts again whenever the ids require another {@link IdScheme}. */
    private static ImportReport runPasses(ImportOptions options, Consumer<String> progress) throws IOException {
        List<Path> edgeFiles = InputFiles.findParts(options.edgePaths);
        ImportFormat format = ImportFormat.resolveFormat(options.toTextFile(edgeFiles.getFirst()), options.format);
        IdType idType = format.hasFixedLayout() ? IdType.INTEGER : options.idType;
        IdScheme scheme = IdScheme.createInitialScheme(options);
        while (true) {
            progress.accept(
                    "Reading " + format.getOptionValue() + " input" + (scheme.isText() ? " with text ids" : ""));
            try (var spillDirectory = new SpillDirectory(findTemporaryDirectory(options))) {
                return runStages(
                        new ImportContext(options, spillDirectory, scheme, idType), edgeFiles, format, progress);
            } catch (IdScheme.ChangeException exception) {
                scheme = exception.requiredScheme;
            }
        }
    }

    private static ImportReport runStages(
            ImportContext context, List<Path> edgeFiles, ImportFormat format, Consumer<String> progress)
            throws IOException {
        IdScheme scheme = context.idParser().getScheme();
        if (scheme.isText()) {
            context.notes().add("All ids are text, because " + scheme.reason() + ".");
        } else if (scheme.kind() == IdScheme.Kind.SPELLED_INTEGER) {
            context.notes()
                    .add("The ids are integers, so outputs write 007 as 7. To keep the spelling, set --ids text.");
        }
        var parser = new InputParser(context, edgeFiles, format);
        ParsedGraph graph = parser.parseGraph();
        GraphOrigin origin = parser.describeOrigin();
        long edgeCount = graph.edges().countRecords();
        int shardCount = Objects.requireNonNullElse(
                context.options().shardCount, deriveShardCount(graph.ids().length, edgeCount));

        progress.accept("Partitioning " + graph.ids().length + " vertices and " + edgeCount + " edges");
        var partitioner = new Partitioner(graph.edges(), graph.degrees(), shardCount, context.spillDirectory());
        int attribute = parser.findPartitionAttribute(graph.schema());
        int[] shardByVertex = attribute < 0
                ? partitioner.partitionByEdges()
                : partitioner.partitionByValues(readAttribute(graph, attribute));

        progress.accept("Writing " + context.options().outputDirectory);
        GraphManifest manifest = new ShardAssembler(graph, shardByVertex, shardCount, context.spillDirectory())
                .writeGraph(
                        context.options().outputDirectory,
                        context.idSpellings().getTexts(),
                        scheme.reassignedNumbers(),
                        origin);
        return ImportReport.createReport(format, manifest, graph, shardByVertex, context.notes());
    }

    /** Returns the smallest power of two that gives shards of the target size, up to the default maximum. */
    static int deriveShardCount(long vertexCount, long edgeCount) {
        int shardCount = 1;
        while (shardCount < MAX_DEFAULT_SHARD_COUNT
                && (vertexCount + edgeCount) / shardCount > VERTICES_AND_EDGES_PER_SHARD) {
            shardCount *= 2;
        }
        return shardCount;
    }

    private static long[] readAttribute(ParsedGraph graph, int attribute) throws IOException {
        long[] values = new long[graph.ids().length];
        graph.people().readSegments(words -> {
            for (int offset = 0; offset < words.length; offset += graph.people().getWidth()) {
                values[(int) words[offset]] = words[offset + 1 + attribute];
            }
        });
        return values;
    }
}
