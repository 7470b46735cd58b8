package io.tickgraph.engine.output;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.VertexState;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The counter deltas of one {@link CounterTable} in the current tick, by group. It keeps nothing between ticks. */
final class GroupedCounters {
    private static final int BATCH_SIZE = ColumnCache.BATCH_SIZE;
    private static final int MIN_GROUP_CAPACITY = 16;
    private static final int RETAINED_WORD_COUNT = 1 << 16;

    private final CounterTable table;
    private final GraphShard graph;
    private final int keyLength;
    private final int rowLength;
    private final boolean hasComputedKeys;
    private final @Nullable PackedKeys packedKeys;

    /** The position in the table of each of the model's counters, or -1. */
    private final int[] counterPositions;

    /** One row per group, in order of first addition: the key, the deltas and the number of registered vertices. */
    private long[] rows = new long[0];

    /** Row offsets plus one: by the slots of {@link #packedKeys}, or else an open-addressing hash table at most a quarter full. */
    private int[] slots;

    private int groupCount;

    // Additions are applied in batches, so that the cache misses on the attributes overlap.
    private final int[] batchVertices = new int[BATCH_SIZE];
    private final int[] batchRows = new int[BATCH_SIZE];

    /** By column, then by index in the batch. With {@link #packedKeys}, it has the slots instead. */
    private final long[] batchKeys;

    private int batchVertexCount;
    private int lastVertex = -1;

    /** Two words per addition: the index in {@link #batchVertices} above the counter's position, and the delta. */
    private final long[] additions = new long[2 * BATCH_SIZE];

    private int batchSize;

    /** The block whose groups are in {@link #batchRows}, so that consecutive additions by column look them up once. */
    private @Nullable OutputRows resolvedBlock;

    GroupedCounters(CounterTable table, int counterCount, GraphShard graph) {
        this.table = table;
        this.graph = graph;
        hasComputedKeys = !table.groupFunctions().isEmpty();
        keyLength = table.groupBy().size();
        rowLength = keyLength + table.counters().size() + 1;
        batchKeys = new long[BATCH_SIZE * Math.max(1, keyLength)];
        packedKeys = PackedKeys.createKeys(table, graph);
        slots = new int[packedKeys == null ? 0 : packedKeys.getSlotCount()];
        counterPositions = new int[counterCount];
        Arrays.fill(counterPositions, -1);
        for (int position = 0; position < table.counters().size(); position++) {
            counterPositions[table.counters().get(position).index()] = position;
        }
    }

    boolean isEmpty() {
        if (batchSize == 0 && groupCount == 0) {
            return true;
        }
        applyBatch();
        for (int row = 0; row < groupCount * rowLength; row += rowLength) {
            if (hasDelta(row)) {
                return false;
            }
        }
        return true;
    }

    void addDelta(VertexState state, int vertex, int counterIndex, long delta) {
        int position = counterPositions[counterIndex];
        if (position >= 0) {
            addAtPosition(state, vertex, position, delta);
        }
    }

    /** See {@link io.tickgraph.api.ModelDefinition#registersGroups}. */
    void registerGroup(VertexState state, int vertex) {
        try {
            selectVertex(state, vertex);
        } catch (RuntimeException _) {
            return; // A group function need be defined only for the vertices that add to a counter.
        }
        appendAddition(table.counters().size(), 1);
    }

    void addDeltas(OutputRows block, Counter counter, long[] deltas) {
        int position = counterPositions[counter.index()];
        int rowCount = position < 0 ? 0 : block.getRowCount();
        if (rowCount > 0 && resolveBlock(block)) {
            for (int row = 0; row < rowCount; row++) {
                rows[batchRows[row] + position] += deltas[row];
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            addAtPosition(block.getState(row), block.getVertices()[row], position, deltas[row]);
        }
    }

    /** The {@code indexes} must be valid for {@code counters}. */
    void addDeltas(OutputRows block, @Nullable Counter[] counters, long[] indexes, long delta) {
        int[] positions = new int[counters.length];
        int includedCount = 0;
        for (int index = 0; index < counters.length; index++) {
            Counter counter = counters[index];
            positions[index] = counter == null ? -1 : counterPositions[counter.index()];
            includedCount += positions[index] < 0 ? 0 : 1;
        }
        int rowCount = includedCount == 0 ? 0 : block.getRowCount();
        // Otherwise a row may make no addition, and must then not create its group.
        if (includedCount == counters.length && resolveBlock(block)) {
            addByIndex(positions, indexes, rowCount, delta);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            int position = positions[(int) indexes[row]];
            if (position >= 0) {
                addAtPosition(block.getState(row), block.getVertices()[row], position, delta);
            }
        }
    }

    private void addByIndex(int[] positions, long[] indexes, int rowCount, long delta) {
        long[] words = rows;
        for (int row = 0; row < rowCount; row++) {
            int offset = batchRows[row] + NativeMemory.getElement(positions, indexes[row]);
            words[offset] += delta;
        }
    }

    /** Finds or adds the group of every row. Returns false if each addition must do so instead. */
    @SuppressWarnings("ReferenceEquality") // The buffers of equal blocks are reused for other rows.
    private boolean resolveBlock(OutputRows block) {
        if (hasComputedKeys || block.getRowCount() > BATCH_SIZE) {
            return false;
        }
        if (block != resolvedBlock) {
            applyBatch();
            resolveGroups(block.getVertices(), block.getRowCount());
            resolvedBlock = block;
        }
        return true;
    }

    private void addAtPosition(VertexState state, int vertex, int position, long delta) {
        selectVertex(state, vertex);
        appendAddition(position, delta);
    }

    private void selectVertex(VertexState state, int vertex) {
        if (hasComputedKeys) {
            computeKey(state, vertex);
        } else if (vertex != lastVertex) {
            lastVertex = vertex;
            batchVertices[batchVertexCount++] = vertex;
        }
    }

    private void appendAddition(int position, long delta) {
        additions[2 * batchSize + 1] = delta;
        additions[2 * batchSize] = ((batchVertexCount - 1L) << Integer.SIZE) + position;
        if (++batchSize == BATCH_SIZE) {
            applyBatch();
        }
    }

    /** The key can change between two additions of one vertex. */
    private void computeKey(VertexState state, int vertex) {
        boolean isNew = vertex != lastVertex;
        for (int column = 0; column < keyLength; column++) {
            int offset = column * BATCH_SIZE + batchVertexCount;
            batchKeys[offset] = table.groupFunctions().get(column).applyAsLong(state);
            isNew = isNew || batchKeys[offset] != batchKeys[offset - 1];
        }
        if (isNew) {
            lastVertex = vertex;
            batchVertices[batchVertexCount++] = vertex;
        }
    }

    long sumWords() {
        return groupCount
                + Checksums.weighInts(1, slots, 0, slots.length)
                + Checksums.weighWords(1L + slots.length, rows, 0, groupCount * rowLength);
    }

    void clear() {
        groupCount = 0;
        clearBatch();
    }

    /** Writes the groups with a delta other than 0, ordered by key. */
    void drainTo(ByteWriter output) {
        applyBatch();
        int[] offsets = orderRows();
        output.writeVarint(offsets.length);
        for (int row : offsets) {
            for (int column = 0; column < keyLength; column++) {
                output.writeSigned(rows[row + column]);
            }
            for (int column = keyLength; column < rowLength; column++) {
                if (rows[row + column] != 0) {
                    output.writeVarint(column - keyLength + 1L);
                    output.writeSigned(rows[row + column]);
                }
            }
            output.writeVarint(0);
        }
        clear();
        if (rows.length > RETAINED_WORD_COUNT) {
            rows = LongArrays.EMPTY_ARRAY;
            slots = packedKeys == null ? IntArrays.EMPTY_ARRAY : slots;
        }
    }

    private int[] orderRows() {
        int[] offsets = new int[groupCount];
        int count = 0;
        for (int slot = 0; count < groupCount && slot < slots.length; slot++) {
            if (slots[slot] != 0 && hasDelta(slots[slot] - 1)) {
                offsets[count++] = slots[slot] - 1;
            }
        }
        if (packedKeys == null) {
            IntArrays.quickSort(
                    offsets,
                    0,
                    count,
                    (left, right) -> Arrays.compare(rows, left, left + keyLength, rows, right, right + keyLength));
        }
        return Arrays.copyOf(offsets, count);
    }

    private boolean hasDelta(int row) {
        long bits = 0;
        for (int column = keyLength; column < rowLength; column++) {
            bits |= rows[row + column];
        }
        return bits != 0;
    }

    void applyBatch() {
        resolveGroups(batchVertices, batchVertexCount);
        for (int index = 0; index < 2 * batchSize; index += 2) {
            rows[batchRows[(int) (additions[index] >>> Integer.SIZE)] + (int) additions[index]] += additions[index + 1];
        }
        clearBatch();
    }

    /** Stores the offset of the deltas of each vertex's group in {@link #batchRows}. */
    private void resolveGroups(int[] vertices, int count) {
        if (count == 0) {
            return;
        }
        if (groupCount == 0) {
            Arrays.fill(slots, 0);
        }
        if (packedKeys != null) {
            resolvePackedKeys(packedKeys, vertices, count);
            return;
        }
        for (int column = 0; column < keyLength && !hasComputedKeys; column++) {
            graph.getVertexAttribute(table.groupBy().get(column).index())
                    .gatherValues(vertices, count, batchKeys, column * BATCH_SIZE);
        }
        for (int index = 0; index < count; index++) {
            batchRows[index] = findOrAddRow(index) + keyLength;
        }
    }

    private void resolvePackedKeys(PackedKeys keys, int[] vertices, int count) {
        keys.computeSlots(vertices, count, batchKeys);
        for (int index = resolveKnownSlots(0, count); index < count; index = resolveKnownSlots(index, count)) {
            rows = LongArrays.grow(rows, (groupCount + 1) * rowLength);
            int row = addRow((int) batchKeys[index]);
            for (int column = 0; column < keyLength; column++) {
                rows[row + column] = keys.getKey(column, vertices[index]);
            }
        }
    }

    /** Stops at the first index whose slot is empty, and returns it. */
    private int resolveKnownSlots(int start, int end) {
        int index = start;
        for (int entry; index < end && (entry = slots[(int) batchKeys[index]]) != 0; index++) {
            batchRows[index] = entry - 1 + keyLength;
        }
        return index;
    }

    /** Returns the offset of the new row, whose key is undefined. */
    private int addRow(int slot) {
        int row = groupCount++ * rowLength;
        Arrays.fill(rows, row + keyLength, row + rowLength, 0);
        slots[slot] = row + 1;
        return row;
    }

    private void clearBatch() {
        batchSize = 0;
        batchVertexCount = 0;
        lastVertex = -1;
        resolvedBlock = null;
    }

    private int findOrAddRow(int batchIndex) {
        if (4 * groupCount == slots.length) {
            resizeTable(Math.max(MIN_GROUP_CAPACITY, 2 * groupCount));
        }
        int slot = findSlot(batchKeys, batchIndex, BATCH_SIZE);
        if (slots[slot] == 0) {
            int row = addRow(slot);
            for (int column = 0; column < keyLength; column++) {
                rows[row + column] = batchKeys[column * BATCH_SIZE + batchIndex];
            }
        }
        return slots[slot] - 1;
    }

    /**
     * Returns the slot of the key whose words are {@code stride} apart from {@code keyOffset} of {@code keys}, or the empty
     * slot in which to insert it.
     */
    private int findSlot(long[] keys, int keyOffset, int stride) {
        long hash = 0;
        // Unsigned comparisons keep the compiler from splitting and unrolling the short loops over a key.
        for (int column = 0; Integer.compareUnsigned(column, keyLength) < 0; column++) {
            hash = (Long.rotateLeft(hash, Integer.SIZE) + keys[keyOffset + column * stride]) * Hashing.GAMMA;
        }
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
        while (slots[slot] != 0 && !matchesKey(slots[slot] - 1, keys, keyOffset, stride)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean matchesKey(int row, long[] keys, int keyOffset, int stride) {
        long difference = 0;
        for (int column = 0; Integer.compareUnsigned(column, keyLength) < 0; column++) {
            difference |= rows[row + column] ^ keys[keyOffset + column * stride];
        }
        return difference == 0;
    }

    private void resizeTable(int groupCapacity) {
        rows = Arrays.copyOf(rows, Math.multiplyExact(groupCapacity, rowLength));
        slots = new int[4 * groupCapacity];
        for (int row = 0; row < groupCount * rowLength; row += rowLength) {
            slots[findSlot(rows, row, 1)] = row + 1;
        }
    }
}
