package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Keeps the graph files of this worker's replicas in memory while memory is plentiful. Reading and verifying one is
 * otherwise a third of a takeover.
 */
final class WarmTopologies {
    /** A shorter run is unlikely to see a takeover. */
    private static final long START_DELAY_NANOS = 5 * SECOND_NANOS;

    /** A takeover from a worker with more replicas takes seconds in any case, and the copies would triple its memory. */
    private static final int MAX_REPLICA_COUNT = 128;

    private final RunContext context;
    private final Map<Integer, MappedFile> copies = new TreeMap<>();
    private final BitSet failedShards = new BitSet();
    private final long startNanos;
    private long reservedBytes;
    private boolean isLoading;

    WarmTopologies(RunContext context) {
        this.context = context;
        startNanos = context.scope.getNanos();
    }

    /** Frees the copies that are obsolete or whose memory is needed, and starts loading the next one. */
    void updateCopies() {
        for (int shard : List.copyOf(copies.keySet())) {
            if (!context.placement.isMember(shard) || context.worker.getFreeWarmBytes() < 0) {
                context.worker.closeResources(List.of(Objects.requireNonNull(copies.remove(shard))), () -> {});
                addReservedBytes(-getBlob(shard).sizeBytes());
            }
        }
        if (!isLoading
                && context.placement.memberShards.size() <= MAX_REPLICA_COUNT
                && context.scope.getNanos() - startNanos > START_DELAY_NANOS) {
            context.placement.memberShards.stream()
                    .filter(shard -> !copies.containsKey(shard)
                            && !failedShards.get(shard)
                            && getBlob(shard).sizeBytes() <= context.worker.getFreeWarmBytes()
                            && context.worker.blobs.containsBlob(getBlob(shard)))
                    .findFirst()
                    .ifPresent(this::loadCopy);
        }
    }

    /** Returns what must be closed once the run has no pending task. */
    List<AutoCloseable> takeResources() {
        var resources = new ArrayList<AutoCloseable>(copies.values());
        addReservedBytes(-reservedBytes);
        return resources;
    }

    private void loadCopy(int shard) {
        BlobRef blob = getBlob(shard);
        isLoading = true;
        addReservedBytes(blob.sizeBytes());
        context.scope.submit(
                Environment.Lane.BACKGROUND,
                () -> context.worker.topologies.loadBlob(blob),
                copy -> {
                    isLoading = false;
                    copies.put(shard, copy);
                    updateCopies();
                },
                failure -> {
                    isLoading = false;
                    failedShards.set(shard);
                    addReservedBytes(-blob.sizeBytes());
                    if (failure instanceof IOException) {
                        context.repairTopology(shard, failure);
                    }
                });
    }

    private void addReservedBytes(long deltaBytes) {
        reservedBytes += deltaBytes;
        context.worker.warmBytes += deltaBytes;
    }

    private BlobRef getBlob(int shard) {
        return context.graph.shards().get(shard);
    }
}
