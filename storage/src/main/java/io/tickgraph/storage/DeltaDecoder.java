package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Yields the capture that a {@link DeltaEncoder} received. The checksums of both inputs are verified before this. */
final class DeltaDecoder extends InputStream {
    private final BaseCursor base;
    private final DataInputStream delta;
    private final ByteBuffer window =
            ByteBuffer.allocate(BaseCursor.MAX_WINDOW_BYTES).limit(0);
    private final ByteBuffer edits = ByteBuffer.allocate(DeltaEncoder.MAX_EDIT_BYTES);

    DeltaDecoder(InputStream base, InputStream delta) {
        this.base = new BaseCursor(base);
        this.delta = new DataInputStream(delta);
    }

    @Override
    public int read() throws IOException {
        return fillWindow() ? Byte.toUnsignedInt(window.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !fillWindow()) {
            return -1;
        }
        int count = Math.min(length, window.remaining());
        window.get(target, offset, count);
        return count;
    }

    private boolean fillWindow() throws IOException {
        if (window.hasRemaining()) {
            return true;
        }
        int sizeBytes = base.getNextSizeBytes();
        if (base.isAtFrameHeader()) {
            if (delta.readNBytes(window.array(), 0, sizeBytes) < sizeBytes) {
                return false;
            }
            base.startFrame(window.array());
        } else {
            base.readWindow(window.array());
            applyEdits();
        }
        window.position(0).limit(sizeBytes);
        return true;
    }

    private void applyEdits() throws IOException {
        edits.clear().limit(delta.readInt());
        delta.readFully(edits.array(), 0, edits.limit());
        int offset = 0;
        while (edits.hasRemaining()) {
            offset += Varints.read(edits);
            int runBytes = Byte.toUnsignedInt(edits.get());
            edits.get(window.array(), offset, runBytes);
            offset += runBytes;
        }
    }
}
