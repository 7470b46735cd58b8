package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes a graph directory. An existing graph there is replaced only after all new files are durable. */
public final class GraphWriter {
    static final String LOCK_FILE_NAME = ".lock";
    static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern GRAPH_FILE_NAME =
            Pattern.compile("((graph|origin)\\.json|(shard|ids)-\\d{4}\\.bin)(\\.tmp)?");

    /** Produces shard files, usually with a {@link ShardWriter}. Called concurrently for different shards. */
    @FunctionalInterface
    public interface ShardSource {
        ShardStatistics writeShard(int shard, OutputStream output) throws IOException;
    }

    /** Produces id files. Called concurrently for different indexes. */
    @FunctionalInterface
    public interface IdFileSource {
        TextIdManifest.FileEntry writeIdFile(int index, OutputStream output) throws IOException;
    }

    /** The text ids of a graph to write; {@code fileCount} is 0 for integer ids. */
    public record TextIds(int fileCount, Map<String, Long> reassignedNumbers, IdFileSource source) {
        public static final TextIds NONE = new TextIds(0, Map.of(), (index, _) -> {
            throw new IndexOutOfBoundsException(index);
        });
    }

    @FunctionalInterface
    private interface Stager {
        GraphManifest stageFiles() throws IOException;
    }

    @FunctionalInterface
    private interface ContentWriter<T> {
        T writeContent(OutputStream output) throws IOException;
    }

    private GraphWriter() {}

    /** Requires {@code directory} to be absent, empty, or to hold only a complete or partly written graph. */
    public static void checkOutputDirectory(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        checkInput(Files.isDirectory(directory), "Cannot write a graph to %s: it is not a directory", directory);
        // Otherwise graph.json or origin.json is an unrelated file with the same name.
        boolean isGraph = Files.exists(GraphDirectory.getShardPath(directory, 0))
                || findManifest(directory).isPresent();
        for (String name : listFileNames(directory)) {
            boolean isGraphFile = GRAPH_FILE_NAME.matcher(name).matches() && (isGraph || !name.endsWith(".json"));
            checkInput(
                    isGraphFile || name.startsWith("."),
                    "Cannot write a graph to %s: it contains the unrelated file %s. Choose a new or empty directory.",
                    directory,
                    name);
        }
    }

    /** Writes all shards on {@code threadCount} threads, then the manifest. */
    public static GraphManifest writeGraph(
            Path directory, GraphSchema schema, int shardCount, int threadCount, ShardSource source)
            throws IOException {
        return writeGraph(directory, schema, shardCount, threadCount, source, TextIds.NONE, GraphOrigin.UNKNOWN);
    }

    /** Writes all shards and id files on {@code threadCount} threads, then the manifest. */
    public static GraphManifest writeGraph(
            Path directory,
            GraphSchema schema,
            int shardCount,
            int threadCount,
            ShardSource source,
            TextIds textIds,
            GraphOrigin origin)
            throws IOException {
        return replaceGraph(directory, () -> {
            List<ShardStatistics> shards = ShardTasks.mapShards(
                    shardCount,
                    threadCount,
                    shard -> stageFile(
                            GraphDirectory.getShardPath(directory, shard), output -> source.writeShard(shard, output)));
            List<TextIdManifest.FileEntry> idFiles = ShardTasks.mapShards(
                    textIds.fileCount(),
                    threadCount,
                    index -> stageFile(
                            GraphDirectory.getIdFilePath(directory, index),
                            output -> textIds.source().writeIdFile(index, output)));
            return GraphManifest.assembleFromFiles(
                            schema, shards, new TextIdManifest(idFiles, textIds.reassignedNumbers()))
                    .withOrigin(origin);
        });
    }

    /** Writes a graph without its shard files, unless {@code directory} already has that graph, of any origin. */
    public static void writeManifest(Path directory, GraphManifest manifest) throws IOException {
        if (!findManifest(directory).map(GraphManifest::graphId).equals(Optional.of(manifest.graphId()))) {
            replaceGraph(directory, () -> manifest);
        }
    }

    private static Optional<GraphManifest> findManifest(Path directory) {
        try {
            return Optional.of(GraphDirectory.readManifest(directory));
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
    }

    private static GraphManifest replaceGraph(Path directory, Stager stager) throws IOException {
        checkOutputDirectory(directory);
        Files.createDirectories(directory);
        Path lockPath = directory.resolve(LOCK_FILE_NAME);
        try (FileChannel lockFile = FileChannel.open(lockPath, CREATE, WRITE)) {
            checkInput(FileLocks.tryLock(lockFile, lockPath), "Another process is writing a graph to %s", directory);
            GraphReplacement.completeRenames(directory);
            deleteGraphFiles(directory, name -> name.endsWith(TEMPORARY_SUFFIX));
            try {
                GraphManifest manifest = stager.stageFiles();
                publishFiles(directory, manifest);
                return manifest;
            } finally {
                if (!GraphReplacement.isPending(directory)) {
                    deleteGraphFiles(directory, name -> name.endsWith(TEMPORARY_SUFFIX));
                }
            }
        }
    }

    private static <T> T stageFile(Path path, ContentWriter<T> writer) throws IOException {
        try (FileChannel channel =
                FileChannel.open(path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX), CREATE_NEW, WRITE)) {
            T entry = writer.writeContent(Channels.newOutputStream(channel));
            channel.force(true);
            return entry;
        }
    }

    private static void publishFiles(Path directory, GraphManifest manifest) throws IOException {
        byte[] json = manifest.withOrigin(GraphOrigin.UNKNOWN).toJson().getBytes(StandardCharsets.UTF_8);
        checkInput(
                json.length <= GraphDirectory.MAX_MANIFEST_BYTES,
                "The graph manifest has %d bytes, but the limit is %d. Omit text attributes with many distinct values.",
                json.length,
                GraphDirectory.MAX_MANIFEST_BYTES);
        Files.write(
                directory.resolve(GraphDirectory.MANIFEST_FILE_NAME + TEMPORARY_SUFFIX), json, CREATE_NEW, WRITE, SYNC);
        Path originPath = directory.resolve(GraphDirectory.ORIGIN_FILE_NAME);
        if (!manifest.origin().equals(GraphOrigin.UNKNOWN)) {
            Files.writeString(
                    Path.of(originPath + TEMPORARY_SUFFIX),
                    GraphJson.formatIndented(manifest.origin()) + "\n",
                    CREATE_NEW,
                    WRITE,
                    SYNC);
        }
        GraphReplacement.replaceFiles(directory, listStagedNames(directory));
    }

    /** Returns the names that the staged files will have. */
    static List<String> listStagedNames(Path directory) throws IOException {
        return listFileNames(directory).stream()
                .filter(name -> GRAPH_FILE_NAME.matcher(name).matches() && name.endsWith(TEMPORARY_SUFFIX))
                .map(name -> name.substring(0, name.length() - TEMPORARY_SUFFIX.length()))
                .sorted()
                .toList();
    }

    static void deleteGraphFiles(Path directory, Predicate<String> nameFilter) throws IOException {
        for (String name : listFileNames(directory)) {
            if (GRAPH_FILE_NAME.matcher(name).matches() && nameFilter.test(name)) {
                Files.delete(directory.resolve(name));
            }
        }
    }

    private static List<String> listFileNames(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }
}
