package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;

/** The signals of one type that a shard's vertices send. It retains those on local edges until the next tick. */
sealed interface Sender permits BroadcastSender, EdgeSender {
    /** Passes the last tick's signals on local edges to {@code channel}. */
    void deliverLocalSignals(SignalChannel channel, Workspace workspace);

    /** Discards the last tick's signals, except for repeating broadcasts. */
    void beginTick(Workspace workspace);

    /** Completes this tick's signals and returns their number. */
    long finishTick(Workspace workspace);

    /** Returns whether the finished tick has sections for other shards. */
    boolean hasBatches();

    /** Appends the sections for {@code destinationShard}. Called for all shards in ascending order after a tick. */
    void encodeBatch(int destinationShard, ByteWriter output, Workspace workspace);

    /** Returns whether the shard must execute the next tick to deliver or to repeat a signal. */
    boolean needsNextTick();

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output);

    /** Reads what {@link #writeState} wrote, after the columns were restored. */
    void restoreState(ByteReader input, Workspace workspace);
}
