package io.tickgraph.engine;

/**
 * Everything that one tick of one shard produces. Each component is a pure function of state, inbox and globals. They encode
 * the net effect of the tick, not its calls, so neither a deferred update without an effect nor the boundaries of blocks change a byte.
 *
 * @param digest the shard's term of the state digest after the tick
 * @param auxiliaryHash of everything else that a capture holds after the tick: derived timers, wake flags, requested updates and
 *     kept signals. It depends on the partitioning
 * @param contributions the shard's input to {@link GlobalPlan#advanceGlobals}
 * @param nextWakeTick the first later tick with a local signal, active vertex or timer, or {@link #NEVER}
 * @param output the encoded output rows of the tick; empty if there are none
 */
public record TickResult(
        BatchSet outbox,
        long digest,
        long auxiliaryHash,
        long[] contributions,
        int nextWakeTick,
        long signalsSent,
        long signalsApplied,
        byte[] output) {
    public static final int NEVER = Integer.MAX_VALUE;
}
