package io.tickgraph.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Tracks the total size of the files of a {@link LocalDisk}. Thread-safe. */
final class DiskQuota {
    private final long quotaBytes;
    private final Map<Path, FileUsage> usageByPath = new HashMap<>();
    private long usedBytes;

    /** Charges the appends of one file, also after it has been renamed. */
    @FunctionalInterface
    interface Account {
        void reserveBytes(long sizeBytes) throws IOException;
    }

    private static final class FileUsage {
        long sizeBytes;
        boolean isDeleted;
    }

    DiskQuota(long quotaBytes) {
        this.quotaBytes = quotaBytes;
    }

    synchronized long getFreeBytes() {
        return Math.max(0, quotaBytes - usedBytes);
    }

    synchronized Account addFile(Path path, long sizeBytes) {
        removeFile(path);
        var usage = new FileUsage();
        usage.sizeBytes = sizeBytes;
        usedBytes += sizeBytes;
        usageByPath.put(path, usage);
        return appendedBytes -> reserveBytes(usage, appendedBytes);
    }

    synchronized void removeFile(Path path) {
        FileUsage usage = usageByPath.remove(path);
        if (usage != null) {
            usage.isDeleted = true;
            usedBytes -= usage.sizeBytes;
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
    }

    private synchronized void reserveBytes(FileUsage usage, long sizeBytes) throws IOException {
        if (sizeBytes > getFreeBytes()) {
            throw new IOException("No space left: cannot append sizeBytes=" + sizeBytes + " with usedBytes=" + usedBytes
                    + " of quotaBytes=" + quotaBytes);
        }
        if (!usage.isDeleted) {
            usage.sizeBytes += sizeBytes;
            usedBytes += sizeBytes;
        }
    }
}
