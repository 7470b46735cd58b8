package io.tickgraph.engine;

import java.io.IOException;
import java.io.InputStream;

/** The state of one shard and the code that advances it. Calls may come from any thread, but never concurrently. */
public interface ShardExecutor extends AutoCloseable {
    /** The number of executed ticks with setup rounds whose rounds {@link #computeSetup} can repeat. */
    int MAX_REPEATABLE_SETUP_COUNT = 1024;

    /**
     * Returns this shard's {@link SetupTerm} of one setup round. Selections read the state; see {@link #verifyState}. The result is
     * empty if the round precedes the restored capture or the repeatable ticks; its tick is then committed, and the request stale.
     */
    long[] computeSetup(long[] globals);

    /**
     * Executes {@code tick}; tick 0 initializes the state. The ticks in which the shard sleeps are skipped.
     *
     * @param globals the result of {@link GlobalPlan#advanceGlobals} for {@code tick - 1}, after any setup rounds
     * @param inbox the batches that other shards sent in {@code tick - 1}
     * @throws ModelException if model code throws; the executor is then unusable
     * @throws CorruptStateException instead of any other exception, if {@link #verifyState} fails
     */
    TickResult executeTick(int tick, long[] globals, BatchSet inbox);

    /**
     * Makes the following ticks and setup rounds rely on no promise of the model: blocks have one row, no update is deferred
     * or early, and {@link DryRuns} precede the calls of its functions. A model that keeps its promises has the same results. Ignored in
     * a run up to scenario version 3, which was accepted without these checks.
     */
    void setCrossChecking(boolean isEnabled);

    /** Does the part of the next tick that needs neither inbox nor globals. Optional; never changes a result. */
    void prepareNextTick();

    /**
     * Proves that no call since the previous successful one read corrupt state, even if it then overwrote that state.
     * The cost follows the pages that were accessed.
     *
     * @throws CorruptStateException otherwise; every later call except {@link #close} then throws it too
     */
    void verifyState();

    /** Recomputes the digest from the whole state. It differs from the last tick's digest after a bit flip. */
    long computeFullDigest();

    /**
     * Captures the state after the last tick without waiting for it to be written. One capture may be open at a time.
     *
     * @param includeVertexIds whether this is a snapshot, which has what an export needs to print the state without the graph
     * @throws CorruptStateException if {@link #verifyState} fails
     */
    StateCapture captureState(boolean includeVertexIds);

    /**
     * Returns the memory that the open capture may need for old values by the end of the next tick, if that tick writes no
     * more values than the last one; or 0. It falls as the capture is written. The tick is assumed to write every
     * value if the capture is a snapshot, which cannot be repeated later, or if the previous checkpoint exceeded its limit.
     */
    long estimateCaptureBytes();

    /** Aborts the open capture, if any, as soon as its old values exceed {@code limitBytes}. Ticks are unaffected. */
    void limitCaptureBytes(long limitBytes);

    /** Loads a capture into a new executor. The capture may come from the parent of a forked run. */
    void restoreState(InputStream input) throws IOException;

    /**
     * Fault injection: inverts one bit of the state that is kept between ticks, bypassing digest and checksums. The
     * high 32 bits of {@code bitIndex} select a data structure, of which field 0 is the first, and the low 32 bits a
     * bit in it, each modulo their number.
     */
    void flipStateBit(long bitIndex);

    /** Frees the off-heap memory. An open capture must be closed first. */
    @Override
    void close();
}
