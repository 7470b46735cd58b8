package io.tickgraph.protocol.verification;

/**
 * What is known about the tick of a fault, and about the faults before it.
 *
 * @param isRepeated whether a replay has been repeated after an earlier disagreement in any tick, or cannot be repeated
 */
public record FaultHistory(TickStatus tickStatus, boolean isRepeated, Attempts attempts) {
    /** The evidence for the recorded result of a tick. */
    public enum TickStatus {
        UNCOMMITTED,
        /** At most one machine is known to have executed it, or it is a jar's. */
        COMMITTED,
        /** Two machines have executed it with a built-in model, so a later execution that disagrees is the faulty one. */
        AGREED_BY_TWO_MACHINES,
        /** Committed, but this execution may differ from it without a fault, or must not withdraw it. */
        NOT_COMPARABLE
    }

    /**
     * The earlier discards that no commit has made obsolete.
     *
     * @param corruptCount those {@linkplain FaultAction#DISCARD_AS_CORRUPT as corrupt} since the last commit
     * @param uncommittedCount those {@linkplain FaultAction#EXECUTE_AGAIN for a tick} that is still uncommitted
     * @param tickCount those of them for the fault's tick
     * @param shardCount those of them for the fault's tick and shard
     */
    public record Attempts(int corruptCount, int uncommittedCount, int tickCount, int shardCount) {
        public static final Attempts NONE = new Attempts(0, 0, 0, 0);
    }
}
