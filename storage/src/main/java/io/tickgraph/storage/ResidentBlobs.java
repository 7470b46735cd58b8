package io.tickgraph.storage;

import io.tickgraph.engine.memory.HugePageMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/**
 * Verified in-memory copies of blobs, shared by their users. Unlike a mapping, a copy cannot change when the file is
 * damaged or when the kernel evicts a page and reads it again from a failing disk. Thread-safe; methods block.
 */
public final class ResidentBlobs {
    private static final int READ_BYTES = 256 << 10;

    private final Disk disk;
    private final Map<BlobRef, Copy> copies = new HashMap<>();

    private final class Copy implements MappedFile {
        final BlobRef blob;
        final Arena arena = Arena.ofShared();
        final MemorySegment segment;
        int userCount = 1;

        Copy(BlobRef blob) {
            this.blob = blob;
            segment = HugePageMemory.allocateSegment(arena, blob.sizeBytes());
        }

        @Override
        public MemorySegment getSegment() {
            return segment;
        }

        @Override
        public void close() {
            if (removeUser(this)) {
                arena.close();
            }
        }
    }

    public ResidentBlobs(Disk disk) {
        this.disk = disk;
    }

    /** Returns the content of a stored blob, which the caller closes once. Throws if the file is missing or corrupt. */
    public MappedFile loadBlob(BlobRef blob) throws IOException {
        synchronized (this) {
            Copy shared = copies.get(blob);
            if (shared != null) {
                shared.userCount++;
                return shared;
            }
        }
        var copy = new Copy(blob);
        try {
            readVerified(blob, copy.segment);
        } catch (IOException | RuntimeException | Error failure) {
            copy.close();
            throw failure;
        }
        synchronized (this) {
            copies.putIfAbsent(blob, copy);
        }
        return copy;
    }

    /** Makes the next {@link #loadBlob} read the file again, because the copy in memory is suspect. */
    public synchronized void invalidateCopy(BlobRef blob) {
        copies.remove(blob);
    }

    private synchronized boolean removeUser(Copy copy) {
        if (--copy.userCount == 0) {
            copies.remove(copy.blob, copy);
        }
        return copy.userCount == 0;
    }

    private void readVerified(BlobRef blob, MemorySegment target) throws IOException {
        MessageDigest digest = BlobFiles.createDigest();
        try (DiskFile file = disk.openFile(BlobFiles.getPath(blob))) {
            for (long offset = 0; offset < blob.sizeBytes(); offset += READ_BYTES) {
                ByteBuffer range = target.asSlice(offset, Math.min(READ_BYTES, blob.sizeBytes() - offset))
                        .asByteBuffer();
                file.readBytes(offset, range);
                digest.update(range.clear());
            }
        }
        if (!HexFormat.of().formatHex(digest.digest()).equals(blob.sha256())) {
            throw new IOException("The content of " + BlobFiles.getPath(blob) + " does not match its hash");
        }
    }
}
