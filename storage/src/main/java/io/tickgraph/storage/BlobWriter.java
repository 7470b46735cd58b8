package io.tickgraph.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Writes and hashes the temporary file of a new blob. Unbuffered; used by one thread at a time. */
public final class BlobWriter extends OutputStream {
    /** Bounds the dirty pages that a log's fsync on the same disk may have to wait for. */
    private static final long SYNC_INTERVAL_BYTES = 16 << 20;

    private final Disk disk;
    private final String path;
    private final DiskFile file;
    private final MessageDigest digest = BlobFiles.createDigest();
    private long sizeBytes;
    private long syncedBytes;

    BlobWriter(Disk disk, String path) throws IOException {
        this.disk = disk;
        this.path = path;
        file = disk.createFile(path);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        file.appendBytes(ByteBuffer.wrap(source, offset, length));
        digest.update(source, offset, length);
        sizeBytes += length;
        if (sizeBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
            file.syncContent();
            syncedBytes = sizeBytes;
        }
    }

    /** Makes the content durable and returns its reference. {@link BlobFiles#publishBlob} or {@link #discardFile} follows. */
    public BlobRef finishFile() throws IOException {
        try (file) {
            file.syncContent();
        }
        return new BlobRef(HexFormat.of().formatHex(digest.digest()), sizeBytes);
    }

    /** Deletes the temporary file, if it still exists. */
    public void discardFile() throws IOException {
        try (file) {
            disk.deletePath(path);
        }
    }

    String getPath() {
        return path;
    }
}
