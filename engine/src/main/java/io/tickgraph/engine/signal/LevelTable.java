package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Memoizes a wake function that reads only attributes with few distinct values, such as a layer and a rounded
 * weight, for a few payloads or their masked bits. For any other function, the table disables itself.
 */
final class LevelTable implements CheckedState {
    // Together, these limit an index into the table to 16 bits.
    private static final int MAX_KEY_BITS = 12;
    private static final int MAX_PAYLOAD_COUNT = 15;

    /** The level of an unknown key. It overflows every byte, so that one test finds both cases. */
    private static final int UNKNOWN = Levels.MAX_LEVEL;

    private final GraphShard graph;
    private final EdgeEvaluator evaluator;
    private final SignalCounts counts;
    private final LongArrayList payloads = new LongArrayList();

    /** The attributes whose packed values form a key, as in {@link ShardEdge#readAttributes}. */
    private long attributeMask;

    private int keyBits;

    /** The {@linkplain EdgeEvaluator#isScaled values} by one plus the index of the payload, then by key. The zeros before the first payload are for padding. */
    private int[] levels = new int[0];

    private long checksum;
    private boolean disabled;
    private boolean corrupt;

    LevelTable(EdgeEvaluator evaluator, SignalCounts counts) {
        this.evaluator = evaluator;
        this.counts = counts;
        graph = evaluator.graph;
    }

    /**
     * Adds {@code sign} times the levels of the local rows of {@code workspace.edges}, whose edges are not loaded, to the
     * dense counts. Returns false, without a change, if the table does not apply.
     */
    boolean addRows(int sign, Workspace workspace) {
        if (evaluator.getWakeFunctionAttributes() != attributeMask) {
            resetTable(evaluator.getWakeFunctionAttributes());
        }
        EdgeBatch batch = workspace.edges;
        int[] rowOffsets = workspace.senderWeights.resize(batch.rowCount);
        if (disabled || attributeMask == 0 || !findRowOffsets(batch, rowOffsets)) {
            return false;
        }
        batch.locateLocalEdges(graph, EdgeQuads.ROW_SURPLUS_BYTES);
        batch.touchEdgeValues(graph, attributeMask);
        EdgeQuads quads = workspace.quads;
        quads.divideRows(batch, rowOffsets);
        int shift = 0;
        for (long bits = attributeMask; bits != 0; bits &= bits - 1) {
            quads.addColumn(getColumn(bits), shift);
            shift += getColumn(bits).getBitWidth();
        }
        int[] addends = workspace.positions.resize(quads.quadCount * EdgeQuads.LENGTH);
        // The keys index the table without a bounds check.
        Objects.checkIndex(((payloads.size() + 1) << shift) - 1, keyBits == shift ? levels.length : 0);
        long levelSum = quads.lookUpKeys(levels, addends);
        if (evaluator.isScaled()) {
            levelSum = EdgeQuads.scaleBases(batch, evaluator.computeFactors(batch, sign), addends);
        }
        counts.addToChecksum(sign * levelSum);
        EdgeEvaluator.applySign(sign, addends, quads.quadCount * EdgeQuads.LENGTH);
        IndexList deferredQuads = workspace.deferredQuads;
        deferredQuads.resize(0);
        for (int quad = addUntilWrap(quads, 0, addends);
                quad < quads.quadCount;
                quad = addUntilWrap(quads, quad + 1, addends)) {
            undoQuad(quads, quad, addends);
            if (!addWithCarries(quads, quad, addends)) {
                deferredQuads.append(quad);
            }
        }
        if (deferredQuads.getSize() > 0) {
            addDeferredQuads(sign, workspace);
        }
        return true;
    }

    @Override
    public boolean isIntact() {
        long sum = attributeMask + keyBits + payloads.longStream().sum();
        return !corrupt
                && checksum == sum + Arrays.stream(levels).asLongStream().sum();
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
        levels = new int[disabled ? 0 : 1 << keyBits];
        checksum = attributeMask + keyBits;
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
            markRows(batch, payloads.getLong(index), (index + 1) << keyBits, rowOffsets);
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
            int oldLength = levels.length;
            levels = Arrays.copyOf(levels, oldLength + (1 << keyBits));
            Arrays.fill(levels, oldLength, levels.length, evaluator.getMaxValue());
            checksum += payload + ((long) evaluator.getMaxValue() << keyBits);
        }
        return !disabled;
    }

    /** Adds the quads from {@code start} up to the first in which a byte wraps, and returns its index. */
    private int addUntilWrap(EdgeQuads quads, int start, int[] addends) {
        long[] addresses = quads.addresses;
        long countsAddress = counts.getAddress(0);
        long mask = counts.getTargetMask();
        int end = quads.quadCount;
        for (int quad = start; quad < end; quad++) {
            long targets = addresses[quad];
            long offset = NativeMemory.INT_ARRAY_OFFSET + (long) quad * EdgeQuads.LENGTH * Integer.BYTES;
            int usedBits = addToByte(countsAddress, mask, targets, UnsafeApi.getInt(addends, offset))
                    | addToByte(countsAddress, mask, targets + 3, UnsafeApi.getInt(addends, offset + 4))
                    | addToByte(countsAddress, mask, targets + 6, UnsafeApi.getInt(addends, offset + 8))
                    | addToByte(countsAddress, mask, targets + 9, UnsafeApi.getInt(addends, offset + 12));
            if ((usedBits & ~0xFF) != 0) {
                return quad;
            }
        }
        return end;
    }

    private void undoQuad(EdgeQuads quads, int quad, int[] addends) {
        for (int lane = 0; lane < EdgeQuads.LENGTH; lane++) {
            int addend = -addends[quad * EdgeQuads.LENGTH + lane];
            addToByte(counts.getAddress(0), counts.getTargetMask(), quads.getTargetAddress(quad, lane), addend);
            counts.addToChecksum(addend);
        }
    }

    /** Adds a quad in which a byte wraps. Returns false, without a change, if it has an unknown level. */
    private boolean addWithCarries(EdgeQuads quads, int quad, int[] addends) {
        int first = quad * EdgeQuads.LENGTH;
        for (int lane = 0; lane < EdgeQuads.LENGTH; lane++) {
            if (Math.abs(addends[first + lane]) == UNKNOWN) {
                return false;
            }
        }
        for (int lane = 0; lane < EdgeQuads.LENGTH && addends[first + lane] != 0; lane++) {
            counts.addToAll(new int[] {quads.getTarget(quad, lane)}, 1, addends[first + lane]);
        }
        return true;
    }

    /** Adds to the low byte of a target's count, and returns the sum before it wraps. */
    private static int addToByte(long countsAddress, long mask, long targetAddress, int addend) {
        long element = countsAddress + (UnsafeApi.getLong(targetAddress) & mask);
        int sum = (UnsafeApi.getByte(element) & 0xFF) + addend;
        UnsafeApi.putByte(element, (byte) sum);
        return sum;
    }

    /** Evaluates the wake function for the quads with an unknown level, adds their levels and records them. */
    private void addDeferredQuads(int sign, Workspace workspace) {
        EdgeBatch edges = workspace.neighbors;
        int[] keys = listDeferredEdges(edges, workspace);
        int[] addends = workspace.positions.resize(edges.targetCount);
        evaluator.computeValues(edges, sign, addends);
        int unknown = evaluator.getMaxValue();
        for (int edge = 0; edge < edges.targetCount && evaluator.getWakeFunctionAttributes() == attributeMask; edge++) {
            // Value 0 stands for an exception, which need not recur.
            if (levels[keys[edge]] == unknown && addends[edge] > 0) {
                levels[keys[edge]] = addends[edge];
                checksum += addends[edge] - unknown;
            }
        }
        evaluator.convertValues(edges, sign, addends);
        counts.addToEach(edges.targets, edges.targetCount, addends);
    }

    /** Gives {@code output} a row for each edge of the deferred quads, and returns their keys. */
    private int[] listDeferredEdges(EdgeBatch output, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        EdgeQuads quads = workspace.quads;
        IndexList deferredQuads = workspace.deferredQuads;
        int wordCount = evaluator.payloadWordCount;
        int[] keys = workspace.senderWeights.resize(deferredQuads.getSize() * EdgeQuads.LENGTH);
        output.resetRows(false, deferredQuads.getSize() * EdgeQuads.LENGTH, wordCount);
        for (int index = 0, row = -1, endQuad = 0; index < deferredQuads.getSize(); index++) {
            int quad = deferredQuads.getValues()[index];
            while (endQuad <= quad) {
                endQuad += EdgeQuads.countQuads(batch.getRowLength(++row));
            }
            int remainingCount = batch.firstEdges[row] + batch.getRowLength(row) - quads.firstEdges[quad];
            for (int lane = 0; lane < Math.min(remainingCount, EdgeQuads.LENGTH); lane++) {
                int edge = output.appendEdge(batch.sources[row], quads.getTarget(quad, lane));
                output.firstEdges[edge] = quads.firstEdges[quad] + lane;
                output.rowStarts[edge + 1] = edge + 1;
                System.arraycopy(batch.words, row * wordCount, output.words, edge * wordCount, wordCount);
                keys[edge] = quads.getKey(quad, lane);
            }
        }
        return keys;
    }

    /** Returns the attribute of the lowest bit of {@code attributeBits}. */
    private Column getColumn(long attributeBits) {
        return graph.getEdgeAttribute(Long.numberOfTrailingZeros(attributeBits));
    }
}
