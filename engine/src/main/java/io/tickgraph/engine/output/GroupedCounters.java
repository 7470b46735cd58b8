package io.tickgraph.engine.output;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.VertexState;
import io.tickgraph.engine.NetEffects;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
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

    /** See {@link NetEffects}. */
    private final boolean encodesNetEffects;

    /** The position in the table of each of the model's counters, or -1. */
    private final int[] counterPositions;

    /**
     * One row per group, in order of first addition: the key, the deltas and its rank. The rank is the lowest of its
     * additions' vertex, above their sequence number, which orders the groups of one vertex.
     */
    private long[] rows = new long[0];

    /** An open-addressing hash table of row offsets plus one, at most a quarter full. */
    private int[] slots = new int[0];

    private int groupCount;
    private long sequenceNumber;

    // Additions are applied in batches, so that the cache misses on the attributes overlap.
    private final int[] batchVertices = new int[BATCH_SIZE];
    private final int[] batchRows = new int[BATCH_SIZE];

    /** By column, then by index in the batch. */
    private final long[] batchKeys;

    private int batchVertexCount;
    private int lastVertex = -1;

    /** Two words per addition: the index in {@link #batchVertices} above the counter's position, and the delta. */
    private final long[] additions = new long[2 * BATCH_SIZE];

    private int batchSize;

    /** The block whose groups are in {@link #batchRows}, so that consecutive additions by column look them up once. */
    private @Nullable OutputRows resolvedBlock;

    GroupedCounters(CounterTable table, int counterCount, GraphShard graph, boolean encodesNetEffects) {
        this.encodesNetEffects = encodesNetEffects;
        this.table = table;
        this.graph = graph;
        hasComputedKeys = !table.groupFunctions().isEmpty();
        keyLength = table.groupBy().size();
        rowLength = keyLength + table.counters().size() + 1;
        batchKeys = new long[BATCH_SIZE * keyLength];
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
        return streamEncodedRows().findAny().isEmpty();
    }

    void addDelta(VertexState state, int vertex, int counterIndex, long delta) {
        int position = counterPositions[counterIndex];
        if (position >= 0) {
            addAtPosition(state, vertex, position, delta);
        }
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
            for (int row = 0; row < rowCount; row++) {
                rows[batchRows[row] + positions[(int) indexes[row]]] += delta;
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            int position = positions[(int) indexes[row]];
            if (position >= 0) {
                addAtPosition(block.getState(row), block.getVertices()[row], position, delta);
            }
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
        if (hasComputedKeys) {
            computeKey(state, vertex);
        } else if (vertex != lastVertex) {
            lastVertex = vertex;
            batchVertices[batchVertexCount++] = vertex;
        }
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

    void endFirstPass() {
        applyBatch();
        sequenceNumber = 0;
    }

    void finishForkPass() {
        applyBatch();
        for (int row = 0; row < groupCount * rowLength; row += rowLength) {
            rows[row + rowLength - 1] += Long.MIN_VALUE;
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
        sequenceNumber = 0;
    }

    /**
     * Writes the groups with a delta other than 0, ordered by key. Without {@link #encodesNetEffects}, writes all groups in
     * order of their first addition in this tick, as if it had one pass.
     */
    void drainTo(ByteWriter output) {
        applyBatch();
        int[] offsets = orderRows();
        output.writeVarint(offsets.length);
        for (int row : offsets) {
            for (int column = 0; column < keyLength; column++) {
                output.writeSigned(rows[row + column]);
            }
            for (int column = keyLength; column < rowLength - 1; column++) {
                if (rows[row + column] != 0) {
                    output.writeVarint(column - keyLength + 1L);
                    output.writeSigned(rows[row + column]);
                }
            }
            output.writeVarint(0);
        }
        clear();
        if (rows.length > RETAINED_WORD_COUNT) {
            resizeTable(MIN_GROUP_CAPACITY);
        }
    }

    private int[] orderRows() {
        int[] offsets = streamEncodedRows().toArray();
        IntArrays.quickSort(
                offsets,
                (left, right) -> encodesNetEffects
                        ? Arrays.compare(rows, left, left + keyLength, rows, right, right + keyLength)
                        : Long.compare(rows[left + rowLength - 1], rows[right + rowLength - 1]));
        return offsets;
    }

    private IntStream streamEncodedRows() {
        return IntStream.range(0, groupCount)
                .map(group -> group * rowLength)
                .filter(row -> !encodesNetEffects || hasDelta(row));
    }

    private boolean hasDelta(int row) {
        long bits = 0;
        for (int column = keyLength; column < rowLength - 1; column++) {
            bits |= rows[row + column];
        }
        return bits != 0;
    }

    private void applyBatch() {
        resolveGroups(batchVertices, batchVertexCount);
        for (int index = 0; index < 2 * batchSize; index += 2) {
            rows[batchRows[(int) (additions[index] >>> Integer.SIZE)] + (int) additions[index]] += additions[index + 1];
        }
        clearBatch();
    }

    /** Stores the offset of the deltas of each vertex's group in {@link #batchRows}. */
    private void resolveGroups(int[] vertices, int count) {
        if (groupCount == 0) {
            Arrays.fill(slots, 0);
        }
        for (int column = 0; column < keyLength && !hasComputedKeys; column++) {
            graph.getVertexAttribute(table.groupBy().get(column).index())
                    .gatherValues(vertices, count, batchKeys, column * BATCH_SIZE);
        }
        for (int index = 0; index < count; index++) {
            int row = findOrAddRow(index);
            long rank = ((long) vertices[index] << Integer.SIZE) + sequenceNumber + index;
            rows[row + rowLength - 1] = Math.min(rows[row + rowLength - 1], rank);
            batchRows[index] = row + keyLength;
        }
        sequenceNumber += count;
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
            int row = groupCount++ * rowLength;
            for (int column = 0; column < keyLength; column++) {
                rows[row + column] = batchKeys[column * BATCH_SIZE + batchIndex];
            }
            Arrays.fill(rows, row + keyLength, row + rowLength, 0);
            rows[row + rowLength - 1] = Long.MAX_VALUE;
            slots[slot] = row + 1;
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
