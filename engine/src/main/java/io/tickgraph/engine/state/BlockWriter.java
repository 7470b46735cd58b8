package io.tickgraph.engine.state;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Writes blocks: the content size and the stored size as big-endian 32-bit integers, then the stored bytes, which are
 * LZ4-compressed if the sizes differ.
 */
final class BlockWriter {
    /** The pure Java implementation, because equal captures must have equal bytes on every platform. */
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.safeInstance().fastCompressor();

    private final DataOutputStream output;
    private byte[] compressed = new byte[0];

    BlockWriter(OutputStream output) {
        this.output = new DataOutputStream(output);
    }

    void writeBlock(byte[] content, int sizeBytes) throws IOException {
        int capacityBytes = COMPRESSOR.maxCompressedLength(sizeBytes);
        if (compressed.length < capacityBytes) {
            compressed = new byte[capacityBytes];
        }
        int compressedBytes = COMPRESSOR.compress(content, 0, sizeBytes, compressed, 0);
        boolean compressible = compressedBytes < sizeBytes - sizeBytes / 16;
        int storedBytes = compressible ? compressedBytes : sizeBytes;
        output.writeInt(sizeBytes);
        output.writeInt(storedBytes);
        output.write(compressible ? compressed : content, 0, storedBytes);
    }
}
