package io.tickgraph.protocol.worker.execution;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.message.SetupLog;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.verification.FaultAction;
import io.tickgraph.protocol.verification.FaultHistory;
import io.tickgraph.protocol.verification.FaultKind;
import io.tickgraph.protocol.verification.FaultPolicy;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.heap.UnreadableSpillException;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.scenario.VerificationPolicy;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the failures of one shard's executors: as this worker's own, as a damaged replica, or as a fault of the run. */
final class ShardFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFaults.class);

    /** The coordinator moves a shard away from a faulty worker long before; an exception that follows it is the run's. */
    private static final int MAX_UNEXPECTED_FAILURE_COUNT = 20;

    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final Topologies topologies;
    private final int shard;
    private final VerificationPolicy policy;
    private final Runnable delayNextLoad;

    /** Stops the shard for the rest of the generation. */
    private Report.@Nullable Fault fault;

    private @Nullable Mismatch mismatch;

    /** Whether a replay has disagreed with a record. Unlike {@link #mismatch}, it outlasts the reproduction of that record. */
    private boolean hasDisagreed;

    private @Nullable UnexpectedFailure unexpectedFailure;

    /** Why this machine could not provide the last executor; otherwise empty. */
    private String executorError = "";

    /** The last released tick that this worker has executed, as opposed to replayed. */
    private int lastExecutedTick = -1;

    /** A record that a replay did not reproduce, in the history that the replica had after {@code resetCount} resets. */
    private record Mismatch(int tick, int resetCount) {}

    /** An exception without a known cause, which has ended {@code count} consecutive attempts of the primary at one tick. */
    private record UnexpectedFailure(Report.Sender sender, int tick, String cause, int count) {}

    ShardFaults(
            CoordinatorView coordinator,
            ReplicaStore store,
            Topologies topologies,
            int shard,
            RunSpec spec,
            Runnable delayNextLoad) {
        this.delayNextLoad = delayNextLoad;
        this.coordinator = coordinator;
        this.store = store;
        this.topologies = topologies;
        this.shard = shard;
        policy = spec.getPolicy();
    }

    Report.@Nullable Fault findFault() {
        UnexpectedFailure failure = unexpectedFailure;
        if (fault == null && failure != null && failure.count() >= MAX_UNEXPECTED_FAILURE_COUNT && blocksRun(failure)) {
            return new Report.Fault(shard, failure.tick(), failure.cause(), FaultKind.PERMANENT);
        }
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
            hasDisagreed = false;
            fault = null;
        }
    }

    void recordExecutedTick(int tick) {
        lastExecutedTick = Math.max(lastExecutedTick, tick);
    }

    /** Returns the last released tick that an executor of this shard on this worker has executed, or -1. */
    int getLastExecutedTick() {
        return lastExecutedTick;
    }

    void recordReplayedTick(int tick) {
        if (mismatch != null && mismatch.tick() <= tick) {
            mismatch = null;
        }
    }

    /** A completed execution of {@code tick} differs from its record. */
    void handleMismatch(int tick, String cause) {
        handleDisagreement(tick, cause, FaultKind.DIFFERENCE);
    }

    private void handleDisagreement(int tick, String cause, FaultKind kind) {
        var history = new FaultHistory(
                tick > coordinator.getCommittedTick()
                        ? FaultHistory.TickStatus.UNCOMMITTED
                        : FaultHistory.TickStatus.COMMITTED,
                hasDisagreed,
                FaultHistory.Attempts.NONE);
        if (FaultPolicy.selectAction(policy, kind, history) == FaultAction.REPLAY_AGAIN) {
            coordinator.reportDifference(shard, tick, cause + "; it is replayed again");
        } else {
            setFault(new Report.Fault(shard, tick, Report.Fault.explainDisagreement(cause), kind, hasDisagreed));
        }
        hasDisagreed = true;
        if (!policy.checksDeterminism()) {
            mismatch = new Mismatch(tick, store.getReplica(shard).getResetCount());
        }
    }

    void handleReplayFailure(int tick, Throwable failure) {
        if (failure instanceof ModelException) {
            handleDisagreement(
                    tick,
                    "a replay failed where the recorded execution did not: " + failure.getMessage(),
                    failure instanceof SetupLog.TermMismatchException
                            ? FaultKind.DIFFERENCE
                            : FaultKind.REPLAY_EXCEPTION);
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
            case ExecutorLostException lost when lost.isLocal() -> setExecutorError(message);
            case ExecutorLostException lost when !lost.isRecurrent() -> {}
            case ExecutorLostException lost -> {
                ExecutorLostException.Origin origin =
                        lost.findOrigin().orElse(new ExecutorLostException.Origin(shard, tick));
                setFault(new Report.Fault(origin.shard(), origin.tick(), message, FaultKind.PERMANENT));
            }
            case BatchLimitException _, InvalidInputException _ -> setFault(tick, message, FaultKind.PERMANENT);
            case CorruptStateException _
            when lastExecutedTick > coordinator.getCommittedTick() -> setFault(tick, message, FaultKind.CORRUPT_MEMORY);
            case CorruptStateException _ -> coordinator.reportCorruption(shard, tick, message);
            case Topologies.UnreadableException unreadable -> topologies.repairFile(shard, unreadable);
            case StateDecodingException _ -> handleUnexpectedFailure(tick, failure);
            case IOException _ -> store.dropDamagedReplica(shard, failure);
            case ModelException _ -> setFault(tick, message, FaultKind.EXCEPTION);
            default -> handleUnexpectedFailure(tick, failure);
        }
    }

    /** The exception says nothing about any result, and another worker may succeed. */
    private void handleUnexpectedFailure(int tick, Throwable failure) {
        UnexpectedFailure last = unexpectedFailure;
        int count = last != null && last.tick() == tick && blocksRun(last) ? last.count() + 1 : 1;
        unexpectedFailure = new UnexpectedFailure(coordinator.getSender(), tick, failure.toString(), count);
        if (count == 1) {
            LOGGER.warn(
                    "runId={} shard={} tick={}", coordinator.getSender().run().runId(), shard, tick, failure);
        }
        setExecutorError(failure.toString());
        delayNextLoad.run();
    }

    /** Returns whether the coordinator that knew of {@code failure} still needs this worker to execute its tick. */
    private boolean blocksRun(UnexpectedFailure failure) {
        return failure.sender().equals(coordinator.getSender())
                && failure.tick() > coordinator.getCommittedTick()
                && coordinator.getPlacement().hasRole(shard, Role.PRIMARY);
    }

    private void setExecutorError(String message) {
        executorError = String.join(" ", message.lines().limit(3).toList());
    }

    private void setFault(int tick, String cause, FaultKind kind) {
        setFault(new Report.Fault(shard, tick, cause, kind));
    }

    private void setFault(Report.Fault newFault) {
        mismatch = null;
        if (policy.checksDeterminism() && newFault.kind().isAmbiguous()) {
            coordinator.retainFault(newFault);
        }
        if (fault == null) {
            fault = newFault;
            LOGGER.warn("runId={}: {}", coordinator.getSender().run().runId(), fault);
        }
    }
}
