package io.tickgraph.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Tracks the size of the files of a {@link LocalDisk}. A large directory may not take the last free space, so the run that
 * fills a disk is stopped while smaller runs can still write. Thread-safe.
 */
final class DiskQuota {
    private static final long MIN_LIMITED_DIRECTORY_BYTES = 32L << 20;

    /** A limited directory leaves this fraction of its own size free, up to {@link #MAX_MARGIN_BYTES}. */
    private static final int MARGIN_DIVISOR = 16;

    private static final long MAX_MARGIN_BYTES = 4L << 30;

    /** The limit for the directory of blobs, to which small runs write too. */
    private static final long MAX_SHARED_MARGIN_BYTES = 16L << 20;

    private final long quotaBytes;
    private final Map<Path, Long> bytesByDirectory = new HashMap<>();
    private final Map<Path, FileUsage> usageByPath = new HashMap<>();
    private long usedBytes;

    /** The quota, or the used and free bytes of the file system at the last measurement if that is less. */
    private long capacityBytes;

    /** Charges the appends of one file, also after it has been renamed. */
    @FunctionalInterface
    interface Account {
        void reserveBytes(long sizeBytes) throws IOException;
    }

    private static final class FileUsage {
        long sizeBytes;
        boolean isDeleted;
        Path directory;

        FileUsage(Path path) {
            directory = path.resolveSibling("");
        }
    }

    DiskQuota(long quotaBytes) {
        this.quotaBytes = quotaBytes;
        capacityBytes = quotaBytes;
    }

    /** Returns the free bytes, given those of the file system. */
    synchronized long updateFreeBytes(long fileSystemFreeBytes) {
        capacityBytes = usedBytes + Math.min(fileSystemFreeBytes, quotaBytes - usedBytes);
        return Math.max(0, capacityBytes - usedBytes);
    }

    synchronized Account addFile(Path path, long sizeBytes) {
        removeFile(path);
        var usage = new FileUsage(path);
        usage.sizeBytes = sizeBytes;
        addBytes(usage, sizeBytes);
        usageByPath.put(path, usage);
        return appendedBytes -> reserveBytes(usage, appendedBytes);
    }

    synchronized void removeFile(Path path) {
        FileUsage usage = usageByPath.remove(path);
        if (usage != null) {
            usage.isDeleted = true;
            addBytes(usage, -usage.sizeBytes);
        }
    }

    synchronized void moveTree(Path source, Path target) {
        if (usageByPath.containsKey(source)) {
            moveFile(source, target);
            return;
        }
        for (Path file : usageByPath.keySet().stream()
                .filter(path -> path.startsWith(source))
                .toList()) {
            moveFile(file, target.resolve(source.relativize(file)));
        }
    }

    private void moveFile(Path source, Path target) {
        FileUsage usage = Objects.requireNonNull(usageByPath.remove(source));
        removeFile(target);
        usageByPath.put(target, usage);
        addBytes(usage, -usage.sizeBytes);
        usage.directory = target.resolveSibling("");
        addBytes(usage, usage.sizeBytes);
    }

    private void addBytes(FileUsage usage, long deltaBytes) {
        usedBytes += deltaBytes;
        bytesByDirectory.merge(usage.directory, deltaBytes, Long::sum);
        bytesByDirectory.remove(usage.directory, 0L);
    }

    private synchronized void reserveBytes(FileUsage usage, long sizeBytes) throws IOException {
        if (sizeBytes > Math.max(0, quotaBytes - usedBytes)) {
            throw new IOException("No space left: cannot append sizeBytes=" + sizeBytes + " with usedBytes=" + usedBytes
                    + " of quotaBytes=" + quotaBytes);
        }
        long directoryBytes = bytesByDirectory.getOrDefault(usage.directory, 0L) + sizeBytes;
        boolean isRunDirectory = usage.directory.resolveSibling("").endsWith(RunFiles.RUNS_DIRECTORY);
        long marginBytes =
                Math.min(isRunDirectory ? MAX_MARGIN_BYTES : MAX_SHARED_MARGIN_BYTES, directoryBytes / MARGIN_DIVISOR);
        if (directoryBytes >= MIN_LIMITED_DIRECTORY_BYTES && capacityBytes - usedBytes - sizeBytes < marginBytes) {
            throw new IOException("No space left: a directory of directoryBytes=" + directoryBytes
                    + " must leave marginBytes=" + marginBytes + " free for other runs");
        }
        if (!usage.isDeleted) {
            usage.sizeBytes += sizeBytes;
            addBytes(usage, sizeBytes);
        }
    }
}
