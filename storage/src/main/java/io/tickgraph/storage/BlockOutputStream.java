package io.tickgraph.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Frames a stream as blocks of {@code int size, int checksum, data}, ended by an empty block. Each checksum is the CRC32C
 * of all data so far, so blocks cannot be reordered or mixed between files. Closing leaves the target open.
 */
final class BlockOutputStream extends OutputStream {
    static final int HEADER_BYTES = 8;
    static final int MAX_DATA_BYTES = 128 << 10;

    private final OutputStream target;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer block =
            ByteBuffer.allocate(HEADER_BYTES + MAX_DATA_BYTES).position(HEADER_BYTES);

    BlockOutputStream(OutputStream target) {
        this.target = target;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        int writtenBytes = 0;
        while (writtenBytes < length) {
            int count = Math.min(block.remaining(), length - writtenBytes);
            block.put(source, offset + writtenBytes, count);
            writtenBytes += count;
            if (!block.hasRemaining()) {
                writeBlock();
            }
        }
    }

    /** Writes the buffered data and the end marker. */
    void finish() throws IOException {
        if (block.position() > HEADER_BYTES) {
            writeBlock();
        }
        writeBlock();
    }

    private void writeBlock() throws IOException {
        int dataBytes = block.position() - HEADER_BYTES;
        checksum.update(block.array(), HEADER_BYTES, dataBytes);
        block.putInt(0, dataBytes).putInt(Integer.BYTES, (int) checksum.getValue());
        target.write(block.array(), 0, block.position());
        block.position(HEADER_BYTES);
    }
}
