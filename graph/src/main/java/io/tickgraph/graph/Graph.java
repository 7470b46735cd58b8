package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import com.sun.management.OperatingSystemMXBean;
import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A graph directory with all shards in memory. Thread-safe; its shards are valid until it is closed. */
public final class Graph implements AutoCloseable {
    private final Arena arena;
    private final GraphManifest manifest;
    private final List<VerifiedFile> shardFiles;
    private final List<GraphShard> shards;
    private final List<VerifiedFile> idFiles;
    private final IdDictionary idDictionary;

    private Graph(
            GraphManifest manifest,
            IntFunction<Path> shardPaths,
            IntFunction<Path> idPaths,
            VerifiedFile.Access access,
            Arena arena)
            throws IOException {
        this.arena = arena;
        this.manifest = manifest;
        record OpenedShard(VerifiedFile file, GraphShard shard) {}
        List<OpenedShard> opened =
                ShardTasks.mapShards(manifest.shardCount(), Runtime.getRuntime().availableProcessors(), shard -> {
                    VerifiedFile file = VerifiedFile.open(
                            shardPaths.apply(shard),
                            manifest.shards().get(shard).sha256(),
                            access,
                            arena);
                    return new OpenedShard(file, GraphShard.open(manifest, shard, file.content()));
                });
        shardFiles = opened.stream().map(OpenedShard::file).toList();
        shards = opened.stream().map(OpenedShard::shard).toList();
        idFiles = IdDictionary.verifyFiles(manifest, idPaths, access, arena);
        idDictionary = IdDictionary.of(manifest, idFiles);
    }

    /**
     * Maps all files and checks their structure and SHA-256, in parallel. A later change of a file shows in
     * its mapping, so a computation of results uses {@link #load}.
     *
     * @throws InvalidInputException if a file is missing, unreadable, malformed or corrupt
     */
    public static Graph open(Path directory) {
        return openFiles(directory, GraphDirectory.readManifest(directory), VerifiedFile::mapContent);
    }

    /** Like {@link #open}, but verifies and keeps a private copy, which no later change of the directory affects. */
    public static Graph load(Path directory) {
        return copyFiles(directory, GraphDirectory.readManifest(directory));
    }

    /**
     * Like {@link #load}, for the graph of a run, in any sharding.
     *
     * @param expectedOrigin tells the user of another graph how to create the right one
     */
    public static Graph loadWithContent(Path directory, String expectedContentHash, GraphOrigin expectedOrigin) {
        GraphManifest manifest = GraphDirectory.readManifest(directory);
        checkInput(
                manifest.contentHash().equals(expectedContentHash),
                "%s is not the run's graph: it has content_hash %s, expected %s. The origin of the run's graph: %s",
                directory,
                manifest.contentHash(),
                expectedContentHash,
                expectedOrigin.formatText());
        return copyFiles(directory, manifest);
    }

    /** Like {@link #load}, for files outside a graph directory. */
    public static Graph loadFiles(GraphManifest manifest, IntFunction<Path> shardPaths, IntFunction<Path> idPaths)
            throws IOException {
        Arena arena = Arena.ofShared();
        try {
            return new Graph(manifest, shardPaths, idPaths, VerifiedFile::copyContent, arena);
        } catch (IOException | RuntimeException exception) {
            arena.close();
            throw exception;
        }
    }

    private static Graph copyFiles(Path directory, GraphManifest manifest) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        checkInput(
                manifest.computeSizeBytes() < memoryBytes,
                "The graph %s needs %d MiB of memory, but this machine has %d MiB",
                directory,
                manifest.computeSizeBytes() >> 20,
                memoryBytes >> 20);
        return openFiles(directory, manifest, VerifiedFile::copyContent);
    }

    private static Graph openFiles(Path directory, GraphManifest manifest, VerifiedFile.Access access) {
        Arena arena = Arena.ofShared();
        try {
            return new Graph(
                    manifest,
                    shard -> GraphDirectory.getShardPath(directory, shard),
                    index -> GraphDirectory.getIdFilePath(directory, index),
                    access,
                    arena);
        } catch (IOException exception) {
            arena.close();
            throw new InvalidInputException("Cannot read graph " + directory + ": " + exception, exception);
        } catch (InvalidInputException exception) {
            arena.close();
            throw new InvalidInputException(directory + ": " + exception.getMessage(), exception);
        }
    }

    public GraphManifest getManifest() {
        return manifest;
    }

    public GraphShard getShard(int shard) {
        return shards.get(shard);
    }

    public List<GraphShard> getShards() {
        return shards;
    }

    /** Returns the content of the shard files, in shard order. */
    public List<MemorySegment> listShardFiles() {
        return shardFiles.stream().map(VerifiedFile::content).toList();
    }

    /** Throws if the graph in memory differs from the one that was verified, as it does after a bit flip. */
    public void checkUnchanged() throws IOException {
        for (VerifiedFile file :
                Stream.concat(shardFiles.stream(), idFiles.stream()).toList()) {
            file.checkUnchanged();
        }
    }

    public IdDictionary getIdDictionary() {
        return idDictionary;
    }

    public boolean containsVertex(long id) {
        return getShards().stream().anyMatch(shard -> shard.findVertex(id) >= 0);
    }

    @Override
    public void close() {
        arena.close();
    }
}
