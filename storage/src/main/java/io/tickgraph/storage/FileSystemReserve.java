package io.tickgraph.storage;

import java.io.IOException;

/** Refuses the appends that would take the last free space of a file system, which other processes may need. Thread-safe. */
final class FileSystemReserve {
    /** Other processes write too, so the free space is measured again after this many bytes. */
    private static final long MAX_UNMEASURED_BYTES = 1 << 20;

    /** An append may allocate a whole block. */
    private static final long MIN_APPEND_BYTES = 4096;

    private final FreeSpace fileSystem;
    private final long reservedBytes;
    private long allowedBytes;

    /** Measures the file system. */
    @FunctionalInterface
    interface FreeSpace {
        long readFreeBytes() throws IOException;
    }

    FileSystemReserve(FreeSpace fileSystem, long reservedBytes) {
        this.fileSystem = fileSystem;
        this.reservedBytes = reservedBytes;
    }

    /** Returns the free space beyond the reserve. */
    long readFreeBytes() throws IOException {
        return Math.max(0, fileSystem.readFreeBytes() - reservedBytes);
    }

    void checkAppend(long sizeBytes) throws IOException {
        if (reservedBytes == 0 || tryConsumeAllowance(Math.max(MIN_APPEND_BYTES, sizeBytes))) {
            return;
        }
        long remainingBytes = readFreeBytes() - sizeBytes;
        if (remainingBytes < 0) {
            throw new IOException("No space left: cannot append sizeBytes=" + sizeBytes + " and leave reservedBytes="
                    + reservedBytes + " of the file system free");
        }
        synchronized (this) {
            allowedBytes = Math.min(MAX_UNMEASURED_BYTES, remainingBytes);
        }
    }

    private synchronized boolean tryConsumeAllowance(long sizeBytes) {
        allowedBytes = Math.max(-1, allowedBytes - sizeBytes);
        return allowedBytes >= 0;
    }
}
