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
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Verified in-memory copies of blobs, shared by their users. Unlike a mapping, a copy cannot change when the file is
 * damaged or when the kernel evicts a page and reads it again from a failing disk. A checksum reveals faulty memory.
 * Thread-safe; methods block.
 */
public final class ResidentBlobs {
    private static final int READ_BYTES = 256 << 10;

    private final Disk disk;
    private final Map<BlobRef, Copy> copies = new HashMap<>();

    /** The content of a blob, which each user closes once. */
    public final class Copy implements MappedFile {
        private final BlobRef blob;
        private final Arena arena = Arena.ofShared();
        private final MemorySegment segment;
        private long expectedChecksum;
        private int userCount = 1;

        private Copy(BlobRef blob) {
            this.blob = blob;
            segment = HugePageMemory.allocateSegment(arena, blob.sizeBytes());
        }

        @Override
        public MemorySegment getSegment() {
            return segment;
        }

        /** Returns whether it has several users. */
        public boolean isShared() {
            synchronized (ResidentBlobs.this) {
                return userCount > 1;
            }
        }

        /** Reads the whole copy. If it has changed, returns false and makes later users read the file again. */
        public boolean verifyContent() {
            var checksum = new CRC32C();
            for (long offset = 0; offset < blob.sizeBytes(); offset += READ_BYTES) {
                checksum.update(getRange(offset));
            }
            if (checksum.getValue() != expectedChecksum) {
                stopSharing(this);
                return false;
            }
            return true;
        }

        private ByteBuffer getRange(long offset) {
            return segment.asSlice(offset, Math.min(READ_BYTES, blob.sizeBytes() - offset))
                    .asByteBuffer();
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

    /** Returns the verified content of a stored blob. Throws if it must read the file, which is missing or corrupt. */
    public Copy loadBlob(BlobRef blob) throws IOException {
        Copy shared = addUser(blob);
        if (shared != null) {
            if (shared.verifyContent()) {
                return shared;
            }
            shared.close();
        }
        var copy = new Copy(blob);
        try {
            readVerified(copy);
        } catch (IOException | RuntimeException | Error failure) {
            copy.close();
            throw failure;
        }
        synchronized (this) {
            copies.putIfAbsent(blob, copy);
        }
        return copy;
    }

    private synchronized @Nullable Copy addUser(BlobRef blob) {
        Copy shared = copies.get(blob);
        if (shared != null) {
            shared.userCount++;
        }
        return shared;
    }

    private synchronized void stopSharing(Copy copy) {
        copies.remove(copy.blob, copy);
    }

    private synchronized boolean removeUser(Copy copy) {
        if (--copy.userCount == 0) {
            stopSharing(copy);
        }
        return copy.userCount == 0;
    }

    private void readVerified(Copy copy) throws IOException {
        BlobRef blob = copy.blob;
        var checksum = new CRC32C();
        MessageDigest digest = BlobFiles.createDigest();
        try (DiskFile file = disk.openFile(BlobFiles.getPath(blob))) {
            for (long offset = 0; offset < blob.sizeBytes(); offset += READ_BYTES) {
                ByteBuffer range = copy.getRange(offset);
                file.readBytes(offset, range);
                checksum.update(range.clear());
                digest.update(range.clear());
            }
        }
        copy.expectedChecksum = checksum.getValue();
        if (!HexFormat.of().formatHex(digest.digest()).equals(blob.sha256())) {
            throw new IOException("The content of " + BlobFiles.getPath(blob) + " does not match its hash");
        }
    }
}
