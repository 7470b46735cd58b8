package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes a graph directory. An existing graph there is replaced only after all new files are durable. */
public final class GraphWriter {
    private static final String LOCK_FILE_NAME = ".lock";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern GRAPH_FILE_NAME = Pattern.compile("(graph\\.json|shard-\\d{4}\\.bin)(\\.tmp)?");

    /** Produces shard files, usually with a {@link ShardWriter}. Called concurrently for different shards. */
    @FunctionalInterface
    public interface ShardSource {
        ShardStatistics writeShard(int shard, OutputStream output) throws IOException;
    }

    @FunctionalInterface
    private interface Stager {
        GraphManifest stageShards() throws IOException;
    }

    private GraphWriter() {}

    /** Requires {@code directory} to be absent, empty, or to hold only a complete or partly written graph. */
    public static void checkOutputDirectory(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        checkInput(Files.isDirectory(directory), "Cannot write a graph to %s: it is not a directory", directory);
        // Otherwise graph.json is an unrelated file with the same name.
        boolean isGraph = Files.exists(GraphDirectory.getShardPath(directory, 0))
                || findManifest(directory).isPresent();
        for (String name : listFileNames(directory)) {
            boolean isGraphFile = name.equals(GraphDirectory.MANIFEST_FILE_NAME)
                    ? isGraph
                    : GRAPH_FILE_NAME.matcher(name).matches();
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
        return replaceGraph(
                directory,
                shardCount,
                () -> GraphManifest.assembleFromShards(
                        schema,
                        ShardTasks.mapShards(shardCount, threadCount, shard -> stageShard(directory, shard, source))));
    }

    /** Writes a graph without its shard files, unless {@code directory} already has {@code manifest}. */
    public static void writeManifest(Path directory, GraphManifest manifest) throws IOException {
        if (!findManifest(directory).equals(Optional.of(manifest))) {
            replaceGraph(directory, 0, () -> manifest);
        }
    }

    private static Optional<GraphManifest> findManifest(Path directory) {
        try {
            return Optional.of(GraphDirectory.readManifest(directory));
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
    }

    private static GraphManifest replaceGraph(Path directory, int shardFileCount, Stager stager) throws IOException {
        checkOutputDirectory(directory);
        Files.createDirectories(directory);
        try (FileChannel lockFile = FileChannel.open(directory.resolve(LOCK_FILE_NAME), CREATE, WRITE)) {
            checkInput(lockFile.tryLock() != null, "Another process is writing a graph to %s", directory);
            deleteGraphFiles(directory, name -> name.endsWith(TEMPORARY_SUFFIX));
            try {
                GraphManifest manifest = stager.stageShards();
                publishFiles(directory, manifest, shardFileCount);
                return manifest;
            } finally {
                deleteGraphFiles(directory, name -> name.endsWith(TEMPORARY_SUFFIX));
            }
        }
    }

    private static ShardStatistics stageShard(Path directory, int shard, ShardSource source) throws IOException {
        Path path = directory.resolve(GraphDirectory.getShardFileName(shard) + TEMPORARY_SUFFIX);
        try (FileChannel channel = FileChannel.open(path, CREATE_NEW, WRITE)) {
            ShardStatistics statistics = source.writeShard(shard, Channels.newOutputStream(channel));
            channel.force(true);
            return statistics;
        }
    }

    /** Renames the manifest last. After a crash between the renames, readers detect the mismatch by SHA-256. */
    private static void publishFiles(Path directory, GraphManifest manifest, int shardFileCount) throws IOException {
        byte[] json = manifest.toJson().getBytes(StandardCharsets.UTF_8);
        checkInput(
                json.length <= GraphDirectory.MAX_MANIFEST_BYTES,
                "The graph manifest has %d bytes, but the limit is %d. Omit text attributes with many distinct values.",
                json.length,
                GraphDirectory.MAX_MANIFEST_BYTES);
        Files.write(
                directory.resolve(GraphDirectory.MANIFEST_FILE_NAME + TEMPORARY_SUFFIX), json, CREATE_NEW, WRITE, SYNC);
        var publishedNames = new HashSet<String>();
        for (int shard = 0; shard <= shardFileCount; shard++) {
            String name =
                    shard < shardFileCount ? GraphDirectory.getShardFileName(shard) : GraphDirectory.MANIFEST_FILE_NAME;
            Files.move(directory.resolve(name + TEMPORARY_SUFFIX), directory.resolve(name), ATOMIC_MOVE);
            publishedNames.add(name);
        }
        deleteGraphFiles(directory, name -> !publishedNames.contains(name));
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private static void deleteGraphFiles(Path directory, Predicate<String> nameFilter) throws IOException {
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
