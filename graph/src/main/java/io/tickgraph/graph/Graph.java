package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/** A graph directory with all shards memory-mapped. Thread-safe; its shards are valid until it is closed. */
public final class Graph implements AutoCloseable {
    private static final int DIGEST_CHUNK_BYTES = 1 << 20;

    private final Arena arena;
    private final GraphManifest manifest;
    private final List<GraphShard> shards;

    private Graph(Arena arena, GraphManifest manifest, List<GraphShard> shards) {
        this.arena = arena;
        this.manifest = manifest;
        this.shards = shards;
    }

    /**
     * Maps all shard files and checks their structure and SHA-256, in parallel.
     *
     * @throws InvalidInputException if a file is missing, unreadable, malformed or corrupt
     */
    public static Graph open(Path directory) {
        GraphManifest manifest = GraphDirectory.readManifest(directory);
        Arena arena = Arena.ofShared();
        try {
            int threadCount = Runtime.getRuntime().availableProcessors();
            return new Graph(
                    arena,
                    manifest,
                    ShardTasks.mapShards(
                            manifest.shardCount(), threadCount, shard -> mapShard(directory, manifest, shard, arena)));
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

    public boolean containsVertex(long id) {
        return getShards().stream().anyMatch(shard -> shard.findVertex(id) >= 0);
    }

    @Override
    public void close() {
        arena.close();
    }

    private static GraphShard mapShard(Path directory, GraphManifest manifest, int shard, Arena arena)
            throws IOException {
        try (FileChannel channel = FileChannel.open(GraphDirectory.getShardPath(directory, shard))) {
            MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            String expected = manifest.shards().get(shard).sha256();
            String actual = computeSha256(file);
            checkInput(
                    actual.equals(expected),
                    "%s has SHA-256 %s, expected %s. Restore the file, or generate or import the graph again.",
                    GraphDirectory.getShardFileName(shard),
                    actual,
                    expected);
            return GraphShard.open(manifest, shard, file);
        }
    }

    private static String computeSha256(MemorySegment file) {
        MessageDigest digest = ShardFormat.createSha256();
        for (long offset = 0; offset < file.byteSize(); offset += DIGEST_CHUNK_BYTES) {
            digest.update(file.asSlice(offset, Math.min(DIGEST_CHUNK_BYTES, file.byteSize() - offset))
                    .asByteBuffer());
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
