package io.tickgraph.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Regroups writes of any size into chunks whose sizes the subclass chooses. */
abstract class ChunkedOutputStream extends OutputStream {
    final byte[] chunkArray;

    /** A view of {@link #chunkArray}. The current chunk is full when the position reaches the limit. */
    final ByteBuffer chunk;

    ChunkedOutputStream(int maxChunkBytes) {
        chunkArray = new byte[maxChunkBytes];
        chunk = ByteBuffer.wrap(chunkArray);
    }

    /** Consumes the full {@link #chunk}, then sets its position and limit for the next one. */
    abstract void writeChunk() throws IOException;

    @Override
    public final void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public final void write(byte[] source, int offset, int length) throws IOException {
        int writtenBytes = 0;
        while (writtenBytes < length) {
            int copiedBytes = Math.min(chunk.remaining(), length - writtenBytes);
            chunk.put(source, offset + writtenBytes, copiedBytes);
            writtenBytes += copiedBytes;
            if (!chunk.hasRemaining()) {
                writeChunk();
            }
        }
    }
}
