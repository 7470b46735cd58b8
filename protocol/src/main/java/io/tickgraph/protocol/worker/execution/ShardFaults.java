package io.tickgraph.protocol.worker.execution;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.heap.UnreadableSpillException;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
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

    /** Why this machine could not provide the last executor; otherwise empty. */
    private String executorError = "";

    /** The last released tick that this worker has executed, as opposed to replayed. */
    private int lastExecutedTick = -1;

    /** A record that a replay did not reproduce, in the history that the replica had after {@code resetCount} resets. */
    private record Mismatch(int tick, int resetCount) {}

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
     * replays all ticks gets none, because an irreproducible jar could pass it by chance.
     */
    void handleMismatch(int tick, String cause) {
        if (replaysAll) {
            setFault(Report.Fault.createDifference(shard, tick, cause, true));
            return;
        }
        if (mismatch != null && mismatch.tick() == tick) {
            setFault(Report.Fault.createDifference(shard, tick, cause, false));
        } else {
            coordinator.reportCorruption(shard, tick, cause + "; it is replayed again");
        }
        mismatch = new Mismatch(tick, store.getReplica(shard).getResetCount());
    }

    void handleReplayFailure(int tick, Throwable failure) {
        if (failure instanceof ModelException) {
            handleMismatch(tick, "a replay failed where the recorded execution did not: " + failure.getMessage());
        } else {
            handleFailure(tick, failure);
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
            case ModelException _ -> setFault(tick, message, Report.Fault.Kind.selectForResult(replaysAll));
            default -> setFault(tick, failure.toString(), Report.Fault.Kind.UNCONFIRMED);
        }
    }

    private void setFault(int tick, String cause, Report.Fault.Kind kind) {
        setFault(new Report.Fault(shard, tick, cause, kind));
    }

    private void setFault(Report.Fault newFault) {
        mismatch = null;
        if (newFault.kind() == Report.Fault.Kind.IRREPRODUCIBLE) {
            coordinator.retainFault(newFault);
        }
        if (fault == null) {
            fault = newFault;
            LOGGER.warn("runId={}: {}", coordinator.getSender().run().runId(), fault);
        }
    }
}
