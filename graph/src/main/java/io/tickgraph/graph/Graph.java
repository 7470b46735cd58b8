package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import com.sun.management.OperatingSystemMXBean;
import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A graph directory with all shards in memory. Thread-safe; its shards are valid until it is closed. */
public final class Graph implements AutoCloseable {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 4096;

    private final Arena arena;
    private final GraphManifest manifest;
    private final List<VerifiedFile> files;
    private final List<GraphShard> shards;

    private record VerifiedFile(MemorySegment content, long crc32c, GraphShard shard) {}

    private interface FileAccess {
        MemorySegment getContent(FileChannel channel, Arena arena) throws IOException;
    }

    private Graph(Arena arena, GraphManifest manifest, List<VerifiedFile> files) {
        this.arena = arena;
        this.manifest = manifest;
        this.files = files;
        shards = files.stream().map(VerifiedFile::shard).toList();
    }

    /**
     * Maps all shard files and checks their structure and SHA-256, in parallel. A later change of a file shows in
     * its mapping, so a computation of results uses {@link #load}.
     *
     * @throws InvalidInputException if a file is missing, unreadable, malformed or corrupt
     */
    public static Graph open(Path directory) {
        return openFiles(
                directory,
                GraphDirectory.readManifest(directory),
                (channel, arena) -> channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
    }

    /** Like {@link #open}, but verifies and keeps a private copy, which no later change of the directory affects. */
    public static Graph load(Path directory) {
        GraphManifest manifest = GraphDirectory.readManifest(directory);
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        checkInput(
                manifest.computeSizeBytes() < memoryBytes,
                "The graph %s needs %d MiB of memory, but this machine has %d MiB",
                directory,
                manifest.computeSizeBytes() >> 20,
                memoryBytes >> 20);
        return openFiles(directory, manifest, Graph::copyContent);
    }

    private static Graph openFiles(Path directory, GraphManifest manifest, FileAccess access) {
        Arena arena = Arena.ofShared();
        try {
            int threadCount = Runtime.getRuntime().availableProcessors();
            return new Graph(
                    arena,
                    manifest,
                    ShardTasks.mapShards(
                            manifest.shardCount(),
                            threadCount,
                            shard -> verifyFile(directory, manifest, shard, access, arena)));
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
        return files.stream().map(VerifiedFile::content).toList();
    }

    /** Throws if the graph in memory differs from the one that was verified, as it does after a bit flip. */
    public void checkUnchanged() throws IOException {
        for (VerifiedFile file : files) {
            var checksum = new CRC32C();
            forEachChunk(file.content(), checksum::update);
            if (checksum.getValue() != file.crc32c()) {
                throw new IOException("The copy of "
                        + GraphDirectory.getShardFileName(file.shard().getShardIndex())
                        + " in memory was corrupted, so the results were discarded. Repeat the command.");
            }
        }
    }

    public boolean containsVertex(long id) {
        return getShards().stream().anyMatch(shard -> shard.findVertex(id) >= 0);
    }

    @Override
    public void close() {
        arena.close();
    }

    private static VerifiedFile verifyFile(
            Path directory, GraphManifest manifest, int shard, FileAccess access, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(GraphDirectory.getShardPath(directory, shard))) {
            MemorySegment file = access.getContent(channel, arena);
            MessageDigest digest = ShardFormat.createSha256();
            var checksum = new CRC32C();
            forEachChunk(file, chunk -> {
                checksum.update(chunk);
                digest.update(chunk.rewind());
            });
            String expected = manifest.shards().get(shard).sha256();
            String actual = HexFormat.of().formatHex(digest.digest());
            checkInput(
                    actual.equals(expected),
                    "%s has SHA-256 %s, expected %s. Restore the file, or generate or import the graph again.",
                    GraphDirectory.getShardFileName(shard),
                    actual,
                    expected);
            return new VerifiedFile(file, checksum.getValue(), GraphShard.open(manifest, shard, file));
        }
    }

    /** A file that shrinks meanwhile leaves zeros in the copy, and fails its verification. */
    private static MemorySegment copyContent(FileChannel channel, Arena arena) throws IOException {
        MemorySegment copy = arena.allocate(channel.size(), PAGE_BYTES);
        long offset = 0;
        while (offset < copy.byteSize() && channel.read(getChunk(copy, offset)) >= 0) {
            offset = channel.position();
        }
        return copy;
    }

    private static void forEachChunk(MemorySegment file, Consumer<ByteBuffer> action) {
        for (long offset = 0; offset < file.byteSize(); offset += CHUNK_BYTES) {
            action.accept(getChunk(file, offset));
        }
    }

    private static ByteBuffer getChunk(MemorySegment file, long offset) {
        return file.asSlice(offset, Math.min(CHUNK_BYTES, file.byteSize() - offset))
                .asByteBuffer();
    }
}
