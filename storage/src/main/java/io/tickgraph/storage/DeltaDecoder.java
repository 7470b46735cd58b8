package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Yields the capture that a {@link DeltaEncoder} received. Both input streams verify their own checksums. */
final class DeltaDecoder extends ChunkedInputStream {
    private final BaseCursor base;
    private final DataInputStream delta;
    private final ByteBuffer edits = ByteBuffer.allocate(DeltaEncoder.MAX_EDIT_BYTES);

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
