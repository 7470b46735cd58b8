package io.tickgraph.protocol.verification;

/** The response to a fault. */
public enum FaultAction {
    /** Replay the tick from the files, since the error may be that of the replay and not of the record. */
    REPLAY_AGAIN,
    /** A machine is the cause. Discard the uncommitted ticks and all executors, and continue. */
    DISCARD_AS_CORRUPT,
    /** The model may be the cause. Discard the same, and record the tick, in which the fault must not recur. */
    EXECUTE_AGAIN,
    /** Fail the execution. The committed ticks stay valid. */
    FAIL,
    /** Fail the run, and withdraw its committed ticks from the fault's tick on. */
    MARK_SUSPECT
}
