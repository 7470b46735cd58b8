package io.tickgraph.server.jar;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.HugePageMemory;
import io.tickgraph.storage.BlobFiles;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** The child's copy of a graph file. Memory that is shared with the worker would, by default, get no huge pages. */
final class GraphCopy implements AutoCloseable {
    private static final int CHECKSUM_RANGE_BYTES = 1 << 20;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment segment;
    private final CRC32C expectedChecksum = new CRC32C();
    private final MessageDigest receivedDigest = BlobFiles.createDigest();
    private long receivedBytes;

    GraphCopy(long sizeBytes) {
        segment = HugePageMemory.allocateSegment(arena, sizeBytes);
    }

    MemorySegment getSegment() {
        return segment;
    }

    boolean isComplete() {
        return receivedBytes == segment.byteSize();
    }

    void appendChunk(byte[] chunk) {
        expectedChecksum.update(chunk);
        segment.asSlice(receivedBytes).copyFrom(MemorySegment.ofArray(chunk));
        receivedDigest.update(chunk); // Last, so that it also covers a change before the checksum.
        receivedBytes += chunk.length;
    }

    /** The checksum derives from the received bytes, so it cannot reveal an earlier change. */
    void checkReceivedHash(String expectedSha256) {
        String sha256 = HexFormat.of().formatHex(receivedDigest.digest());
        if (!sha256.equals(expectedSha256)) {
            throw new CorruptStateException("The model's process received a graph file with sha256=" + sha256
                    + " instead of " + expectedSha256);
        }
    }

    boolean verifyContent() {
        var checksum = new CRC32C();
        for (long offset = 0; offset < receivedBytes; offset += CHECKSUM_RANGE_BYTES) {
            checksum.update(segment.asSlice(offset, Math.min(CHECKSUM_RANGE_BYTES, receivedBytes - offset))
                    .asByteBuffer());
        }
        return checksum.getValue() == expectedChecksum.getValue();
    }

    @Override
    public void close() {
        arena.close();
    }
}
