package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TickTask;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SignalLimitError;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** The tasks that only a primary has: released ticks, their early work, and the verification that lets them be logged. */
final class PrimaryTasks {
    /** A larger record fills packets of its own, so it gains nothing by waiting for later ones. */
    private static final int MAX_UNVERIFIED_RECORD_BYTES = 256 << 10;

    /** A further task would cost a shorter tick more than its early work can hide. */
    private static final long MIN_EARLY_WORK_TICK_NANOS = 100_000;

    private static final int NO_DEADLINE = Integer.MAX_VALUE;

    private final Environment environment;
    private final ReplicaStore store;
    private final TickSource ticks;
    private final VerificationQueue verifications;
    private final ExecutorSlot slot;
    private final ShardFaults faults;
    private final int shard;
    private final RunDescription run;
    private final SignalHeap heap;
    private final ShardLoader loader;

    /** The executor verifies its state when it is idle, and at the latest after this tick. */
    private int verificationDeadlineTick = NO_DEADLINE;

    /** The last tick for whose commit a takeover or the end of the run waits. */
    private int urgentTick = -1;

    PrimaryTasks(
            Environment environment,
            ReplicaStore store,
            ShardLoader loader,
            TickSource ticks,
            VerificationQueue verifications,
            ExecutorSlot slot,
            ShardFaults faults,
            int shard) {
        this.environment = environment;
        this.store = store;
        this.ticks = ticks;
        this.verifications = verifications;
        this.slot = slot;
        this.faults = faults;
        this.shard = shard;
        this.loader = loader;
        run = loader.run;
        heap = loader.heap;
    }

    void requestVerification() {
        LoadedShard loaded = slot.findLoaded();
        if (loaded != null && loaded.hasUnverifiedRecords()) {
            verificationDeadlineTick =
                    Math.min(verificationDeadlineTick, loaded.getPosition().tick() + 1);
        } else {
            verifications.handleVerified(shard);
        }
    }

    boolean isVerificationOverdue(LoadedShard loaded) {
        return loaded.getPosition().tick() >= verificationDeadlineTick;
    }

    int getUrgentTick() {
        return urgentTick;
    }

    boolean hasVerificationDeadline() {
        return verificationDeadlineTick != NO_DEADLINE;
    }

    void startNextTask(LoadedShard loaded) {
        TickSource.ReadyTick ready = store.getLog().isCongested()
                ? null
                : ticks.findReadyTick(shard, loaded.getPosition().tick());
        // Early work after the final tick would execute model code that may never return.
        boolean hasNextTick = loaded.getPosition().tick() < run.spec().finalTick();
        if (ready != null) {
            executeTick(loaded, ready);
        } else if (hasNextTick && loaded.needsPreparation() && !isTooShortForEarlyWork(loaded)) {
            runEarlyWork(loaded);
        } else if (hasVerificationDeadline()) {
            verifyState(loaded);
        }
    }

    private static boolean isTooShortForEarlyWork(LoadedShard loaded) {
        return loaded.hasExecutedLastTick() && loaded.getLastTickNanos() < MIN_EARLY_WORK_TICK_NANOS;
    }

    private void executeTick(LoadedShard loaded, TickSource.ReadyTick ready) {
        // After a takeover, the next commit waits for this tick.
        boolean isFirstExecution = !loaded.hasExecutedLastTick();
        var request = new ExecutedTick.Request(
                shard, loaded.getPosition(), ready.tick(), ready.inputs(), null, loaded.getEarlyNanos());
        slot.runAllocatingTask(
                createTickLauncher(loaded),
                () -> {
                    ExecutedTick executed = ExecutedTick.execute(environment, run, loaded, request);
                    heap.checkShardBytes(executed.outbox().data().length);
                    if (run.spec().getPolicy().checksDeterminism()) {
                        // Any difference from this result fails the run, so corrupt memory must not produce one. A
                        // later verification would be lost with the executor in a migration or a crash.
                        loaded.verifyMemory();
                    }
                    return executed;
                },
                ExecutedTick::getHeapBytes,
                () -> {},
                executed -> {
                    boolean isUrgent =
                            isFirstExecution || ready.tick() == run.spec().finalTick();
                    boolean isLarge = executed.report().logBytes() > MAX_UNVERIFIED_RECORD_BYTES;
                    if (verifications.addShard(shard, isUrgent || isLarge)) {
                        verificationDeadlineTick = ready.tick();
                    }
                    urgentTick = isUrgent ? ready.tick() : urgentTick;
                    if (slot.findLoaded() != null) {
                        loaded.addTick(executed, false);
                        faults.recordExecutedTick(ready.tick());
                        ticks.handleOutbox(shard, ready.tick());
                    }
                },
                failure -> {
                    if (failure instanceof SignalLimitError error) {
                        heap.getRefusedSignals().recordRefusal(shard, ready.tick(), error);
                    }
                    faults.handleFailure(ready.tick(), failure);
                });
    }

    private <T> ExecutorSlot.Launcher<T> createTickLauncher(LoadedShard loaded) {
        return (task, onSuccess, onFailure) -> environment.submit(
                Environment.Lane.COMPUTE,
                new TickTask<>(loaded.getPosition().tick() + 1, loaded.getLastTickNanos(), task),
                onSuccess,
                onFailure);
    }

    private void runEarlyWork(LoadedShard loaded) {
        slot.runTask(
                createTickLauncher(loaded),
                () -> {
                    long startNanos = environment.getNanos();
                    loaded.executor.prepareNextTick();
                    return environment.getNanos() - startNanos;
                },
                loaded::recordPreparation,
                failure -> faults.handleFailure(loaded.getPosition().tick() + 1, failure));
    }

    /** No record reaches a disk or a follower before this, so every tick that can be committed has a verified state. */
    void verifyState(LoadedShard loaded) {
        slot.runTask(
                Environment.Lane.COMPUTE,
                Executors.callable(loaded.executor::verifyState),
                _ -> {
                    verificationDeadlineTick = NO_DEADLINE;
                    while (slot.findLoaded() != null && loaded.hasUnverifiedRecords()) {
                        appendRecord(loaded.takeVerifiedRecord());
                    }
                    verifications.handleVerified(shard);
                },
                failure -> faults.handleFailure(loaded.getPosition().tick(), failure));
    }

    /**
     * Logs the records that a busy executor cannot verify, once a second executor has reproduced them. Returns false, and
     * never calls back, if there are none or that executor does not fit.
     */
    boolean startSecondExecution(Consumer<Boolean> onFinished) {
        LoadedShard loaded = slot.findLoaded();
        if (loaded == null || !slot.hasTickWork() || !loaded.hasUnverifiedRecords()) {
            return false;
        }
        LogPosition logged = store.getReplica(shard).getLastPosition();
        List<LogRecord> records = loaded.getUnverifiedRecords().stream()
                .dropWhile(record -> !record.decodeHeader().previous().equals(logged))
                .toList();
        return !records.isEmpty()
                && new SecondExecution(environment, store, loader, faults, records, isVerified -> {
                            if (isVerified && loaded.equals(slot.findLoaded())) {
                                records.forEach(this::appendRecord);
                                verifications.handleVerified(shard);
                            }
                            onFinished.accept(isVerified);
                        })
                        .tryStart();
    }

    private void appendRecord(LogRecord record) {
        LogRecord.Header header = record.decodeHeader();
        if (slot.findLoaded() != null
                && !store.appendRecord(record, header)
                && !store.getReplica(shard).contains(header.position())) {
            // Another executor's record arrived meanwhile. Replaying it shows which of the two is reproducible.
            slot.discardExecutor();
        }
    }
}
