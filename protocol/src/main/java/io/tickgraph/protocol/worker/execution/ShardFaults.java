package io.tickgraph.protocol.worker.execution;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.heap.UnreadableSpillException;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what the failures of one shard's executors mean: another attempt, a damaged replica, or a fault of the run. */
final class ShardFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFaults.class);

    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final Topologies topologies;
    private final int shard;
    private final boolean replaysAll;

    /** Stops the shard for the rest of the generation. */
    private Report.@Nullable Fault fault;

    private @Nullable Mismatch mismatch;
    private @Nullable DeferredMismatch deferredMismatch;

    /** Why this machine could not provide the last executor; otherwise empty. */
    private String executorError = "";

    /** The last released tick that this worker has executed, as opposed to replayed. */
    private int lastExecutedTick = -1;

    /** A record that a replay did not reproduce, in the history that the replica had after {@code resetCount} resets. */
    private record Mismatch(int tick, int resetCount) {}

    /** An unverified record of a blocked primary that a second execution did not reproduce. */
    private record DeferredMismatch(LogPosition position, String cause) {}

    ShardFaults(CoordinatorView coordinator, ReplicaStore store, Topologies topologies, int shard, boolean replaysAll) {
        this.coordinator = coordinator;
        this.store = store;
        this.topologies = topologies;
        this.shard = shard;
        this.replaysAll = replaysAll;
    }

    Report.@Nullable Fault findFault() {
        return fault;
    }

    String getExecutorError() {
        return executorError;
    }

    void clearExecutorError() {
        executorError = "";
    }

    /** Forgets a mismatch if its record turned out not to be the committed one. */
    void withdrawObsoleteMismatch() {
        if (mismatch != null && mismatch.resetCount() != store.getReplica(shard).getResetCount()) {
            coordinator.reportCorruption(
                    shard, mismatch.tick(), "A replica whose log could not be reproduced was replaced");
            mismatch = null;
            fault = null;
        }
    }

    void recordExecutedTick(int tick) {
        lastExecutedTick = tick;
    }

    void recordReplayedTick(int tick) {
        if (mismatch != null && mismatch.tick() <= tick) {
            mismatch = null;
        }
    }

    /**
     * Allows one more replay from the files, because the error may be this executor's and not the record's. A run that
     * replays all ticks gets none, because an irreproducible jar could pass it by chance. A record that is not in the log
     * yet may differ because of a bit flip in the blocked primary, so such a run waits for the primary's verification.
     */
    void handleMismatch(LogPosition position, String cause) {
        int tick = position.tick();
        if (replaysAll && tick > store.getReplica(shard).getLastPosition().tick()) {
            deferredMismatch = new DeferredMismatch(position, cause);
            coordinator.reportCorruption(shard, tick, cause + "; the blocked primary has yet to verify its state");
            return;
        }
        if (replaysAll || (mismatch != null && mismatch.tick() == tick)) {
            setMismatchFault(tick, cause);
        } else {
            coordinator.reportCorruption(shard, tick, cause + "; it is replayed again");
        }
        mismatch = new Mismatch(tick, store.getReplica(shard).getResetCount());
    }

    boolean hasDeferredMismatch(LogPosition position) {
        return deferredMismatch != null && deferredMismatch.position().equals(position);
    }

    /** Sets a fault and returns true if a second execution did not reproduce the verified record at {@code position}. */
    boolean confirmDeferredMismatch(LogPosition position) {
        if (deferredMismatch == null || !hasDeferredMismatch(position)) {
            return false;
        }
        setMismatchFault(position.tick(), deferredMismatch.cause());
        return true;
    }

    void handleReplayFailure(LogPosition position, Throwable failure) {
        if (failure instanceof ModelException) {
            handleMismatch(position, "a replay failed where the recorded execution did not: " + failure.getMessage());
        } else {
            handleFailure(position.tick(), failure);
        }
    }

    /** The executor has been discarded. Unless this sets a fault, the next one replays from the checkpoint. */
    void handleFailure(int tick, Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        switch (failure) {
            case OutOfMemoryError _ ->
                LOGGER.warn(
                        "runId={} shard={}: {}", coordinator.getSender().run().runId(), shard, message);
            case UnreadableSpillException _ -> {}
            case ExecutorLostException lost
            when lost.isLocal() ->
                executorError = String.join(" ", message.lines().limit(3).toList());
            case ExecutorLostException lost when !lost.isRecurrent() -> {}
            case ExecutorLostException lost -> {
                ExecutorLostException.Origin origin =
                        lost.findOrigin().orElse(new ExecutorLostException.Origin(shard, tick));
                setFault(new Report.Fault(origin.shard(), origin.tick(), message, Report.Fault.Kind.PERMANENT));
            }
            case BatchLimitException _, InvalidInputException _ -> setFault(tick, message, Report.Fault.Kind.PERMANENT);
            case CorruptStateException _
            when lastExecutedTick > coordinator.getCommittedTick() ->
                setFault(tick, message, Report.Fault.Kind.CORRUPTION);
            case CorruptStateException _ -> coordinator.reportCorruption(shard, tick, message);
            case Topologies.UnreadableException unreadable -> topologies.repairFile(shard, unreadable);
            case IOException _ -> store.dropDamagedReplica(shard, failure);
            case ModelException _ -> setFault(tick, message, Report.Fault.Kind.UNCONFIRMED);
            default -> setFault(tick, failure.toString(), Report.Fault.Kind.UNCONFIRMED);
        }
    }

    private void setMismatchFault(int tick, String cause) {
        setFault(
                tick,
                cause + "; the model is not deterministic, or a worker's memory is faulty",
                replaysAll ? Report.Fault.Kind.IRREPRODUCIBLE : Report.Fault.Kind.UNCONFIRMED);
    }

    private void setFault(int tick, String cause, Report.Fault.Kind kind) {
        setFault(new Report.Fault(shard, tick, cause, kind));
    }

    private void setFault(Report.Fault newFault) {
        mismatch = null;
        if (fault == null) {
            fault = newFault;
            LOGGER.warn("runId={}: {}", coordinator.getSender().run().runId(), fault);
        }
    }
}
