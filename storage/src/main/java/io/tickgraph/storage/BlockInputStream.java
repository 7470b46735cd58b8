package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.zip.CRC32C;

/** Reads what {@link BlockOutputStream} wrote, and returns no byte before its block's checksum is verified. */
final class BlockInputStream extends ChunkedInputStream {
    private final DataInputStream source;
    private final CRC32C checksum = new CRC32C();

    BlockInputStream(InputStream source) {
        super(BlockOutputStream.MAX_DATA_BYTES);
        this.source = new DataInputStream(source);
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    @Override
    int readChunk() throws IOException {
        long header = source.readLong();
        int dataBytes = (int) (header >>> Integer.SIZE);
        if (dataBytes < 0 || dataBytes > chunkArray.length) {
            throw new IOException("A checkpoint block has the invalid sizeBytes=" + dataBytes);
        }
        source.readFully(chunkArray, 0, dataBytes);
        checksum.update(chunkArray, 0, dataBytes);
        if ((int) checksum.getValue() != (int) header) {
            throw new IOException(String.format(
                    Locale.ROOT, "A checkpoint block has checksum %08x, expected %08x", checksum.getValue(), (int)
                            header));
        }
        return dataBytes;
    }
}
