package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.zip.CRC32C;

/** Reads what {@link BlockOutputStream} wrote, and returns no byte before its block's checksum is verified. */
final class BlockInputStream extends InputStream {
    private final DataInputStream source;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer block =
            ByteBuffer.allocate(BlockOutputStream.MAX_DATA_BYTES).limit(0);
    private boolean isAtEnd;

    BlockInputStream(InputStream source) {

        this.source = new DataInputStream(source);
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    @Override
    public int read() throws IOException {
        return fillBlock() ? Byte.toUnsignedInt(block.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !fillBlock()) {
            return -1;
        }
        int copiedBytes = Math.min(length, block.remaining());
        block.get(target, offset, copiedBytes);
        return copiedBytes;
    }

    private boolean fillBlock() throws IOException {
        if (!block.hasRemaining() && !isAtEnd) {
            int sizeBytes = readBlock();
            block.position(0).limit(sizeBytes);
            isAtEnd = sizeBytes == 0;
        }
        return !isAtEnd;
    }

    /** Returns the size of the next block, or 0 at the end of the stream. */
    private int readBlock() throws IOException {
        long header = source.readLong();
        int dataBytes = (int) (header >>> Integer.SIZE);
        if (dataBytes < 0 || dataBytes > block.capacity()) {
            throw new IOException("A checkpoint block has the invalid sizeBytes=" + dataBytes);
        }
        source.readFully(block.array(), 0, dataBytes);
        checksum.update(block.array(), 0, dataBytes);
        if ((int) checksum.getValue() != (int) header) {
            throw new IOException(String.format(
                    Locale.ROOT, "A checkpoint block has checksum %08x, expected %08x", checksum.getValue(), (int)
                            header));
        }
        return dataBytes;
    }
}
