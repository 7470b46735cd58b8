package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The previous values of the fields and timers that an open transaction has written. */
public final class UndoLog implements CheckedState {
    private final GraphShard graph;

    // A segment is a range of entries of one column.
    private final List<FieldColumn> segmentColumns = new ArrayList<>();
    private final IntArrayList segmentStarts = new IntArrayList();

    private final IntArrayList vertices = new IntArrayList();
    private final LongArrayList oldBits = new LongArrayList();

    /** The value that {@link #sumEntries} has if no entry is corrupt. */
    private long checksum;

    private boolean open;
    private boolean corrupt;

    UndoLog(GraphShard graph) {
        this.graph = graph;
    }

    public void beginTransaction() {
        open = true;
    }

    public int getEntryCount() {
        return vertices.size();
    }

    public void commitTransaction() {
        open = false;
        checksum = 0;
        segmentColumns.clear();
        segmentStarts.clear();
        vertices.clear();
        oldBits.clear();
    }

    /** Restores the values and the digest. If the log is corrupt, it fails {@link #isIntact} instead. */
    public void rollBackTransaction() {
        open = false;
        corrupt |= checksum != sumEntries();
        int entry = vertices.size() - 1;
        for (int segment = segmentColumns.size() - 1; !corrupt && segment >= 0; segment--) {
            for (; entry >= segmentStarts.getInt(segment); entry--) {
                int vertex = vertices.getInt(entry);
                segmentColumns.get(segment).writeValue(vertex, graph.getVertexId(vertex), oldBits.getLong(entry));
            }
        }
        commitTransaction();
    }

    /** Only a rollback reads the entries. */
    @Override
    public boolean isIntact() {
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (!oldBits.isEmpty()) {
            oldBits.elements()[(int) (bitIndex / Long.SIZE % oldBits.size())] ^= 1L << bitIndex;
        }
    }

    void recordWrite(FieldColumn column, int vertex, long bits) {
        if (open) {
            beginSegment(column);
            vertices.add(vertex);
            oldBits.add(bits);
            checksum += vertex + bits;
        }
    }

    void recordWrites(FieldColumn column, int[] writtenVertices, long[] bits, int count) {
        if (open) {
            beginSegment(column);
            vertices.addElements(vertices.size(), writtenVertices, 0, count);
            oldBits.addElements(oldBits.size(), bits, 0, count);
            checksum += sumPairs(writtenVertices, bits, count);
        }
    }

    private void beginSegment(FieldColumn column) {
        segmentColumns.add(column);
        segmentStarts.add(vertices.size());
        checksum += vertices.size();
    }

    private long sumEntries() {
        return segmentStarts.intStream().asLongStream().sum()
                + sumPairs(vertices.elements(), oldBits.elements(), vertices.size());
    }

    private static long sumPairs(int[] indexes, long[] values, int count) {
        long sum = 0;
        for (int position = 0; position < count; position++) {
            sum += indexes[position] + values[position];
        }
        return sum;
    }
}
