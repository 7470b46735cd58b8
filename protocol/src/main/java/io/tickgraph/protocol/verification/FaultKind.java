package io.tickgraph.protocol.verification;

/** What was observed in a tick. Of several faults, a worker reports the one whose kind comes first here. */
public enum FaultKind {
    /** A checksum shows that an executor's memory has changed by itself. */
    CORRUPT_MEMORY,
    /** Two completed executions have different results. */
    DIFFERENCE,
    /** The model has thrown in a replay, but not in the recorded execution. */
    REPLAY_EXCEPTION,
    /** The model has thrown in a tick that has no record. */
    EXCEPTION,
    /** No further attempt can succeed, as when a tick exceeds a limit. */
    PERMANENT;

    /** Returns whether two executions of the tick disagree. */
    public boolean isDisagreement() {
        return this == DIFFERENCE || this == REPLAY_EXCEPTION;
    }

    /** Returns whether the cause may be the model as well as a machine. */
    public boolean isAmbiguous() {
        return isDisagreement() || this == EXCEPTION;
    }
}
