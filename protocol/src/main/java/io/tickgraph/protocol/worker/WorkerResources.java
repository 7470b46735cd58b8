package io.tickgraph.protocol.worker;

import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.CheckpointBudget;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.ResidentBlobs;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the runs of one worker share. */
final class WorkerResources {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerResources.class);

    final Environment environment;
    final Disk disk;
    final Engine engine;
    final LocalBlobs blobs;
    final ResidentBlobs topologies;
    final WorkerSettings settings;
    final CheckpointBudget checkpointBudget;
    long freeDiskBytes;

    /** The size of the copies that {@link WarmTopologies} holds, some of which executors share. */
    long warmBytes;

    private final Map<Long, Long> memoryBytesByRun = new HashMap<>();
    private long usedMemoryBytes;

    WorkerResources(Environment environment, Disk disk, Engine engine, LocalBlobs blobs, WorkerSettings settings) {
        this.environment = environment;
        this.disk = disk;
        this.engine = engine;
        this.blobs = blobs;
        topologies = new ResidentBlobs(disk);
        this.settings = settings;
        checkpointBudget = new CheckpointBudget(settings.checkpointBytesPerSecond(), environment.getNanos());
    }

    /** Closes {@code resources} in order outside the event loop, because freeing gigabytes takes time. */
    void closeResources(List<AutoCloseable> resources, Runnable onClosed) {
        environment.submit(
                Environment.Lane.DISK,
                () -> {
                    for (AutoCloseable resource : resources) {
                        try {
                            resource.close();
                        } catch (IOException exception) {
                            LOGGER.warn("Cannot release a file: {}", exception.toString());
                        }
                    }
                    return resources;
                },
                _ -> onClosed.run(),
                failure -> environment.halt("Cannot release an executor: " + failure));
    }

    boolean reserveMemory(long runId, long sizeBytes) {
        if (usedMemoryBytes + sizeBytes > settings.memoryLimitBytes()) {
            return false;
        }
        addMemory(runId, sizeBytes);
        return true;
    }

    /** Warm copies get a quarter of this worker's share of memory, and less once executors use over a quarter. */
    long getFreeWarmBytes() {
        long shareBytes = Math.min(
                settings.memoryLimitBytes(), settings.machineMemoryBytes() / checkpointBudget.getSharingWorkerCount());
        return Math.min(shareBytes / 4, shareBytes / 2 - usedMemoryBytes) - warmBytes;
    }

    void releaseMemory(long runId, long sizeBytes) {
        addMemory(runId, -sizeBytes);
    }

    long getMemoryBytes(long runId) {
        return memoryBytesByRun.getOrDefault(runId, 0L);
    }

    private void addMemory(long runId, long deltaBytes) {
        usedMemoryBytes += deltaBytes;
        memoryBytesByRun.merge(runId, deltaBytes, Long::sum);
        memoryBytesByRun.remove(runId, 0L);
    }
}
