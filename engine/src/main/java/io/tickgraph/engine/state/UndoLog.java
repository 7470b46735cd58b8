package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.graph.GraphShard;
import java.util.ArrayList;
import java.util.List;

/**
 * The previous values of the fields and timers that an open transaction has written. A <b>segment</b> has the writes of
 * one call: for a 64-bit field the previous values, then for any field one entry per write, then the number of entries.
 * An entry has the vertex in its high half, and the low half of the previous value.
 */
public final class UndoLog implements CheckedState {
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private final GraphShard graph;
    private final List<FieldColumn> segmentColumns = new ArrayList<>();
    private final WordList words = new WordList();
    private int entryCount;

    /** The checksum of {@link #words} if none is corrupt. */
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
        return entryCount;
    }

    public void commitTransaction() {
        open = false;
        checksum = 0;
        entryCount = 0;
        segmentColumns.clear();
        words.resize(0);
    }

    /** Restores the values and the digest. If the log is corrupt, it fails {@link #isIntact} instead. */
    public void rollBackTransaction() {
        open = false;
        corrupt |= checksum != Checksums.weighWords(0, words.getWords(), 0, words.getSize());
        int end = words.getSize();
        for (int segment = segmentColumns.size() - 1; !corrupt && segment >= 0; segment--) {
            end = rollBackSegment(segmentColumns.get(segment), end);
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
        if (words.getSize() > 0) {
            words.getWords()[(int) (bitIndex / Long.SIZE % words.getSize())] ^= 1L << bitIndex;
        }
    }

    void recordWrite(FieldColumn column, int vertex, long oldBits) {
        if (open) {
            if (isWide(column)) {
                appendWord(oldBits);
            }
            appendWord(encodeEntry(vertex, oldBits));
            finishSegment(column, 1);
        }
    }

    /** {@code entries} is scratch space. */
    void recordWrites(FieldColumn column, int[] vertices, long[] oldBits, long[] entries, int count) {
        if (open) {
            if (isWide(column)) {
                appendWords(oldBits, count);
            }
            encodeEntries(vertices, oldBits, entries, count);
            appendWords(entries, count);
            finishSegment(column, count);
        }
    }

    /** Undoes the segment that ends before the index {@code end}, and returns its start. */
    private int rollBackSegment(FieldColumn column, int end) {
        int count = (int) words.getWords()[end - 1];
        int firstEntry = end - 1 - count;
        for (int index = firstEntry; index < end - 1; index++) {
            int vertex = (int) (words.getWords()[index] >>> Integer.SIZE);
            long oldBits = isWide(column) ? words.getWords()[index - count] : words.getWords()[index] & LOW_HALF;
            column.writeValue(vertex, graph.getVertexId(vertex), oldBits);
        }
        return isWide(column) ? firstEntry - count : firstEntry;
    }

    private void finishSegment(FieldColumn column, int count) {
        segmentColumns.add(column);
        appendWord(count);
        entryCount += count;
    }

    private void appendWord(long word) {
        checksum += Checksums.weighWord(words.getSize(), word);
        words.append(word);
    }

    private void appendWords(long[] values, int count) {
        checksum += Checksums.weighWords(words.getSize(), values, 0, count);
        int size = words.getSize();
        System.arraycopy(values, 0, words.resize(size + count), size, count);
    }

    private static boolean isWide(FieldColumn column) {
        return column.getField().type().getSizeBytes() > Integer.BYTES;
    }

    private static void encodeEntries(int[] vertices, long[] oldBits, long[] entries, int count) {
        for (int position = 0; position < count; position++) {
            entries[position] = encodeEntry(vertices[position], oldBits[position]);
        }
    }

    private static long encodeEntry(int vertex, long oldBits) {
        return ((long) vertex << Integer.SIZE) | (oldBits & LOW_HALF);
    }
}
