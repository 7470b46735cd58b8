package io.tickgraph.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Serves reads of any size from the chunks that the subclass produces. */
abstract class ChunkedInputStream extends InputStream {
    final byte[] chunkArray;
    private final ByteBuffer chunk;

    private boolean isAtEnd;

    ChunkedInputStream(int maxChunkBytes) {
        chunkArray = new byte[maxChunkBytes];
        chunk = ByteBuffer.wrap(chunkArray).limit(0);
    }

    /** Stores the next chunk at the start of {@link #chunkArray}. Returns its size, or 0 at the end of the stream. */
    abstract int readChunk() throws IOException;

    @Override
    public final int read() throws IOException {
        return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public final int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !fillChunk()) {
            return -1;
        }
        int copiedBytes = Math.min(length, chunk.remaining());
        chunk.get(target, offset, copiedBytes);
        return copiedBytes;
    }

    private boolean fillChunk() throws IOException {
        if (!chunk.hasRemaining() && !isAtEnd) {
            int sizeBytes = readChunk();
            chunk.position(0).limit(sizeBytes);
            isAtEnd = sizeBytes == 0;
        }
        return !isAtEnd;
    }
}
