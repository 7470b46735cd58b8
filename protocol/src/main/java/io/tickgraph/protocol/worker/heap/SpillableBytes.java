package io.tickgraph.protocol.worker.heap;

import io.tickgraph.protocol.worker.replica.TemporaryFile;
import io.tickgraph.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The immutable content of an outbox, a received frame or output rows, which {@link SignalHeap} may spill at any time. */
public final class SpillableBytes {
    private static final int CHECKSUM_BLOCK_BYTES = 4096;

    private final int sizeBytes;
    private final boolean holdsRows;

    /** Cleared after {@link #location} is set, so a task finds one of them. */
    private volatile byte @Nullable [] array;

    private @Nullable Location location;
    private volatile boolean isUnreadable;

    /** The last scan that counted these bytes. */
    long scanNumber;

    record Location(TemporaryFile owner, DiskFile file, long offset, int[] blockChecksums) {}

    public SpillableBytes(byte[] array) {
        this(array, false);
    }

    private SpillableBytes(byte[] array, boolean holdsRows) {
        this.array = array;
        this.holdsRows = holdsRows;
        sizeBytes = array.length;
    }

    public static SpillableBytes wrapRows(byte[] rows) {
        return new SpillableBytes(rows, true);
    }

    /** Returns false for signals. */
    boolean holdsRows() {
        return holdsRows;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns whether a read has failed, after which the holder must obtain the content again. */
    public boolean isUnreadable() {
        return isUnreadable;
    }

    /** Returns null if the bytes are spilled. */
    public byte @Nullable [] findArray() {
        return array;
    }

    /** Runs in a task; may throw {@link UnreadableSpillException}. */
    public byte[] readArray() {
        byte[] resident = array;
        return resident != null ? resident : readBlocks(0, sizeBytes);
    }

    /** Runs in a task; may throw {@link UnreadableSpillException}. */
    public void copyRange(int offset, byte[] target, int targetOffset, int length) {
        byte[] resident = array;
        if (resident != null) {
            System.arraycopy(resident, offset, target, targetOffset, length);
        } else {
            int startOffset = offset - offset % CHECKSUM_BLOCK_BYTES;
            int endOffset =
                    Math.min(sizeBytes, Math.ceilDiv(offset + length, CHECKSUM_BLOCK_BYTES) * CHECKSUM_BLOCK_BYTES);
            System.arraycopy(readBlocks(startOffset, endOffset), offset - startOffset, target, targetOffset, length);
        }
    }

    @Nullable
    Location findLocation() {
        return location;
    }

    /** Runs in a task. The file is never synced, because a restart discards it. */
    Location appendToFile(TemporaryFile target) throws IOException {
        byte[] resident = Objects.requireNonNull(array);
        var checksums = new int[Math.ceilDiv(sizeBytes, CHECKSUM_BLOCK_BYTES)];
        Arrays.setAll(checksums, block -> computeChecksum(resident, block * CHECKSUM_BLOCK_BYTES));
        DiskFile file = target.getFile();
        var written = new Location(target, file, file.getSizeBytes(), checksums);
        file.appendBytes(ByteBuffer.wrap(resident));
        return written;
    }

    void releaseArray(Location written) {
        location = written;
        array = null;
    }

    private byte[] readBlocks(int startOffset, int endOffset) {
        Location stored = Objects.requireNonNull(location);
        var blocks = new byte[endOffset - startOffset];
        try {
            stored.file().readBytes(stored.offset() + startOffset, ByteBuffer.wrap(blocks));
            for (int offset = 0; offset < blocks.length; offset += CHECKSUM_BLOCK_BYTES) {
                if (computeChecksum(blocks, offset)
                        != stored.blockChecksums()[(startOffset + offset) / CHECKSUM_BLOCK_BYTES]) {
                    throw new IOException("Checksum mismatch at offset=" + (stored.offset() + startOffset + offset));
                }
            }
        } catch (IOException exception) {
            isUnreadable = true;
            LoggerFactory.getLogger(SpillableBytes.class)
                    .warn("Cannot read spilled signals or rows: {}", exception.toString());
            throw new UnreadableSpillException(exception);
        }
        return blocks;
    }

    private static int computeChecksum(byte[] bytes, int blockOffset) {
        var checksum = new CRC32C();
        checksum.update(bytes, blockOffset, Math.min(CHECKSUM_BLOCK_BYTES, bytes.length - blockOffset));
        return (int) checksum.getValue();
    }
}
