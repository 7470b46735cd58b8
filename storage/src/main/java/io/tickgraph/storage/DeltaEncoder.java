package io.tickgraph.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes a capture as its differences from a base. Frame headers are copied. Each window of content becomes a 32-bit
 * size and that many bytes of edits: a varint count of unchanged bytes, an 8-bit count of new bytes, and the new bytes.
 */
final class DeltaEncoder extends ChunkedOutputStream {
    /** An edit has at most four bytes beside its data, and all but the last of a window have at least eight of data. */
    static final int MAX_EDIT_BYTES = 2 * BaseCursor.MAX_WINDOW_BYTES;

    private static final int MAX_RUN_BYTES = 31 * Long.BYTES;

    /** A delta is abandoned once it exceeds this fraction of the bytes compared; see journal/incremental-checkpoints.md. */
    private static final double MAX_DELTA_FRACTION = 0.25;

    private final BaseCursor base;
    private final OutputStream target;
    private final long slackBytes;
    private final DeltaFile.Pacer pacer;
    private final ByteBuffer baseWindow = ByteBuffer.allocate(BaseCursor.MAX_WINDOW_BYTES);
    private final ByteBuffer edits = ByteBuffer.allocate(MAX_EDIT_BYTES);
    private long comparedBytes;
    private long deltaBytes;

    DeltaEncoder(InputStream base, long baseBytes, OutputStream target, DeltaFile.Pacer pacer) {
        super(BaseCursor.MAX_WINDOW_BYTES);
        chunk.limit(BaseCursor.FRAME_HEADER_BYTES);
        this.base = new BaseCursor(base);
        this.target = target;
        this.pacer = pacer;
        // Tolerates changes that are concentrated at the start, and bounds what an abandoned delta usually wastes.
        slackBytes = 64 + baseBytes / 100;
    }

    @Override
    void writeChunk() throws IOException {
        encodePart(chunk.position());
        chunk.clear().limit(base.getNextSizeBytes());
    }

    void checkComplete() {
        if (!base.isAtFrameHeader() || chunk.position() > 0) {
            throw new IllegalStateException(
                    "The state capture ends at least " + chunk.remaining() + " bytes before the end of a frame");
        }
    }

    private void encodePart(int sizeBytes) throws IOException {
        boolean isFrameHeader = base.isAtFrameHeader();
        try {
            if (isFrameHeader) {
                base.startFrame(chunkArray);
            } else {
                base.readWindow(baseWindow.array());
            }
        } catch (IOException exception) {
            throw new DeltaFile.UnusableBaseException(exception);
        }
        if (isFrameHeader) {
            target.write(chunkArray, 0, sizeBytes);
            return;
        }
        collectEdits(sizeBytes);
        comparedBytes += sizeBytes;
        deltaBytes += edits.position();
        if (deltaBytes > MAX_DELTA_FRACTION * comparedBytes + slackBytes) {
            throw new DeltaFile.UnusableBaseException(deltaBytes, comparedBytes);
        }
        target.write(edits.array(), 0, edits.position());
        pacer.paceComparison(sizeBytes);
    }

    private void collectEdits(int sizeBytes) {
        edits.clear().position(Integer.BYTES);
        int end = 0;
        int equalBytes;
        while ((equalBytes = Arrays.mismatch(chunkArray, end, sizeBytes, baseWindow.array(), end, sizeBytes)) >= 0) {
            int start = end + equalBytes;
            int limit = Math.min(sizeBytes, start + MAX_RUN_BYTES);
            end = Math.min(limit, start + Long.BYTES);
            while (end + Long.BYTES <= limit && chunk.getLong(end) != baseWindow.getLong(end)) {
                end += Long.BYTES;
            }
            Varints.writeInt(edits, equalBytes);
            edits.put((byte) (end - start)).put(chunkArray, start, end - start);
        }
        edits.putInt(0, edits.position() - Integer.BYTES);
    }
}
