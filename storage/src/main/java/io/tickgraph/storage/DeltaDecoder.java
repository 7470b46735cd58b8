package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Applies a delta to the capture of its base. Both input streams verify their own checksums. A delta has each frame's
 * header and, for each window of its content, a 32-bit size and that many bytes of edits: a varint count of unchanged
 * bytes, an 8-bit count of new bytes, and the new bytes.
 */
final class DeltaDecoder extends ChunkedInputStream {
    private final BaseCursor base;
    private final DataInputStream delta;
    private final ByteBuffer edits = ByteBuffer.allocate(2 * BaseCursor.MAX_WINDOW_BYTES);

    DeltaDecoder(InputStream base, InputStream delta) {
        super(BaseCursor.MAX_WINDOW_BYTES);
        this.base = new BaseCursor(base);
        this.delta = new DataInputStream(delta);
    }

    @Override
    int readChunk() throws IOException {
        int sizeBytes = base.getNextSizeBytes();
        if (base.isAtFrameHeader()) {
            if (delta.readNBytes(chunkArray, 0, sizeBytes) < sizeBytes) {
                return 0;
            }
            base.startFrame(chunkArray);
        } else {
            base.readWindow(chunkArray);
            applyEdits();
        }
        return sizeBytes;
    }

    private void applyEdits() throws IOException {
        edits.clear().limit(delta.readInt());
        delta.readFully(edits.array(), 0, edits.limit());
        int offset = 0;
        while (edits.hasRemaining()) {
            offset += Varints.readInt(edits);
            int runBytes = Byte.toUnsignedInt(edits.get());
            edits.get(chunkArray, offset, runBytes);
            offset += runBytes;
        }
    }
}
