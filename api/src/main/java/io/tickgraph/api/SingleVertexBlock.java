package io.tickgraph.api;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A block of at most one row, on the methods of {@link Vertex}. It defines the meaning of {@link VertexBlock}. */
record SingleVertexBlock(Vertex vertex, boolean hasRow) implements VertexBlock {
    SingleVertexBlock(Vertex vertex) {
        this(vertex, true);
    }

    @Override
    public int getTick() {
        return vertex.getTick();
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return vertex.isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return vertex.getAggregate(aggregate);
    }

    @Override
    public int getRowCount() {
        return hasRow ? 1 : 0;
    }

    @Override
    public Vertex getVertex(int row) {
        Objects.checkIndex(row, getRowCount());
        return vertex;
    }

    @Override
    public long[] createColumn() {
        return new long[1];
    }

    @Override
    public double[] createDoubleColumn() {
        return new double[1];
    }

    @Override
    public VertexBlock selectRows(long[] conditions) {
        return !hasRow || conditions[0] != 0 ? this : new SingleVertexBlock(vertex, false);
    }

    @Override
    public long[] gatherColumn(long[] parentColumn) {
        return new long[] {hasRow ? parentColumn[0] : 0};
    }

    @Override
    public void scatterColumn(long[] column, long[] parentColumn) {
        System.arraycopy(column, 0, parentColumn, 0, getRowCount());
    }

    @Override
    public long[] readIds() {
        return new long[] {vertex.getId()};
    }

    @Override
    public long[] readLongs(VertexAttribute attribute) {
        return new long[] {hasRow ? vertex.getLong(attribute) : 0};
    }

    @Override
    public long[] readLongs(Field field) {
        return new long[] {hasRow ? vertex.getLong(field) : 0};
    }

    @Override
    public double[] readDoubles(VertexAttribute attribute) {
        return new double[] {hasRow ? vertex.getDouble(attribute) : 0};
    }

    @Override
    public double[] readDoubles(Field field) {
        return new double[] {hasRow ? vertex.getDouble(field) : 0};
    }

    @Override
    public long[] readTimers(Timer timer) {
        return new long[] {hasRow ? vertex.getTimer(timer) : 0};
    }

    @Override
    public void writeLongs(Field field, long[] values) {
        if (hasRow) {
            vertex.setLong(field, values[0]);
        }
    }

    @Override
    public void writeDoubles(Field field, double[] values) {
        if (hasRow) {
            vertex.setDouble(field, values[0]);
        }
    }

    @Override
    public void writeTimers(Timer timer, long[] dueTicks) {
        if (hasRow) {
            vertex.setTimer(timer, Math.toIntExact(dueTicks[0]));
        }
    }

    @Override
    public long[] drawLongs(RandomStream stream) {
        return new long[] {hasRow ? vertex.drawLong(stream) : 0};
    }

    @Override
    public long[] countSignals(SignalType type) {
        return new long[] {hasRow ? vertex.getSignalCount(type) : 0};
    }

    @Override
    public long[] readCombined(SignalType type, int wordIndex) {
        return new long[] {hasRow ? vertex.getCombined(type, wordIndex) : 0};
    }

    @Override
    public BlockSignals readSignals(SignalType type) {
        int count = hasRow ? vertex.getSignalCount(type) : 0;
        // The JVM allocates an array with two given dimensions in its runtime, which is many times slower.
        long[][] words = new long[type.wordCount()][];
        Arrays.setAll(words, _ -> new long[count]);
        var signals = new BlockSignals(new int[] {0, count}, new long[count], words);
        for (int position = 0; position < count; position++) {
            signals.sourceIds()[position] = vertex.getSignalSourceId(type, position);
            for (int word = 0; word < type.wordCount(); word++) {
                signals.words()[word][position] = vertex.getSignalWord(type, position, word);
            }
        }
        return signals;
    }

    @Override
    public void setWakeOnSignal(SignalType type, long[] conditions) {
        if (hasRow) {
            vertex.setWakeOnSignal(type, conditions[0] != 0);
        }
    }

    @Override
    public void broadcast(SignalType type, long[]... payloads) {
        if (hasRow) {
            vertex.broadcast(type, getFirstRow(payloads));
        }
    }

    @Override
    public void setRepeatingBroadcast(SignalType type, long[] conditions, long[]... payloads) {
        if (hasRow && conditions[0] != 0) {
            vertex.startBroadcast(type, getFirstRow(payloads));
        } else if (hasRow) {
            vertex.stopBroadcast(type);
        }
    }

    @Override
    public void addToCounter(Counter counter, long[] deltas) {
        if (hasRow) {
            vertex.addToCounter(counter, deltas[0]);
        }
    }

    @Override
    public void addToCounters(@Nullable Counter[] counters, long[] indexes, long delta) {
        Counter counter = hasRow ? counters[Math.toIntExact(indexes[0])] : null;
        if (counter != null) {
            vertex.addToCounter(counter, delta);
        }
    }

    @Override
    public void emitRows(RowTable table, long[]... columns) {
        if (hasRow) {
            vertex.emitRow(table, getFirstRow(columns));
        }
    }

    private static long[] getFirstRow(long[][] columns) {
        long[] values = new long[columns.length];
        for (int index = 0; index < columns.length; index++) {
            values[index] = columns[index][0];
        }
        return values;
    }
}
