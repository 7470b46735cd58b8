package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Memoizes a wake function that reads only attributes with few distinct values, such as a layer or a rounded weight, for
 * a few payloads. For any other function, the table disables itself.
 */
final class LevelTable implements CheckedState {
    // Together, these limit an index into the table to 16 bits.
    private static final int MAX_KEY_BITS = 12;
    private static final int MAX_PAYLOAD_COUNT = 16;

    /** Per-edge values of the current batch. They belong to the thread's workspace. */
    static final class Buffers {
        private char[] keys = CharArrays.EMPTY_ARRAY;
        private char[] values = CharArrays.EMPTY_ARRAY;

        private void reserveEdges(int edgeCount) {
            keys = CharArrays.grow(keys, edgeCount + Column.UNPACKED_SURPLUS, 0);
            values = CharArrays.grow(values, edgeCount + Column.UNPACKED_SURPLUS, 0);
        }
    }

    private final GraphShard graph;
    private final int payloadWordCount;
    private final LongArrayList payloads = new LongArrayList();

    /** The attributes whose packed values form a key, as in {@link ShardEdge#readAttributes}. */
    private long attributeMask;

    private int keyBits;

    /** By the index of the payload, then by key; 0 if unknown. */
    private int[] levels = IntArrays.EMPTY_ARRAY;

    private long checksum;
    private boolean disabled;
    private boolean corrupt;

    LevelTable(GraphShard graph, int payloadWordCount) {
        this.graph = graph;
        this.payloadWordCount = payloadWordCount;
    }

    /** Like {@link EdgeEvaluator#computeLevels}, which it calls unless it knows all levels of {@code batch}. */
    void computeLevels(EdgeBatch batch, int sign, int[] output, EdgeEvaluator evaluator, Workspace workspace) {
        // For short rows, finding each payload would cost as much as the function.
        boolean hasKeys = !disabled && attributeMask != 0 && !batch.remote && computeKeys(batch, workspace);
        char[] keys = workspace.levelBuffers.keys;
        if (hasKeys && lookUpLevels(keys, batch.targetCount, sign, output)) {
            return;
        }
        long readAttributes = evaluator.computeLevels(batch, sign, output);
        if (readAttributes != attributeMask) {
            resetTable(readAttributes);
        } else if (hasKeys) {
            recordLevels(keys, batch.targetCount, sign, output);
        }
    }

    @Override
    public boolean isIntact() {
        long sum = attributeMask + keyBits + payloads.longStream().sum();
        return !corrupt && checksum == sum + SourceList.sumValues(levels, 0, levels.length) - levels.length;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (levels.length > 0) {
            levels[(int) (bitIndex / Integer.SIZE % levels.length)] ^= 1 << (int) (bitIndex % Integer.SIZE);
        }
    }

    private void resetTable(long readAttributes) {
        corrupt = !isIntact();
        attributeMask = readAttributes;
        disabled |= (readAttributes & ShardEdge.OTHER_PROPERTY) != 0;
        keyBits = 0;
        for (long bits = readAttributes; bits != 0 && !disabled; bits &= bits - 1) {
            keyBits += getColumn(bits).getBitWidth();
            disabled = keyBits > MAX_KEY_BITS;
        }
        payloads.clear();
        levels = IntArrays.EMPTY_ARRAY;
        checksum = attributeMask + keyBits;
    }

    /** Stores each edge's index into {@link #levels}, or returns false if there are too many payloads. */
    private boolean computeKeys(EdgeBatch batch, Workspace workspace) {
        int[] rowOffsets = workspace.senderWeights.resize(batch.rowCount);
        for (int row = 0; row < batch.rowCount && !disabled; row++) {
            rowOffsets[row] = findPayload(payloadWordCount == 0 ? 0 : batch.words[row * payloadWordCount]) << keyBits;
        }
        if (disabled) {
            return false;
        }
        workspace.levelBuffers.reserveEdges(batch.targetCount);
        char[] keys = workspace.levelBuffers.keys;
        batch.touchEdgeValues(graph, attributeMask);
        getColumn(attributeMask).unpackRows(batch, rowOffsets, keys);
        int shift = getColumn(attributeMask).getBitWidth();
        char[] values = workspace.levelBuffers.values;
        Arrays.fill(rowOffsets, 0, batch.rowCount, 0);
        for (long bits = attributeMask & (attributeMask - 1); bits != 0; bits &= bits - 1) {
            getColumn(bits).unpackRows(batch, rowOffsets, values);
            addShifted(values, shift, keys, batch.targetCount);
            shift += getColumn(bits).getBitWidth();
        }
        return true;
    }

    private static void addShifted(char[] values, int shift, char[] keys, int count) {
        int factor = 1 << shift; // Unlike a variable shift, a 16-bit multiplication is vectorized.
        for (int position = 0; position < count; position++) {
            keys[position] = (char) (keys[position] + values[position] * factor);
        }
    }

    private int findPayload(long payload) {
        int index = payloads.indexOf(payload);
        if (index >= 0) {
            return index;
        }
        payloads.add(payload);
        checksum += payload;
        levels = Arrays.copyOf(levels, payloads.size() << keyBits);
        disabled = payloads.size() > MAX_PAYLOAD_COUNT;
        return payloads.size() - 1;
    }

    /** Returns whether all levels are known. */
    private boolean lookUpLevels(char[] keys, int count, int sign, int[] output) {
        int[] table = levels;
        for (int position = 0; position < count; position++) {
            output[position] = table[keys[position]];
        }
        int unknownBits = 0;
        for (int position = 0; position < count; position++) {
            unknownBits |= output[position] - 1;
            output[position] *= sign;
        }
        return unknownBits >= 0;
    }

    private void recordLevels(char[] keys, int count, int sign, int[] output) {
        for (int position = 0; position < count; position++) {
            int level = sign * output[position];
            // The highest level may stand for an exception, which need not recur.
            if (levels[keys[position]] == 0 && level < PullInbox.MAX_LEVEL) {
                levels[keys[position]] = level;
                checksum += level;
            }
        }
    }

    /** Returns the attribute of the lowest bit of {@code attributeBits}. */
    private Column getColumn(long attributeBits) {
        return graph.getEdgeAttribute(Long.numberOfTrailingZeros(attributeBits));
    }
}
