package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.worker.replica.PinnedRecords;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Verifies the records of a primary whose executor is blocked, by reproducing them on a temporary executor that starts
 * from the checkpoint. It runs on disk threads, because the compute threads may all be blocked.
 */
final class SecondExecution {
    private static final long SLICE_NANOS = 50_000_000;

    private final Environment environment;
    private final ReplicaStore store;
    private final ShardLoader loader;
    private final ShardFaults faults;
    private final int shard;

    /** Consecutive records. The first continues the replica's log. */
    private final List<LogRecord> records;

    private final Consumer<Boolean> onFinished;

    /** {@code onFinished} is told whether all {@code records} were reproduced. */
    SecondExecution(
            Environment environment,
            ReplicaStore store,
            ShardLoader loader,
            ShardFaults faults,
            List<LogRecord> records,
            Consumer<Boolean> onFinished) {
        this.environment = environment;
        this.store = store;
        this.loader = loader;
        this.faults = faults;
        this.records = records;
        this.onFinished = onFinished;
        shard = records.getFirst().decodeHeader().shard();
    }

    /** Returns false, and never calls back, if the worker lacks the inputs or the memory for another executor. */
    boolean tryStart() {
        if (!loader.hasInputs(shard) || !loader.tryReserveMemory(shard)) {
            return false;
        }
        environment.submit(
                Environment.Lane.DISK,
                loader.createLoadTask(
                        shard, store.getReplica(shard).getCheckpoint().tick() >= 0),
                loaded -> {
                    loaded.dropAllResults();
                    replaySlice(loaded, loaded.getPosition());
                },
                _ -> {
                    loader.releaseShard(shard, null);
                    onFinished.accept(false);
                });
        return true;
    }

    /** {@code position} is that of the executor. */
    private void replaySlice(LoadedShard loaded, LogPosition position) {
        List<LogRecord> remaining = records.stream()
                .dropWhile(record -> !record.decodeHeader().previous().equals(position))
                .toList();
        Replica replica = store.getReplica(shard);
        boolean isInLog =
                replica.contains(position) && !replica.getLastPosition().equals(position);
        boolean isComplete = position.equals(records.getLast().decodeHeader().position());
        if (isComplete || (remaining.isEmpty() && !isInLog)) {
            finishExecution(loaded, isComplete);
            return;
        }
        PinnedRecords slice = remaining.isEmpty()
                ? store.pinRecords(shard, position.tick(), ShardRunner.MAX_SLICE_RECORDS, ShardRunner.MAX_SLICE_BYTES)
                : wrapRecords(remaining);
        var replay = new Replay(loader.run, slice);
        environment.submit(
                Environment.Lane.DISK,
                loaded.addTopologyCheck(() -> replay.replayRecords(environment, loaded, SLICE_NANOS)),
                isReproduced -> {
                    slice.release().run();
                    if (isReproduced) {
                        LogPosition reached =
                                replay.getReproducedTicks().getLast().getPosition();
                        faults.recordReplayedTick(reached.tick());
                        replaySlice(loaded, reached);
                    } else {
                        faults.handleMismatch(replay.getFailedTick(), "a second execution produced another result");
                        finishExecution(loaded, false);
                    }
                },
                failure -> {
                    slice.release().run();
                    faults.handleReplayFailure(replay.getFailedTick(), failure);
                    finishExecution(loaded, false);
                });
    }

    private static PinnedRecords wrapRecords(List<LogRecord> records) {
        return new PinnedRecords(
                records.stream().map(record -> record.decodeHeader().position()).toList(),
                records.stream()
                        .<Callable<LogRecord>>map(record -> () -> record)
                        .toList(),
                records.stream().mapToLong(record -> record.bytes().length).sum(),
                () -> {});
    }

    private void finishExecution(LoadedShard loaded, boolean isVerified) {
        loader.releaseShard(shard, loaded);
        onFinished.accept(isVerified);
    }
}
