package io.tickgraph.protocol.worker.replica;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.RunFiles;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of one run on this worker's disk. Methods that throw {@link IOException} run in a task. */
public final class RunDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunDirectory.class);

    private final Environment environment;
    private final Disk disk;
    private final OpenResources resources;
    private final LongSupplier freeBytes;
    private final String path;
    private final int firstValidGeneration;
    private long temporaryFileCount;
    private String writeError = "";
    private long writeErrorNanos;

    public RunDirectory(
            Environment environment,
            Disk disk,
            OpenResources resources,
            LongSupplier freeBytes,
            long runId,
            int firstValidGeneration) {
        this.firstValidGeneration = firstValidGeneration;
        this.environment = environment;
        this.disk = disk;
        this.resources = resources;
        this.freeBytes = freeBytes;
        path = RunFiles.getDirectory(runId);
    }

    public Disk getDisk() {
        return disk;
    }

    public long getFreeBytes() {
        return freeBytes.getAsLong();
    }

    public String getCheckpointPath(int shard) {
        return resolvePath(RunFiles.CHECKPOINT_PREFIX + shard);
    }

    public StoredCheckpoint openCheckpoint(int shard) throws IOException {
        return StoredCheckpoint.open(disk, getCheckpointPath(shard));
    }

    public TemporaryFile createTemporaryFile() {
        return new TemporaryFile(this, resolvePath(RunFiles.TEMPORARY_PREFIX + temporaryFileCount++));
    }

    /** Makes the next statuses report that a checkpoint or blob could not be written. */
    public void recordWriteError(Throwable failure) {
        if (getRecentWriteError().isEmpty()) {
            LOGGER.warn("Cannot write in {}: {}", path, failure.toString());
        }
        writeError = failure.toString();
        writeErrorNanos = environment.getNanos();
    }

    String getRecentWriteError() {
        long retentionNanos = 2 * environment.getSettings().worker().failureBackoffNanos();
        return environment.getNanos() - writeErrorNanos < retentionNanos ? writeError : "";
    }

    String getPath() {
        return path;
    }

    String resolvePath(String name) {
        return path + "/" + RunFiles.getNamePrefix(firstValidGeneration) + name;
    }

    /**
     * Deletes the files of discarded replicas without reading them, and returns the arguments of {@link #resolvePath} for the
     * valid ones. Files of a later generation stay, because the caller then serves an outdated coordinator.
     */
    Set<String> removeDiscardedFiles() throws IOException {
        var validNames = new TreeSet<String>();
        for (String name : disk.listDirectory(path)) {
            int generation = RunFiles.parseGeneration(name);
            if (generation < firstValidGeneration) {
                disk.deletePath(path + "/" + name);
            } else if (generation == firstValidGeneration) {
                validNames.add(name.substring(RunFiles.getNamePrefix(generation).length()));
            }
        }
        return validNames;
    }

    void syncDirectory() throws IOException {
        disk.syncDirectory(path);
    }

    /** Keeps {@code file} open beyond the calling task, until {@link #closeFile} or the end of the run. */
    DiskFile retainFile(DiskFile file) {
        return resources.addResource(file);
    }

    void closeFile(@Nullable DiskFile file) throws IOException {
        if (file != null && resources.removeResource(file)) {
            file.close();
        }
    }

    /** Closes {@code file}, if it is open, and deletes {@code filePath}. */
    void discardFile(String filePath, @Nullable DiskFile file) {
        environment.submit(
                Environment.Lane.DISK,
                () -> {
                    closeFile(file);
                    disk.deletePath(filePath);
                    return filePath;
                },
                _ -> {},
                failure -> LOGGER.warn("Cannot delete {}: {}", filePath, failure.toString()));
    }
}
