package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.storage.MappedFile;
import io.tickgraph.storage.ResidentBlobs;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The in-memory copies of a run's graph files. Those of replicas without an executor are kept warm while memory is
 * plentiful, because reading and hashing one is otherwise a third of a takeover.
 */
public final class Topologies {
    /** A takeover from a worker with more replicas takes seconds in any case, and the copies would triple its memory. */
    private static final int MAX_WARM_COUNT = 128;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final LocalBlobs blobs;
    private final ResidentBlobs residentBlobs;
    private final MemoryBudget memory;
    private final OpenResources resources;
    private final Map<Integer, ResidentBlobs.Copy> warmCopies = new TreeMap<>();
    private final BitSet failedShards = new BitSet();
    private boolean isLoading;

    /** A graph file is missing or corrupt, which says nothing about the shard's replica. */
    static final class UnreadableException extends IOException {
        private static final long serialVersionUID = 1L;

        private UnreadableException(IOException cause) {
            super(cause);
        }
    }

    public Topologies(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            LocalBlobs blobs,
            ResidentBlobs residentBlobs,
            MemoryBudget memory,
            OpenResources resources) {
        this.environment = environment;
        this.run = run;
        this.coordinator = coordinator;
        this.blobs = blobs;
        this.residentBlobs = residentBlobs;
        this.memory = memory;
        this.resources = resources;
        long delayNanos = environment.getSettings().worker().warmStartDelayNanos();
        environment.schedule(delayNanos, () -> environment.scheduleRepeatedly(delayNanos / 10, this::updateWarmCopies));
    }

    boolean isStored(int shard) {
        return blobs.containsBlob(run.getTopology(shard));
    }

    /** Runs in a task. */
    ResidentBlobs.Copy loadCopy(int shard) throws UnreadableException {
        try {
            return residentBlobs.loadBlob(run.getTopology(shard));
        } catch (IOException exception) {
            throw new UnreadableException(exception);
        }
    }

    /** Has the blob store verify the shard's graph file, which it deletes and fetches again if it is corrupt. */
    void repairFile(int shard, UnreadableException failure) {
        if (failure.getCause() instanceof NoSuchFileException && !isStored(shard)) {
            return; // The blob store has deleted its copy while the load was queued.
        }
        coordinator.reportCorruption(shard, -1, String.valueOf(failure.getMessage()));
        blobs.invalidateVerification(run.getTopology(shard));
        blobs.mapBlob(run.getTopology(shard), MappedFile::close, _ -> {});
    }

    /** Frees the copies that are obsolete or whose memory is needed, and starts loading the next one. */
    private void updateWarmCopies() {
        LocalPlacement placement = coordinator.getPlacement();
        for (int shard : List.copyOf(warmCopies.keySet())) {
            if (!placement.isMember(shard) || memory.getFreeWarmBytes() < 0) {
                resources.closeResource(Objects.requireNonNull(warmCopies.remove(shard)));
                memory.addWarmBytes(run.getId(), -run.getTopology(shard).sizeBytes());
            }
        }
        if (!isLoading && placement.memberShards.size() <= MAX_WARM_COUNT) {
            placement.memberShards.stream()
                    .filter(shard -> !warmCopies.containsKey(shard)
                            && !failedShards.get(shard)
                            && run.getTopology(shard).sizeBytes() <= memory.getFreeWarmBytes()
                            && isStored(shard))
                    .findFirst()
                    .ifPresent(this::loadWarmCopy);
        }
    }

    private void loadWarmCopy(int shard) {
        long sizeBytes = run.getTopology(shard).sizeBytes();
        isLoading = true;
        memory.addWarmBytes(run.getId(), sizeBytes);
        environment.submit(
                Environment.Lane.BACKGROUND,
                () -> loadCopy(shard),
                copy -> {
                    isLoading = false;
                    warmCopies.put(shard, resources.addResource(copy));
                    updateWarmCopies();
                },
                failure -> {
                    isLoading = false;
                    failedShards.set(shard);
                    memory.addWarmBytes(run.getId(), -sizeBytes);
                    if (failure instanceof UnreadableException unreadable) {
                        repairFile(shard, unreadable);
                    }
                });
    }
}
