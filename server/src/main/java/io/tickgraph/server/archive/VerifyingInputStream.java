package io.tickgraph.server.archive;

import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.function.Function;

/** Passes on the content of a blob, and fails before its last byte if the content has another size or hash. */
final class VerifyingInputStream extends InputStream {
    private final InputStream source;
    private final BlobRef blob;
    private final Function<String, RuntimeException> createFailure;
    private final MessageDigest digest = BlobFiles.createDigest();
    private long remainingBytes;

    /** {@code createFailure} gets the defect. */
    VerifyingInputStream(InputStream source, BlobRef blob, Function<String, RuntimeException> createFailure) {
        this.source = source;
        this.blob = blob;
        this.createFailure = createFailure;
        remainingBytes = blob.sizeBytes();
    }

    @Override
    public int read() throws IOException {
        var singleByte = new byte[1];
        return readNBytes(singleByte, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (remainingBytes == 0) {
            return length == 0 ? 0 : -1;
        }
        int readBytes = source.read(target, offset, (int) Math.min(length, remainingBytes));
        if (readBytes < 0) {
            // Sizes are compared before a file is read, so this is a broken connection.
            throw new EOFException(
                    "The content of sha256=" + blob.sha256() + " ended " + remainingBytes + " bytes early");
        }
        digest.update(target, offset, readBytes);
        remainingBytes -= readBytes;
        if (remainingBytes == 0) {
            String sha256 = HexFormat.of().formatHex(digest.digest());
            if (!sha256.equals(blob.sha256())) {
                throw createFailure.apply("has sha256=" + sha256 + ", expected " + blob.sha256());
            }
        }
        return readBytes;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
