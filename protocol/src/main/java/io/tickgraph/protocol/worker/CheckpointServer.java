package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Serves ranges of this worker's checkpoints to followers. */
final class CheckpointServer {
    private static final long LEASE_NANOS = 3 * SECOND_NANOS;

    /** After the last range, the follower needs the log that follows the checkpoint. */
    private static final long FINAL_LEASE_NANOS = 300 * MILLISECOND_NANOS;

    private final RunContext context;
    private final ReplicaStore store;
    private final Map<Integer, Map<String, Long>> leaseExpiryNanos = new HashMap<>();
    private final Map<Integer, Map<String, LogPosition>> completedDownloads = new HashMap<>();
    private final BitSet verifyingShards = new BitSet();

    CheckpointServer(RunContext context, ReplicaStore store) {
        this.context = context;
        this.store = store;
        long delayNanos = 0;
        for (int shard = 0; shard < context.spec.getShardCount(); shard++) {
            Replica replica = store.getReplica(shard);
            if (context.spec.isHeavy(shard) && replica.checkpoint.tick() >= 0) {
                delayNanos += context.worker.checkpointBudget.computeDurationNanos(replica.layout.sizeBytes()) / 2;
                scheduleVerification(replica, delayNanos);
            }
        }
    }

    /** Verifies a checkpoint of which {@link ReplicaRecovery} has read only the header, unless it is replaced first. */
    private void scheduleVerification(Replica replica, long delayNanos) {
        CheckpointLayout.Base recovered = replica.layout.base();
        context.scope.schedule(delayNanos, () -> {
            if (replica.hasBase(recovered)) {
                verifyCheckpoint(replica);
            }
        });
    }

    /** Returns whether replacing the shard's checkpoint would make a follower start its download again. */
    boolean isBeingDownloaded(int shard) {
        return leaseExpiryNanos.getOrDefault(shard, Map.of()).values().stream()
                .anyMatch(expiry -> expiry - context.scope.getNanos() > 0);
    }

    void handleRequest(String address, PeerMessage.ChunkRequest request) {
        int shard = request.shard();
        Replica replica = store.getReplica(shard);
        long endOffset = request.offset() + request.sizeBytes();
        if (!isInstalled(replica, request.position()) || endOffset > replica.layout.sizeBytes()) {
            return;
        }
        boolean isLast = endOffset == replica.layout.sizeBytes();
        Map<String, LogPosition> completed = completedDownloads.computeIfAbsent(shard, _ -> new HashMap<>());
        if (!request.position().equals(completed.get(address))) {
            leaseExpiryNanos
                    .computeIfAbsent(shard, _ -> new HashMap<>())
                    .put(address, context.scope.getNanos() + (isLast ? FINAL_LEASE_NANOS : LEASE_NANOS));
        } else if (request.offset() == 0
                || request.offset() == replica.layout.base().sizeBytes()) {
            // The follower starts again after a complete download, so it may have found the file corrupt.
            verifyCheckpoint(replica);
        }
        if (isLast) {
            completed.put(address, request.position());
        }
        readCheckpoint(
                replica,
                checkpoint -> {
                    var data = new byte[request.sizeBytes()];
                    checkpoint.readBytes(request.offset(), data);
                    return data;
                },
                data -> context.scope.send(
                        address,
                        new PeerMessage.Chunk(context.generation, shard, request.position(), request.offset(), data)),
                () -> {});
    }

    private void verifyCheckpoint(Replica replica) {
        if (!verifyingShards.get(replica.shard)) {
            verifyingShards.set(replica.shard);
            LogPosition expected = replica.checkpoint;
            CheckpointLayout expectedLayout = replica.layout;
            readCheckpoint(
                    replica,
                    checkpoint -> {
                        LogPosition actual = checkpoint.verifyBlocks(context.runKey, replica.shard);
                        if (!actual.equals(expected) || !checkpoint.getLayout().equals(expectedLayout)) {
                            throw new IOException(
                                    "The checkpoint at " + actual + " is not the one installed at " + expected);
                        }
                        return actual;
                    },
                    _ -> {},
                    () -> verifyingShards.clear(replica.shard));
        }
    }

    private interface FileReader<T> {
        T read(StoredCheckpoint checkpoint) throws IOException;
    }

    /** Ignores the outcome if the checkpoint is replaced meanwhile; {@code onEnd} runs in every case. */
    private <T> void readCheckpoint(Replica replica, FileReader<T> reader, Consumer<T> onSuccess, Runnable onEnd) {
        LogPosition position = replica.checkpoint;
        context.scope.submit(
                Environment.Lane.DISK,
                () -> {
                    try (StoredCheckpoint checkpoint =
                            StoredCheckpoint.open(context.worker.disk, context.getCheckpointPath(replica.shard))) {
                        return reader.read(checkpoint);
                    }
                },
                result -> {
                    onEnd.run();
                    if (isInstalled(replica, position)) {
                        onSuccess.accept(result);
                    }
                },
                failure -> {
                    onEnd.run();
                    if (failure instanceof IOException && isInstalled(replica, position)) {
                        store.dropDamagedReplica(replica.shard, failure);
                    }
                });
    }

    private static boolean isInstalled(Replica replica, LogPosition position) {
        return replica.checkpoint.equals(position) && replica.fileOperations.isEmpty();
    }
}
