package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The content of a graph's file that had the expected SHA-256, and a cheaper checksum to detect later damage. */
record VerifiedFile(Path path, MemorySegment content, long crc32c) {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 4096;

    /** {@link #mapContent} or {@link #copyContent}. */
    interface Access {
        MemorySegment getContent(FileChannel channel, Arena arena) throws IOException;
    }

    static VerifiedFile open(Path path, String expectedSha256, Access access, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            MemorySegment content = access.getContent(channel, arena);
            MessageDigest digest = ShardFormat.createSha256();
            var checksum = new CRC32C();
            forEachChunk(content, chunk -> {
                checksum.update(chunk);
                digest.update(chunk.rewind());
            });
            String actualSha256 = HexFormat.of().formatHex(digest.digest());
            checkInput(
                    actualSha256.equals(expectedSha256),
                    "%s has SHA-256 %s, expected %s. Restore the file, or generate or import the graph again.",
                    path.getFileName(),
                    actualSha256,
                    expectedSha256);
            return new VerifiedFile(path, content, checksum.getValue());
        }
    }

    void checkUnchanged() throws IOException {
        var checksum = new CRC32C();
        forEachChunk(content, checksum::update);
        if (checksum.getValue() != crc32c) {
            throw new IOException("The copy of " + path.getFileName()
                    + " in memory was corrupted, so the results were discarded. Repeat the command.");
        }
    }

    static MemorySegment mapContent(FileChannel channel, Arena arena) throws IOException {
        return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }

    /** A file that shrinks meanwhile leaves zeros in the copy, and fails its verification. */
    static MemorySegment copyContent(FileChannel channel, Arena arena) throws IOException {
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
