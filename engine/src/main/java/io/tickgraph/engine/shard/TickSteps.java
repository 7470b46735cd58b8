package io.tickgraph.engine.shard;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;

/** How a shard computes its ticks. {@link ColumnarExecutor} adds the checks, captures and results around them. */
interface TickSteps {
    /** The signals of one tick. */
    record Traffic(BatchSet outbox, long sentCount, long appliedCount) {}

    VertexUpdater getUpdater();

    /** Delivers {@code inbox}, updates the vertices, and sends their signals. */
    Traffic executeTick(GlobalsView view, BatchSet inbox, boolean startsFork);

    /** Does early work after {@code sendingTick}. {@code isDue} is whether the shard must execute the next tick. */
    void prepareNextTick(GlobalsView sendingTick, boolean isDue);

    /** Restores the state after the last finished tick. */
    void rollBackEarlyWork();

    /** See {@link io.tickgraph.engine.TickResult#nextWakeTick}. */
    int findNextWakeTick(int lastTick);

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output);

    /** Extends {@code hash} by what {@link #writeState} writes. */
    long hashState(long hash);

    void restoreState(ByteReader input);

    /** Frees what the steps hold outside the executor's arena. */
    default void close() {}
}
