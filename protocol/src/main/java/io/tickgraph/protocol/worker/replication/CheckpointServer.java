package io.tickgraph.protocol.worker.replication;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaRecovery;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Serves ranges of this worker's checkpoints to followers. */
public final class CheckpointServer {
    /** In resend intervals. After the last range, the follower needs the log that follows the checkpoint. */
    private static final int FINAL_LEASE_INTERVALS = 3;

    private static final int LEASE_INTERVALS = 30;

    private final Environment environment;
    private final RunDescription run;
    private final ReplicaStore store;
    private final Map<Integer, Map<String, Long>> leaseExpiryNanos = new HashMap<>();
    private final Map<Integer, Map<String, LogPosition>> completedDownloads = new HashMap<>();
    private final BitSet verifyingShards = new BitSet();

    public CheckpointServer(
            Environment environment, RunDescription run, ReplicaStore store, TransferScheduler transfers) {
        this.environment = environment;
        this.run = run;
        this.store = store;
        long delayNanos = 0;
        for (int shard = 0; shard < run.spec().getShardCount(); shard++) {
            Replica replica = store.getReplica(shard);
            if (run.spec().isHeavy(shard) && replica.getCheckpoint().tick() >= 0) {
                delayNanos += transfers.computeDurationNanos(replica.getLayout().sizeBytes()) / 2;
                scheduleVerification(replica, delayNanos);
            }
        }
    }

    /** Verifies a checkpoint of which {@link ReplicaRecovery} has read only the header, unless it is replaced first. */
    private void scheduleVerification(Replica replica, long delayNanos) {
        CheckpointLayout recovered = replica.getLayout();
        environment.schedule(delayNanos, () -> {
            if (replica.hasLayout(recovered)) {
                verifyCheckpoint(replica);
            }
        });
    }

    /** Returns whether replacing the shard's checkpoint would make a follower start its download again. */
    public boolean isBeingDownloaded(int shard) {
        return leaseExpiryNanos.getOrDefault(shard, Map.of()).values().stream()
                .anyMatch(expiry -> expiry - environment.getNanos() > 0);
    }

    public void handleRequest(String address, PeerMessage.ChunkRequest request) {
        int shard = request.shard();
        Replica replica = store.getReplica(shard);
        long endOffset = request.offset() + request.sizeBytes();
        if (!replica.hasStableCheckpoint(request.position())
                || endOffset > replica.getLayout().sizeBytes()) {
            return;
        }
        boolean isLast = endOffset == replica.getLayout().sizeBytes();
        Map<String, LogPosition> completed = completedDownloads.computeIfAbsent(shard, _ -> new HashMap<>());
        if (!request.position().equals(completed.get(address))) {
            long intervalNanos = environment.getSettings().worker().resendIntervalNanos();
            leaseExpiryNanos
                    .computeIfAbsent(shard, _ -> new HashMap<>())
                    .put(
                            address,
                            environment.getNanos()
                                    + (isLast ? FINAL_LEASE_INTERVALS : LEASE_INTERVALS) * intervalNanos);
        } else if (request.offset() == 0) {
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
                data -> environment.send(
                        address,
                        new PeerMessage.Chunk(run.generation(), shard, request.position(), request.offset(), data)),
                () -> {});
    }

    private void verifyCheckpoint(Replica replica) {
        if (!verifyingShards.get(replica.shard)) {
            verifyingShards.set(replica.shard);
            LogPosition expected = replica.getCheckpoint();
            CheckpointLayout expectedLayout = replica.getLayout();
            readCheckpoint(
                    replica,
                    checkpoint -> {
                        LogPosition actual = checkpoint.verifyBlocks(run.runKey(), replica.shard);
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
        LogPosition position = replica.getCheckpoint();
        environment.submit(
                Environment.Lane.DISK,
                () -> {
                    try (StoredCheckpoint checkpoint = store.getDirectory().openCheckpoint(replica.shard)) {
                        return reader.read(checkpoint);
                    }
                },
                result -> {
                    onEnd.run();
                    if (replica.hasStableCheckpoint(position)) {
                        onSuccess.accept(result);
                    }
                },
                failure -> {
                    onEnd.run();
                    if (failure instanceof IOException && replica.hasStableCheckpoint(position)) {
                        store.dropDamagedReplica(replica.shard, failure);
                    }
                });
    }
}
