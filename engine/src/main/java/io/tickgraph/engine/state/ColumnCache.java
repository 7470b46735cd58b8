package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A thread's write-back cache for one batch of vertices. Model code accesses a cached column with a few instructions;
 * loops over the whole batch then do the cache misses, checksums and digest terms (journal/column-cache.md).
 *
 * <p>The cache is direct-mapped. The caller identifies a column by a key other than {@link Long#MIN_VALUE}, whose low
 * bits select the slot. A column is loaded once it is accessed often in the batch; until then, or if its slot is taken,
 * accesses go to the column itself. Positions in the batch are not checked.
 */
public final class ColumnCache {
    public static final int BATCH_SIZE = 1024;
    public static final int SLOT_COUNT = 32;

    /** A column is loaded if it has been accessed once per this many vertices. */
    private static final int MAX_ACCESS_INTERVAL = 16;

    /** Unless most of this many values have changed, the unchanged ones are removed before they are written back. */
    private static final int CHANGE_SAMPLE_SIZE = 64;

    /** A search for each change is the faster one if at most one of this many values has changed. */
    private static final int MIN_RARE_CHANGE_INTERVAL = 16;

    private static final long NO_KEY = Long.MIN_VALUE;

    // The sections of the words. A write key is set once the slot's original values have been saved.
    private static final int READ_KEYS = 0;
    private static final int WRITE_KEYS = SLOT_COUNT;
    private static final int SIGN_BITS = 2 * SLOT_COUNT;
    private static final int MAX_OFFSET_VALUES = 3 * SLOT_COUNT;
    private static final int VERTEX_IDS = 4 * SLOT_COUNT;
    private static final int VALUES = VERTEX_IDS + BATCH_SIZE;

    private static final ThreadLocal<ColumnCache> CURRENT = ThreadLocal.withInitial(ColumnCache::new);

    /** Everything that a hit reads, in one array so that it needs one register. */
    private final long[] words = new long[VALUES + SLOT_COUNT * BATCH_SIZE];

    private final @Nullable FieldColumn[] modifiedColumns = new FieldColumn[SLOT_COUNT];
    private final long[][] originalValues = new long[SLOT_COUNT][BATCH_SIZE];

    // For each slot, the key of its last miss and the number of consecutive misses of that key.
    private final long[] missedKeys = new long[SLOT_COUNT];
    private final int[] missCounts = new int[SLOT_COUNT];

    private final int[] vertices = new int[BATCH_SIZE];
    private final long[] values = new long[BATCH_SIZE];
    private final long[] vertexIds = new long[BATCH_SIZE];
    private final int[] changedVertices = new int[BATCH_SIZE];
    private int vertexCount;
    private boolean isAscending;

    /** A bit for each slot that has had a miss in this batch. */
    private int usedSlots;

    private ColumnCache() {
        Arrays.fill(words, READ_KEYS, SIGN_BITS, NO_KEY);
    }

    public static ColumnCache getCurrent() {
        return CURRENT.get();
    }

    /** Starts a batch of {@code count} ascending vertices, with an empty cache. */
    public void beginBatch(GraphShard graph, int[] source, int start, int count) {
        clearSlots();
        System.arraycopy(source, start, vertices, 0, count);
        vertexCount = count;
        isAscending = true;
        graph.gatherVertexIds(vertices, count, words, VERTEX_IDS);
    }

    /** Like {@link #beginBatch}, for vertices that are only read, and may be in any order and repeat. */
    public void beginUnorderedBatch(GraphShard graph, int[] source, int start, int count) {
        beginBatch(graph, source, start, count);
        isAscending = false;
    }

    /** Reads {@code column} at the first {@code count} of {@code rowVertices}, which are in the order of the batch. */
    public void readValues(FieldColumn column, int[] rowVertices, long[] output, int count) {
        if (isAscending) {
            column.readValues(rowVertices, output, count);
            return;
        }
        column.prepareScatteredReads(rowVertices, count);
        long signBit = column.getSignBit();
        for (int row = 0; row < count; row++) {
            output[row] = (column.get(rowVertices[row]) ^ signBit) - signBit;
        }
    }

    /** Copies the vertices of the batch and their ids, and returns their number. */
    public int copyBatch(int[] batchVertices, long[] batchIds) {
        System.arraycopy(vertices, 0, batchVertices, 0, vertexCount);
        System.arraycopy(words, VERTEX_IDS, batchIds, 0, vertexCount);
        return vertexCount;
    }

    public int getVertexCount() {
        return vertexCount;
    }

    public int getVertex(int position) {
        return vertices[position];
    }

    public long getVertexId(int position) {
        return NativeMemory.getElement(words, (long) VERTEX_IDS + position);
    }

    public boolean isReadable(long key) {
        return NativeMemory.getElement(words, READ_KEYS + getSlot(key)) == key;
    }

    /** Returns whether {@link #setCached} may store {@code value}, which includes the check of its range. */
    public boolean isWritable(long key, long value) {
        long slot = getSlot(key);
        return NativeMemory.getElement(words, WRITE_KEYS + slot) == key
                && Long.compareUnsigned(
                                value + NativeMemory.getElement(words, SIGN_BITS + slot),
                                NativeMemory.getElement(words, MAX_OFFSET_VALUES + slot))
                        <= 0;
    }

    public long getCached(long key, int position) {
        return NativeMemory.getElement(words, (long) getValueOffset(getSlot(key)) + position);
    }

    public void setCached(long key, int position, long value) {
        NativeMemory.setElement(words, (long) getValueOffset(getSlot(key)) + position, value);
    }

    /** Reads a vertex attribute that is not {@linkplain #isReadable readable}. */
    public long readAfterMiss(long key, Column attribute, int position) {
        if (!claimSlot(key, position)) {
            return attribute.getLong(vertices[position]);
        }
        attribute.gatherNearby(vertices, vertexCount, values);
        System.arraycopy(values, 0, words, getValueOffset(getSlot(key)), vertexCount);
        return getCached(key, position);
    }

    /** Reads a column that is not {@linkplain #isReadable readable}. */
    public long readAfterMiss(long key, FieldColumn column, int position) {
        return loadColumn(key, column, position) ? getCached(key, position) : column.getValue(vertices[position]);
    }

    /** Writes a valid value to a column that is not {@linkplain #isWritable writable}. */
    public void writeAfterMiss(long key, FieldColumn column, int position, long value) {
        if (!isReadable(key) && !loadColumn(key, column, position)) {
            column.writeValue(vertices[position], getVertexId(position), value);
            return;
        }
        int slot = getSlot(key);
        System.arraycopy(words, getValueOffset(slot), originalValues[slot], 0, vertexCount);
        modifiedColumns[slot] = column;
        words[WRITE_KEYS + slot] = key;
        words[SIGN_BITS + slot] = column.getSignBit();
        words[MAX_OFFSET_VALUES + slot] = column.getMaxOffsetValue();
        setCached(key, position, value);
    }

    /** Writes back and drops the cached values of {@code key}, so that its column can be accessed directly. */
    public void evictColumn(long key) {
        if (isReadable(key)) {
            int slot = getSlot(key);
            FieldColumn column = modifiedColumns[slot];
            if (column != null) {
                writeBackSlot(slot, column);
            }
            clearSlot(slot);
        }
    }

    /** Stores the modified values in their columns. */
    public void writeBack() {
        for (int slots = usedSlots; slots != 0; slots &= slots - 1) {
            int slot = Integer.numberOfTrailingZeros(slots);
            FieldColumn column = modifiedColumns[slot];
            if (column != null) {
                writeBackSlot(slot, column);
                modifiedColumns[slot] = null;
            }
        }
    }

    private void writeBackSlot(int slot, FieldColumn column) {
        long[] oldValues = originalValues[slot];
        System.arraycopy(words, getValueOffset(slot), values, 0, vertexCount);
        int sampleSize = Math.min(vertexCount, CHANGE_SAMPLE_SIZE);
        long sampledChanges = countChanges(oldValues, values, sampleSize);
        if (sampledChanges > sampleSize / 2) {
            System.arraycopy(words, VERTEX_IDS, vertexIds, 0, vertexCount);
            column.writeValues(vertices, vertexIds, values, vertexCount);
            return;
        }
        int count = sampledChanges * MIN_RARE_CHANGE_INTERVAL <= sampleSize
                ? listRareChanges(oldValues)
                : listChanges(oldValues);
        for (int index = 0; index < count; index++) {
            int position = changedVertices[index];
            changedVertices[index] = vertices[position];
            vertexIds[index] = getVertexId(position);
            values[index] = values[position];
        }
        if (count > 0) {
            column.writeValues(changedVertices, vertexIds, values, count);
        }
    }

    /** Stores the positions at which {@link #values} differs in {@link #changedVertices}, and returns their number. */
    private int listChanges(long[] oldValues) {
        int count = 0;
        for (int position = 0; position < vertexCount; position++) {
            changedVertices[count] = position;
            count += (int) testDifferent(oldValues[position], values[position]);
        }
        return count;
    }

    /** Like {@link #listChanges}, with a vectorized search for each change. */
    private int listRareChanges(long[] oldValues) {
        int count = 0;
        for (int start = 0, offset;
                (offset = Arrays.mismatch(oldValues, start, vertexCount, values, start, vertexCount)) >= 0;
                start += offset + 1) {
            changedVertices[count++] = start + offset;
        }
        return count;
    }

    private static long countChanges(long[] oldValues, long[] newValues, int count) {
        long changeCount = 0;
        for (int position = 0; position < count; position++) {
            changeCount += testDifferent(oldValues[position], newValues[position]);
        }
        return changeCount;
    }

    /** Returns 1 or 0 without a branch. */
    private static long testDifferent(long left, long right) {
        return ((left - right) | (right - left)) >>> (Long.SIZE - 1);
    }

    private void clearSlots() {
        for (; usedSlots != 0; usedSlots &= usedSlots - 1) {
            clearSlot(Integer.numberOfTrailingZeros(usedSlots));
        }
    }

    private void clearSlot(int slot) {
        words[READ_KEYS + slot] = NO_KEY;
        words[WRITE_KEYS + slot] = NO_KEY;
        modifiedColumns[slot] = null;
        missCounts[slot] = 0;
    }

    private boolean loadColumn(long key, FieldColumn column, int position) {
        if (!claimSlot(key, position)) {
            return false;
        }
        readValues(column, vertices, values, vertexCount);
        System.arraycopy(values, 0, words, getValueOffset(getSlot(key)), vertexCount);
        return true;
    }

    /** Counts a miss, and returns whether the caller must now load the column. */
    private boolean claimSlot(long key, int position) {
        int slot = getSlot(key);
        if (words[READ_KEYS + slot] != NO_KEY) {
            return false;
        }
        usedSlots |= 1 << slot;
        missCounts[slot] = missedKeys[slot] == key ? missCounts[slot] + 1 : 1;
        missedKeys[slot] = key;
        if ((missCounts[slot] - 1) * MAX_ACCESS_INTERVAL <= position) {
            return false;
        }
        words[READ_KEYS + slot] = key;
        return true;
    }

    private static int getSlot(long key) {
        return (int) key & (SLOT_COUNT - 1);
    }

    private static int getValueOffset(int slot) {
        return VALUES + slot * BATCH_SIZE;
    }
}
