package io.tickgraph.protocol.worker.execution;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.ResidentBlobs;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Loads the graph files that a client has just stored on an idle worker into spare memory, because a run usually follows.
 * The first access to that memory otherwise takes half of the time until its first commit; see journal/first-commit.md.
 */
public final class GraphPreloader {
    /** A smaller file loads in a few milliseconds. */
    static final long MIN_FILE_BYTES = 16L << 20;

    /** For how long after the last stored file the copies wait for a run. */
    static final long RETENTION_NANOS = 30 * SECOND_NANOS;

    private static final long CHECK_INTERVAL_NANOS = SECOND_NANOS / 10;

    /** The key of the copies in the {@link MemoryBudget}. */
    private static final long NO_RUN_ID = -1;

    private final Environment environment;
    private final ResidentBlobs residentBlobs;
    private final MemoryBudget memory;
    private final BooleanSupplier isIdle;
    private final SequencedSet<BlobRef> queuedFiles = new LinkedHashSet<>();
    private final Map<BlobRef, ResidentBlobs.Copy> copies = new LinkedHashMap<>();
    private long lastFileNanos;
    private boolean isLoading;
    private volatile boolean isActive;

    public GraphPreloader(
            Environment environment, ResidentBlobs residentBlobs, MemoryBudget memory, BooleanSupplier isIdle) {
        this.environment = environment;
        this.residentBlobs = residentBlobs;
        this.memory = memory;
        this.isIdle = isIdle;
    }

    /** Returns whether copies are loading or waiting for a run. Thread-safe. */
    public boolean isActive() {
        return isActive;
    }

    public void addFile(BlobRef file) {
        if (file.sizeBytes() >= MIN_FILE_BYTES && isIdle.getAsBoolean()) {
            lastFileNanos = environment.getNanos();
            queuedFiles.add(file);
            loadNextFile();
            if (!isActive) {
                releaseCopies();
            }
        }
    }

    private void loadNextFile() {
        while (!isLoading && !queuedFiles.isEmpty()) {
            BlobRef file = queuedFiles.removeFirst();
            if (isIdle.getAsBoolean() && !copies.containsKey(file) && file.sizeBytes() <= memory.getFreeWarmBytes()) {
                loadFile(file);
            }
        }
    }

    private void loadFile(BlobRef file) {
        isLoading = true;
        memory.addWarmBytes(NO_RUN_ID, file.sizeBytes());
        environment.submit(
                Environment.Lane.BACKGROUND,
                () -> residentBlobs.loadBlob(file),
                copy -> {
                    isLoading = false;
                    copies.put(file, copy);
                    loadNextFile();
                },
                _ -> {
                    // A run that needs the file reads it again, and has it repaired.
                    isLoading = false;
                    memory.addWarmBytes(NO_RUN_ID, -file.sizeBytes());
                    loadNextFile();
                });
    }

    /** Releases the copies that a run shares, that have expired or whose memory is needed. Repeats while any remain. */
    private void releaseCopies() {
        boolean hasExpired = environment.getNanos() - lastFileNanos > RETENTION_NANOS;
        for (BlobRef file : List.copyOf(copies.keySet())) {
            ResidentBlobs.Copy copy = Objects.requireNonNull(copies.get(file));
            if (hasExpired || copy.isShared() || memory.getFreeWarmBytes() < 0) {
                copies.remove(file);
                memory.addWarmBytes(NO_RUN_ID, -file.sizeBytes());
                environment.submit(
                        Environment.Lane.DISK,
                        () -> {
                            copy.close();
                            return file;
                        },
                        _ -> {},
                        failure -> environment.halt("Cannot free the copy of a graph file: " + failure));
            }
        }
        isActive = isLoading || !copies.isEmpty();
        if (isActive) {
            environment.schedule(CHECK_INTERVAL_NANOS, this::releaseCopies);
        }
    }
}
