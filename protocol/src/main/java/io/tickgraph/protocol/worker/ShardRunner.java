package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.guard.HeapExhaustionError;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one shard's executor. In every role it loads the replica's checkpoint and replays the log, checking each
 * position; a primary then executes released ticks. Recovery, takeover, migration, standbys and audits all use this.
 */
final class ShardRunner {
    /** A replay yields its thread after this time, unless the barrier waits for it. */
    private static final long BACKGROUND_SLICE_NANOS = 4 * MILLISECOND_NANOS;

    private static final long PRIMARY_SLICE_NANOS = 50 * MILLISECOND_NANOS;
    /** A tick that is longer, or whose record is larger, is verified without waiting for the next round. */
    private static final long MAX_UNVERIFIED_TICK_NANOS = 50 * MILLISECOND_NANOS;

    private static final int MAX_UNVERIFIED_RECORD_BYTES = 256 << 10;
    private static final int MAX_SLICE_RECORDS = 256;
    private static final long MAX_SLICE_BYTES = 16L << 20;

    final int shard;
    final ExecutorSlot slot;

    private final RunContext context;
    private final ReplicaStore store;
    private final Replica replica;
    private final Host host;
    private final ArrayDeque<Operation> operations = new ArrayDeque<>();
    /** The last released tick that this worker has executed, as opposed to replayed. */
    private int lastExecutedTick = -1;

    private int mismatchTick = -1;
    private int mismatchResetCount;
    private boolean isFaulted;
    private boolean isCaptureRequested;

    /** The executor verifies its state when it is idle, and at the latest after this tick. */
    private int verificationDeadlineTick = Integer.MAX_VALUE;

    /** What a runner needs from the rest of the run. */
    interface Host {
        @Nullable
        ShardProgram getProgram();

        /** Returns the tick that the shard may execute after {@code previousTick}, if its inbox is complete. */
        @Nullable
        ReadyTick findReadyTick(int shard, int previousTick);

        /** The executor now has the outbox of {@code tick}. */
        void handleOutbox(int shard, int tick);

        VerificationRounds getVerificationRounds();
    }

    /** A released tick; {@code inputs} may be called in a task. */
    record ReadyTick(int tick, Supplier<LogRecord.Inputs> inputs) {}

    private record Operation(Consumer<LoadedShard> start, Runnable onAbort) {}

    ShardRunner(RunContext context, ReplicaStore store, int shard, Host host) {
        this.context = context;
        this.store = store;
        this.shard = shard;
        this.host = host;
        replica = store.getReplica(shard);
        slot = new ExecutorSlot(context, shard, this::startNextTask);
    }

    /** Starts whatever the shard should do next. Called after every change that may enable something. */
    void startNextTask() {
        if (isFaulted && mismatchTick >= 0 && mismatchResetCount != replica.resetCount) {
            // The record that could not be reproduced was not the committed one.
            context.withdrawFault(shard, mismatchTick);
            isFaulted = false;
            mismatchTick = -1;
        }
        LoadedShard loaded = slot.getLoaded();
        if (!context.placement.needsExecutor(shard) || isFaulted) {
            slot.discardExecutor();
        } else if (loaded != null && !slot.isBusy() && !replica.contains(loaded.getVerifiedPosition())) {
            slot.discardExecutor();
        }
        loaded = slot.getLoaded();
        while (loaded == null && !operations.isEmpty()) {
            operations.removeFirst().onAbort().run();
        }
        if (slot.isBusy() || isFaulted || !context.placement.needsExecutor(shard)) {
            return;
        }
        if (loaded == null) {
            loadExecutor();
        } else if (mustVerify(loaded)) {
            verifyState(loaded);
        } else if (!operations.isEmpty()) {
            operations.removeFirst().start().accept(loaded);
        } else if (replica.getLastPosition().tick() > loaded.position.tick()) {
            replayLog(loaded);
        } else if (context.placement.hasRole(shard, Role.PRIMARY)) {
            executeOrPrepare(loaded);
        }
    }

    private boolean mustVerify(LoadedShard loaded) {
        return !loaded.unverifiedRecords.isEmpty()
                && (loaded.position.tick() >= verificationDeadlineTick
                        || !operations.isEmpty()
                        || !context.placement.hasRole(shard, Role.PRIMARY)
                        || replica.getLastPosition().tick()
                                > loaded.getVerifiedPosition().tick());
    }

    /** No record reaches a disk or a follower earlier, so every tick that can be committed has been verified. */
    private void verifyState(LoadedShard loaded) {
        slot.runTask(
                executor -> {
                    executor.verifyState();
                    return loaded;
                },
                _ -> {
                    verificationDeadlineTick = Integer.MAX_VALUE;
                    List<LogRecord> records = List.copyOf(loaded.unverifiedRecords);
                    loaded.unverifiedRecords.clear();
                    for (LogRecord record : records) {
                        LogRecord.Header header = record.decodeHeader();
                        if (slot.getLoaded() != null
                                && !store.appendRecord(record, header)
                                && !replica.contains(header.position())) {
                            // Another executor's record arrived meanwhile. Replaying it shows which of the two is
                            // reproducible.
                            slot.discardExecutor();
                        }
                    }
                    host.getVerificationRounds().handleVerified(shard);
                },
                failure -> handleFailure(loaded.position.tick(), failure));
    }

    void requestVerification() {
        LoadedShard loaded = slot.getLoaded();
        if (loaded == null || loaded.unverifiedRecords.isEmpty()) {
            host.getVerificationRounds().handleVerified(shard);
        } else {
            verificationDeadlineTick = Math.min(verificationDeadlineTick, loaded.position.tick() + 1);
            startNextTask();
        }
    }

    /** Runs {@code task} between two ticks. Exactly one of the callbacks runs. */
    <T> void runExclusively(Function<LoadedShard, ExecutorSlot.Task<T>> task, Consumer<T> onSuccess, Runnable onAbort) {
        operations.add(new Operation(
                loaded -> slot.runTask(task.apply(loaded), onSuccess, failure -> {
                    handleFailure(loaded.position.tick() + 1, failure);
                    onAbort.run();
                }),
                onAbort));
        startNextTask();
    }

    boolean canCapture() {
        return slot.getLoaded() != null && !isCaptureRequested && !slot.hasCapture();
    }

    /** Captures the state between two ticks, for a checkpoint or else a snapshot. Requires {@link #canCapture}. */
    void captureState(boolean isSnapshot, Consumer<Capture> onSuccess, Runnable onAbort) {
        isCaptureRequested = true;
        runExclusively(
                loaded -> {
                    CheckpointFile.Header header =
                            loaded.createHeader(isSnapshot ? CheckpointFile.SNAPSHOT_RUN_KEY : context.runKey, shard);
                    if (!isSnapshot) {
                        loaded.busyNanosSinceCapture = 0;
                    }
                    List<RetainedRows> outputs = List.copyOf(loaded.outputs);
                    return executor -> new Capture(
                            header,
                            slot.openCapture(executor, isSnapshot),
                            () -> {
                                loaded.verifyTopology();
                                outputs.forEach(RetainedRows::verifyChecksum);
                            },
                            failure -> releaseCapture(header, failure));
                },
                capture -> {
                    isCaptureRequested = false;
                    onSuccess.accept(capture);
                },
                () -> {
                    isCaptureRequested = false;
                    onAbort.run();
                });
    }

    private void releaseCapture(CheckpointFile.Header header, Optional<Throwable> failure) {
        failure.filter(CorruptStateException.class::isInstance)
                .ifPresent(cause -> handleFailure(header.position().tick(), cause));
        slot.closeCapture();
    }

    private void loadExecutor() {
        ShardProgram program = host.getProgram();
        if (program == null) {
            return;
        }
        LogPosition checkpoint = replica.checkpoint;
        // While the checkpoint is being replaced, finding another file or none is no sign of damage.
        BooleanSupplier isUnchanged = () -> replica.checkpoint.equals(checkpoint) && replica.fileOperations.isEmpty();
        slot.loadExecutor(
                program,
                checkpoint.tick() >= 0,
                loaded -> {
                    if (replica.contains(loaded.position)) {
                        host.handleOutbox(shard, loaded.position.tick());
                    } else if (isUnchanged.getAsBoolean()) {
                        store.dropDamagedReplica(
                                shard, new IOException("The checkpoint file is not the one that was installed"));
                    }
                },
                failure -> {
                    if (isUnchanged.getAsBoolean()) {
                        handleFailure(context.committedTick + 1, failure);
                    }
                });
    }

    private void replayLog(LoadedShard loaded) {
        List<LogEntry> entries = replica.getEntriesAfter(loaded.position.tick(), MAX_SLICE_RECORDS, MAX_SLICE_BYTES);
        LogStore.PinnedRecords pinned = store.log.pinRecords(entries);
        boolean isPrimary = context.placement.hasRole(shard, Role.PRIMARY);
        long sliceNanos = isPrimary ? PRIMARY_SLICE_NANOS : BACKGROUND_SLICE_NANOS;
        var verified = new ArrayList<ExecutedTick>();
        IntSupplier failedTick =
                () -> entries.get(verified.size()).header.position().tick();
        slot.runTask(
                executor -> replayRecords(executor, pinned, sliceNanos, verified),
                isMatching -> {
                    pinned.release().run();
                    if (!isMatching) {
                        handleMismatch(
                                failedTick.getAsInt(), "a replay produced another result than the recorded execution");
                    } else if (slot.getLoaded() != null) {
                        verified.forEach(executed -> acceptTick(loaded, executed));
                        if (!isPrimary) {
                            // The elapsed time of a low-priority thread does not measure the worker's speed.
                            loaded.resetSpeedMeasurement();
                        }
                    }
                },
                failure -> {
                    pinned.release().run();
                    if (failure instanceof ModelException && !isPermanent(failure)) {
                        handleMismatch(
                                failedTick.getAsInt(),
                                "a replay failed where the recorded execution did not: " + failure.getMessage());
                    } else {
                        handleFailure(failedTick.getAsInt(), failure);
                    }
                });
    }

    /** Returns false at the first record whose position is not reproduced. Runs in a task. */
    private boolean replayRecords(
            ShardExecutor executor, LogStore.PinnedRecords pinned, long sliceNanos, List<ExecutedTick> verified)
            throws Exception {
        long startNanos = context.scope.getNanos();
        for (Callable<LogRecord> reader : pinned.readers()) {
            LogRecord record = reader.call();
            LogRecord.Header header = record.decodeHeader();
            var request = new ExecutedTick.Request(
                    shard, header.previous(), header.position().tick(), record.decodeInputs(), record, 0);
            ExecutedTick executed = ExecutedTick.execute(context, executor, request);
            if (!executed.getPosition().equals(header.position())) {
                return false;
            }
            verified.add(executed);
            // Two records per slice let a standby gain on a primary with which it takes turns.
            if (verified.size() >= 2 && context.scope.getNanos() - startNanos > sliceNanos) {
                break;
            }
        }
        return true;
    }

    private void executeOrPrepare(LoadedShard loaded) {
        ReadyTick ready = store.log.isCongested() ? null : host.findReadyTick(shard, loaded.position.tick());
        if (ready != null) {
            LogPosition previous = loaded.position;
            long earlyNanos = loaded.earlyNanos;

            slot.runTask(
                    executor -> ExecutedTick.execute(
                            context,
                            executor,
                            new ExecutedTick.Request(
                                    shard,
                                    previous,
                                    ready.tick(),
                                    ready.inputs().get(),
                                    null,
                                    earlyNanos)),
                    executed -> finishExecution(loaded, executed),
                    failure -> handleFailure(ready.tick(), attributeHeapExhaustion(failure)));
        } else if (!loaded.isPrepared && loaded.position.tick() >= 0) {
            loaded.isPrepared = true;
            slot.runTask(
                    executor -> {
                        long startNanos = context.scope.getNanos();
                        executor.prepareNextTick();
                        return context.scope.getNanos() - startNanos;
                    },
                    durationNanos -> {
                        loaded.earlyNanos = durationNanos;
                        loaded.addBusyTime(durationNanos);
                    },
                    failure -> handleFailure(loaded.position.tick() + 1, failure));
        } else if (verificationDeadlineTick != Integer.MAX_VALUE) {
            verifyState(loaded);
        }
    }

    /** A user's model that exhausts the heap would do so on every worker. A lack of native memory pauses the run. */
    private Throwable attributeHeapExhaustion(Throwable failure) {
        boolean isHeapExhausted = failure instanceof OutOfMemoryError
                && String.valueOf(failure.getMessage()).matches("(Java heap space|Requested array size).*");
        return isHeapExhausted && context.spec.modelJar().isPresent()
                ? new ModelException("The tick exhausted the worker's heap: " + failure, failure)
                : failure;
    }

    private void finishExecution(LoadedShard loaded, ExecutedTick executed) {
        if (slot.getLoaded() == null) {
            return;
        }
        lastExecutedTick = executed.getPosition().tick();
        loaded.unverifiedRecords.add(executed.record());
        if (executed.busyNanos() > MAX_UNVERIFIED_TICK_NANOS
                || executed.record().bytes().length > MAX_UNVERIFIED_RECORD_BYTES
                || lastExecutedTick == context.spec.finalTick()) {
            verificationDeadlineTick = lastExecutedTick;
        }
        host.getVerificationRounds().handleUnverified(shard);
        acceptTick(loaded, executed);
    }

    private void acceptTick(LoadedShard loaded, ExecutedTick executed) {
        loaded.addTick(executed);
        loaded.dropObsoleteResults(context.committedTick, context.sealedTick);
        if (executed.getPosition().tick() == mismatchTick) {
            mismatchTick = -1;
        }
        host.handleOutbox(shard, executed.getPosition().tick());
    }

    /** Tries once more from verified inputs, because the error may be this executor's and not the record's. */
    private void handleMismatch(int tick, String cause) {
        if (tick == mismatchTick) {
            isFaulted = true;
            context.reportFault(
                    shard, tick, cause + "; the model is not deterministic, or a worker's memory is faulty");
        } else {
            context.reportCorruption(shard, tick, cause + "; it is replayed again");
        }
        mismatchTick = tick;
        mismatchResetCount = replica.resetCount;
        slot.discardExecutor();
    }

    void handleFailure(int tick, Throwable failure) {
        if (failure instanceof OutOfMemoryError) {
            return;
        }
        slot.discardExecutor();
        if (failure instanceof CorruptStateException && lastExecutedTick > context.committedTick) {
            isFaulted = true;
            mismatchTick = -1;
            context.reportFault(
                    new Report.Fault(shard, tick, String.valueOf(failure.getMessage()), Report.Fault.Kind.CORRUPTION));
        } else if (failure instanceof CorruptStateException) {
            // The replay that follows shows whether the damage reached any result.
            context.reportCorruption(shard, tick, String.valueOf(failure.getMessage()));
        } else if (failure instanceof IOException) {
            store.dropDamagedReplica(shard, failure);
        } else {
            isFaulted = true;

            String cause = failure instanceof ModelException || failure instanceof BatchLimitException
                    ? String.valueOf(failure.getMessage())
                    : failure.toString();
            context.reportFault(new Report.Fault(
                    shard,
                    tick,
                    cause,
                    isPermanent(failure) ? Report.Fault.Kind.PERMANENT : Report.Fault.Kind.UNCONFIRMED));
        }
    }

    private static boolean isPermanent(Throwable failure) {
        return failure instanceof BatchLimitException || failure.getCause() instanceof HeapExhaustionError;
    }
}
