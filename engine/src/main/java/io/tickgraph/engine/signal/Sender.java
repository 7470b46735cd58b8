package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;

/**
 * The signals of one type that a shard's vertices send. Those of a finished tick remain available until the next
 * {@link #finishTick}.
 */
sealed interface Sender permits BroadcastSender, EdgeSender {
    /** Returns whether the last finished tick may have sent a signal on a local edge. */
    boolean hasSignals();

    /** Returns the number of vertices whose broadcast repeats. */
    long getRepeatingSenderCount();

    /** Adds all signals of the last finished tick on local edges to the empty {@code inbox}. */
    void deliverLocalSignals(Inbox inbox, Workspace workspace);

    /** Lets model code send signals. */
    void beginTick(BroadcastSender.Buffers buffers);

    /** Copies the calls of model code out of the workspace. */
    default void suspendTick(Workspace workspace) {}

    /**
     * Restores the calls that {@link #suspendTick} has copied, after another {@link #beginTick}. Later calls must be for
     * other vertices.
     */
    default void resumeTick() {}

    /** Returns whether model code has called this sender since {@link #beginTick}. */
    boolean hasCalls();

    /** Completes this tick's signals and returns their number. */
    long finishTick(Workspace workspace);

    /** Returns whether the finished tick has sections for other shards. */
    boolean hasBatches();

    /** Appends the sections for {@code destinationShard}. Called after a tick for each of {@link ShardTopology#getDestinationShards} in turn. */
    void encodeBatch(int destinationIndex, int destinationShard, ByteWriter output, Workspace workspace);

    /** Follows the last {@link #encodeBatch} of a tick. */
    default void finishBatches() {}

    /** Returns whether the shard must execute the next tick to deliver or to repeat a signal. */
    boolean needsNextTick();

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output);

    /** Returns a hash of what {@link #writeState} writes. */
    long hashState();

    /** Reads what {@link #writeState} wrote, after the columns were restored and {@link #beginTick} was called. */
    void restoreState(ByteReader input, Workspace workspace);
}
