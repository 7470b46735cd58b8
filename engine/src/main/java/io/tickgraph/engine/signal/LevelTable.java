package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Memoizes a wake function that reads only attributes with few distinct values, such as a layer and a rounded
 * weight, for a few payloads or their masked bits. For any other function, the table disables itself.
 */
final class LevelTable implements CheckedState {
    // Together, these limit an index into the table to 16 bits.
    private static final int MAX_KEY_BITS = 12;
    private static final int MAX_PAYLOAD_COUNT = 15;

    // The indexes in the checksum, after those of the attribute mask and the number of key bits.
    private static final long FIRST_PAYLOAD_WORD = 2;
    private static final long FIRST_LEVEL_UNIT = 2 * (FIRST_PAYLOAD_WORD + MAX_PAYLOAD_COUNT);

    /** It belongs to the thread's workspace. */
    static final class Buffers {
        private char[] keys = CharArrays.EMPTY_ARRAY;
        private char[] values = CharArrays.EMPTY_ARRAY;
    }

    private final GraphShard graph;
    private final EdgeEvaluator evaluator;
    private final LongArrayList payloads = new LongArrayList();

    /** The attributes whose packed values form a key, as in {@link ShardEdge#readAttributes}. */
    private long attributeMask;

    private int keyBits;

    /** The {@linkplain EdgeEvaluator#isScaled values} by the index of the payload, then by key; 0 if unknown. */
    private int[] levels = new int[0];

    private long checksum;
    private boolean disabled;
    private boolean corrupt;

    LevelTable(EdgeEvaluator evaluator) {
        this.evaluator = evaluator;
        graph = evaluator.graph;
    }

    /** Like {@link EdgeEvaluator#computeValues}, for the loaded edges of {@code workspace.edges}. */
    void computeValues(int sign, int[] values, Workspace workspace) {
        if (evaluator.getWakeFunctionAttributes() != attributeMask) {
            resetTable(evaluator.getWakeFunctionAttributes());
        }
        EdgeBatch batch = workspace.edges;
        int[] rowOffsets = workspace.senderWeights.resize(batch.rowCount);
        if (disabled || attributeMask == 0 || batch.hasShortRows() || !findRowOffsets(batch, rowOffsets)) {
            evaluator.computeValues(batch, sign, values);
            return;
        }
        char[] keys = computeKeys(batch, rowOffsets, workspace.levelKeys);
        if (!lookUpKeys(keys, batch.targetCount, levels, values)) {
            evaluator.computeValues(batch, sign, values);
            recordValues(keys, batch.targetCount, values);
        }
    }

    @Override
    public boolean isIntact() {
        return !corrupt
                && checksum
                        == weighKey()
                                + Checksums.weighWords(FIRST_PAYLOAD_WORD, payloads.elements(), 0, payloads.size())
                                + Checksums.weighInts(FIRST_LEVEL_UNIT, levels, 0, levels.length);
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
        levels = new int[0];
        checksum = weighKey();
    }

    private long weighKey() {
        return Checksums.weighWord(0, attributeMask) + Checksums.weighWord(1, keyBits);
    }

    /** Stores the start of each row's payload in {@link #levels}, or returns false if there are too many payloads. */
    private boolean findRowOffsets(EdgeBatch batch, int[] rowOffsets) {
        int wordCount = evaluator.payloadWordCount;
        Arrays.fill(rowOffsets, 0, batch.rowCount, -1);
        for (int index = 0, row = 0; row < batch.rowCount; index++) {
            if (index == payloads.size()
                    && !addPayload(wordCount == 0 ? 0 : batch.words[row * wordCount] & evaluator.getValueMask())) {
                return false;
            }
            markRows(batch, payloads.getLong(index), index << keyBits, rowOffsets);
            while (row < batch.rowCount && rowOffsets[row] >= 0) {
                row++;
            }
        }
        return true;
    }

    /** Sets the offset of each row with {@code payload}. A search per row would mispredict a branch. */
    private void markRows(EdgeBatch batch, long payload, int offset, int[] rowOffsets) {
        int wordCount = evaluator.payloadWordCount;
        long mask = evaluator.getValueMask();
        for (int row = 0; row < batch.rowCount; row++) {
            long difference = wordCount == 0 ? 0 : (batch.words[row * wordCount] & mask) - payload;
            rowOffsets[row] &= offset | (int) ((difference | -difference) >> (Long.SIZE - 1));
        }
    }

    private boolean addPayload(long payload) {
        disabled = payloads.size() == MAX_PAYLOAD_COUNT;
        if (!disabled) {
            payloads.add(payload);
            levels = Arrays.copyOf(levels, levels.length + (1 << keyBits));
            checksum += Checksums.weighWord(FIRST_PAYLOAD_WORD + payloads.size() - 1, payload);
        }
        return !disabled;
    }

    /** Returns the index into {@link #levels} of each edge. */
    private char[] computeKeys(EdgeBatch batch, int[] rowOffsets, Buffers buffers) {
        buffers.keys = CharArrays.grow(buffers.keys, batch.targetCount + Column.UNPACKED_SURPLUS, 0);
        buffers.values = CharArrays.grow(buffers.values, buffers.keys.length, 0);
        batch.touchEdgeValues(graph, attributeMask);
        getColumn(attributeMask).unpackRows(batch, rowOffsets, buffers.keys);
        int shift = getColumn(attributeMask).getBitWidth();
        Arrays.fill(rowOffsets, 0, batch.rowCount, 0);
        for (long bits = attributeMask & (attributeMask - 1); bits != 0; bits &= bits - 1) {
            getColumn(bits).unpackRows(batch, rowOffsets, buffers.values);
            addMultiples(buffers.values, 1 << shift, buffers.keys, batch.targetCount);
            shift += getColumn(bits).getBitWidth();
        }
        return buffers.keys;
    }

    /** Unlike a variable shift, a 16-bit multiplication is vectorized. */
    private static void addMultiples(char[] values, int factor, char[] keys, int count) {
        for (int position = 0; position < count; position++) {
            keys[position] = (char) (keys[position] + values[position] * factor);
        }
    }

    /** Returns whether all values are known. */
    private static boolean lookUpKeys(char[] keys, int count, int[] table, int[] values) {
        for (int position = 0; position < count; position++) {
            values[position] = table[keys[position]];
        }
        int unknownBits = 0;
        for (int position = 0; position < count; position++) {
            unknownBits |= values[position] - 1;
        }
        return unknownBits >= 0;
    }

    private void recordValues(char[] keys, int count, int[] values) {
        for (int edge = 0; edge < count && evaluator.getWakeFunctionAttributes() == attributeMask; edge++) {
            // Like 0, the highest value may stand for an exception, which need not recur.
            if (levels[keys[edge]] == 0 && values[edge] < evaluator.getMaxValue()) {
                levels[keys[edge]] = values[edge];
                checksum += Checksums.weighInt(FIRST_LEVEL_UNIT + keys[edge], values[edge]);
            }
        }
    }

    /** Returns the attribute of the lowest bit of {@code attributeBits}. */
    private Column getColumn(long attributeBits) {
        return graph.getEdgeAttribute(Long.numberOfTrailingZeros(attributeBits));
    }
}
