package io.tickgraph.protocol.verification;

import io.tickgraph.protocol.verification.FaultHistory.Attempts;
import io.tickgraph.protocol.verification.FaultHistory.TickStatus;
import io.tickgraph.scenario.VerificationPolicy;

/** Maps a fault and its history to an action. It implements the table of faults in docs/guarantees.md. */
public final class FaultPolicy {
    /** More discards without a commit between them show a permanent fault of a machine. */
    public static final int MAX_CORRUPT_DISCARDS = 20;

    /** A model that fails in one tick usually does so in many shards, any of which may report first. */
    private static final int MAX_FAULTS_PER_TICK = 2;

    /** Bounds the attempts of an irreproducible model, whose faults need not recur in the same tick. */
    private static final int MAX_UNCOMMITTED_FAULTS = 4;

    private FaultPolicy() {}

    public static FaultAction selectAction(VerificationPolicy policy, FaultKind kind, FaultHistory history) {
        TickStatus tick = history.tickStatus();
        if (!kind.isAmbiguous()) {
            return kind == FaultKind.CORRUPT_MEMORY ? limitDiscards(history.attempts()) : FaultAction.FAIL;
        }
        FaultAction finalAction = kind == FaultKind.DIFFERENCE && tick == TickStatus.COMMITTED
                ? FaultAction.MARK_SUSPECT
                : FaultAction.FAIL;
        if (policy.checksDeterminism()) {
            return finalAction; // An irreproducible jar could pass another attempt by chance.
        }
        if (kind.isDisagreement() && tick == TickStatus.UNCOMMITTED && policy.attributesDifferencesToMachines()) {
            // During another replay the second executor could time out, and the tick would be committed.
            return limitDiscards(history.attempts());
        }
        if (kind.isDisagreement() && !history.isRepeated()) {
            return FaultAction.REPLAY_AGAIN;
        }
        return switch (tick) {
            case UNCOMMITTED -> limitExecutions(history.attempts());
            case AGREED_BY_TWO_MACHINES -> limitDiscards(history.attempts());
            case COMMITTED, NOT_COMPARABLE -> finalAction;
        };
    }

    /** Returns the reason of a run that has failed after {@link #MAX_CORRUPT_DISCARDS}. */
    public static String describeExhaustion(String lastReason) {
        return lastReason + "; " + MAX_CORRUPT_DISCARDS + " earlier attempts failed too";
    }

    private static FaultAction limitDiscards(Attempts attempts) {
        return attempts.corruptCount() < MAX_CORRUPT_DISCARDS ? FaultAction.DISCARD_AS_CORRUPT : FaultAction.FAIL;
    }

    private static FaultAction limitExecutions(Attempts attempts) {
        boolean isRecurrence = attempts.shardCount() > 0
                || attempts.tickCount() >= MAX_FAULTS_PER_TICK
                || attempts.uncommittedCount() >= MAX_UNCOMMITTED_FAULTS;
        return isRecurrence ? FaultAction.FAIL : FaultAction.EXECUTE_AGAIN;
    }
}
