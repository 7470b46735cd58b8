package io.tickgraph.api;

import org.jspecify.annotations.Nullable;

/**
 * Vertices during one tick, as rows in ascending order of id. Each method has the effect of calling the corresponding
 * method of {@link Vertex} for every row, so it does nothing in a block without rows. A program must not catch the
 * exception for a violated precondition, which fails the run.
 *
 * <p>A <b>column</b> is an array with one element per row, followed by elements that must be ignored. The caller may
 * overwrite a returned column, and no method modifies or retains its arguments. Blocks and returned columns are valid
 * until the call of the {@link BlockProgram} returns.
 */
public interface VertexBlock extends TickView {
    int getRowCount();

    /**
     * Returns one row, for a rule that applies to few. It is valid until the next call of a method of any block. Rows
     * may be visited repeatedly and in any order, but must call {@link Vertex#send} for one type in ascending order.
     */
    Vertex getVertex(int row);

    /** Returns a column of zeros. */
    long[] createColumn();

    /** Returns a column of zeros. */
    double[] createDoubleColumn();

    /** Returns the block of the rows whose element of {@code conditions} is not 0. */
    VertexBlock selectRows(long[] conditions);

    /** For a result of {@link #selectRows}, returns its rows of a column of the block from which it was selected. */
    long[] gatherColumn(long[] parentColumn);

    /** For a result of {@link #selectRows}, stores {@code column} in its rows of {@code parentColumn}. */
    void scatterColumn(long[] column, long[] parentColumn);

    long[] readIds();

    long[] readLongs(VertexAttribute attribute);

    double[] readDoubles(VertexAttribute attribute);

    long[] readLongs(Field field);

    double[] readDoubles(Field field);

    long[] readTimers(Timer timer);

    void writeLongs(Field field, long[] values);

    void writeDoubles(Field field, double[] values);

    /** Each of {@code dueTicks} is 0, or later than the current tick and at most {@link Integer#MAX_VALUE}. */
    void writeTimers(Timer timer, long[] dueTicks);

    /** Returns {@link Vertex#drawLong(RandomStream)} of each row. */
    long[] drawLongs(RandomStream stream);

    /** Returns {@link Vertex#getSignalCount} of each row. */
    long[] countSignals(SignalType type);

    /** Returns {@link Vertex#getCombined} of each row. */
    long[] readCombined(SignalType type, int wordIndex);

    /** Returns the individual signals of an uncombined type. */
    BlockSignals readSignals(SignalType type);

    /** Lets signals of {@code type} wake the rows whose element of {@code conditions} is not 0, and no others. */
    void setWakeOnSignal(SignalType type, long[] conditions);

    /** Broadcasts from every row in this tick. {@code payloads} has one column per payload word. */
    void broadcast(SignalType type, long[]... payloads);

    /**
     * Calls {@link Vertex#startBroadcast} for the rows whose element of {@code conditions} is not 0, and
     * {@link Vertex#stopBroadcast} for the others. {@code payloads} has one column per payload word.
     */
    void setRepeatingBroadcast(SignalType type, long[] conditions, long[]... payloads);

    void addToCounter(Counter counter, long[] deltas);

    /** For each row, adds {@code delta} to the element of {@code counters} at its index, unless that is null. */
    void addToCounters(@Nullable Counter[] counters, long[] indexes, long delta);

    /** Appends one table row per row. {@code columns} has one column per element of {@link RowTable#columns}. */
    void emitRows(RowTable table, long[]... columns);
}
