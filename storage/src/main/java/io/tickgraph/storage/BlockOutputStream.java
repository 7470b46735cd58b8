package io.tickgraph.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/**
 * Frames a stream as blocks of {@code int size, int checksum, data}, ended by an empty block. Each checksum is the CRC32C
 * of all data so far, so blocks cannot be reordered or mixed between files. Closing leaves the target open.
 */
final class BlockOutputStream extends ChunkedOutputStream {
    static final int HEADER_BYTES = 8;
    static final int MAX_DATA_BYTES = 128 << 10;

    private final OutputStream target;
    private final CRC32C checksum = new CRC32C();

    BlockOutputStream(OutputStream target) {
        super(HEADER_BYTES + MAX_DATA_BYTES);
        chunk.position(HEADER_BYTES);
        this.target = target;
    }

    /** Writes the buffered data and the end marker. */
    void finishBlocks() throws IOException {
        if (chunk.position() > HEADER_BYTES) {
            writeChunk();
        }
        writeChunk();
    }

    @Override
    void writeChunk() throws IOException {
        int dataBytes = chunk.position() - HEADER_BYTES;
        checksum.update(chunkArray, HEADER_BYTES, dataBytes);
        chunk.putInt(0, dataBytes).putInt(Integer.BYTES, (int) checksum.getValue());
        target.write(chunkArray, 0, chunk.position());
        chunk.position(HEADER_BYTES);
    }
}
