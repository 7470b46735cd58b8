package io.tickgraph.engine.state;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Reads the blocks of a {@link BlockWriter}, and no byte beyond them. */
final class BlockReader {
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.safeInstance().safeDecompressor();

    /** The LZ4 format cannot exceed this ratio. It bounds the allocation for a malformed block. */
    private static final long MAX_COMPRESSION_RATIO = 255;

    private final DataInputStream input;

    BlockReader(InputStream input) {
        this.input = new DataInputStream(input);
    }

    /** Reads a block of unknown size. */
    byte[] readBlock() throws IOException {
        int sizeBytes = input.readInt();
        byte[] stored = readStoredBytes(readStoredSize(sizeBytes));
        return stored.length == sizeBytes ? stored : decompressBlock(stored, new byte[sizeBytes], sizeBytes);
    }

    /** Reads a block into {@code content} and returns its size. */
    int readBlock(byte[] content) throws IOException {
        int sizeBytes = input.readInt();
        checkSize(sizeBytes, Math.min(sizeBytes, content.length));
        int storedBytes = readStoredSize(sizeBytes);
        if (storedBytes == sizeBytes) {
            input.readFully(content, 0, sizeBytes);
        } else {
            decompressBlock(readStoredBytes(storedBytes), content, sizeBytes);
        }
        return sizeBytes;
    }

    private int readStoredSize(int sizeBytes) throws IOException {
        int storedBytes = input.readInt();
        if (storedBytes < 0 || storedBytes > sizeBytes || sizeBytes > storedBytes * MAX_COMPRESSION_RATIO) {
            throw new IOException(
                    "A state capture block has sizeBytes=" + sizeBytes + " and storedBytes=" + storedBytes);
        }
        return storedBytes;
    }

    private byte[] readStoredBytes(int storedBytes) throws IOException {
        byte[] stored = input.readNBytes(storedBytes);
        checkSize(stored.length, storedBytes);
        return stored;
    }

    private static byte[] decompressBlock(byte[] stored, byte[] content, int sizeBytes) throws IOException {
        try {
            checkSize(DECOMPRESSOR.decompress(stored, 0, stored.length, content, 0, sizeBytes), sizeBytes);
            return content;
        } catch (LZ4Exception | IndexOutOfBoundsException exception) {
            throw new IOException("A state capture block is not valid LZ4 data", exception);
        }
    }

    static void checkSize(int actualBytes, int expectedBytes) throws IOException {
        if (actualBytes != expectedBytes) {
            throw new IOException("A state capture block has " + actualBytes + " bytes, expected " + expectedBytes);
        }
    }
}
