package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Reduction;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** One combined word per vertex, in 32 bits if the bounds permit. The encoding maps the combiner's identity to zero. */
final class WordAccumulator {
    private static final long MAX_NARROW_VALUE = (1L << Integer.SIZE) - 2;

    private final Reduction reduction;

    /** For a minimum or maximum, a value just beyond the valid words. A word is stored as its distance from it. */
    private final long origin;

    private final NativeArray values;

    /** The sum of the prefetched bytes. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    WordAccumulator(Combiner combiner, long maxDegree, int vertexCount, NativeArena arena) {
        reduction = combiner.reduction();
        long operandCount = reduction == Reduction.SUM ? Math.max(1, maxDegree) : 1;
        boolean narrow = combiner.isBounded() && combiner.maxValue() <= MAX_NARROW_VALUE / operandCount;
        values = new NativeArray(vertexCount, narrow ? Integer.BYTES : Long.BYTES, arena);
        long narrowOrigin = reduction == Reduction.MIN ? combiner.maxValue() + 1 : -1;
        origin = narrow ? narrowOrigin : reduction.getIdentity();
    }

    long getCombined(int vertex, boolean visible) {
        long stored = visible ? values.get(vertex) : 0;
        if (reduction == Reduction.SUM || reduction == Reduction.OR) {
            return stored;
        }
        if (stored == 0) {
            return reduction.getIdentity();
        }
        return reduction == Reduction.MIN ? origin - stored : origin + stored;
    }

    /** Combines word {@code wordIndex} of each row into the row's targets, which must be valid vertices. */
    void combineBatch(EdgeBatch batch, int wordIndex, int wordCount) {
        values.ensureAllocated();
        int[] targets = batch.targets;
        if (reduction == Reduction.SUM && values.getSizeShift() == NativeMemory.LONG_SHIFT) {
            addBatch(batch, wordIndex, wordCount, values.getAddress(0));
            return;
        }
        prefetchChecksum += values.prefetchElements(targets, batch.targetCount);
        if (batch.singleEdgeRows || batch.remote) {
            // A loop per row would cost more than its few edges.
            int[] rows = batch.targetRows;
            for (int position = 0; position < batch.targetCount; position++) {
                combineOperand(targets[position], encodeWord(batch.words[rows[position] * wordCount + wordIndex]));
            }
            return;
        }
        for (int row = 0; row < batch.rowCount; row++) {
            long operand = encodeWord(batch.words[row * wordCount + wordIndex]);
            for (int position = batch.rowStarts[row]; position < batch.rowStarts[row + 1]; position++) {
                combineOperand(targets[position], operand);
            }
        }
    }

    /** Combines 64-bit sums. These loops are short enough to overlap their cache misses without a prefetch. */
    private static void addBatch(EdgeBatch batch, int wordIndex, int wordCount, long address) {
        int[] targets = batch.targets;
        long[] words = batch.words;
        if (batch.singleEdgeRows || batch.remote) {
            int[] rows = batch.targetRows;
            for (int position = 0; position < batch.targetCount; position++) {
                addOperand(address, targets[position], words[rows[position] * wordCount + wordIndex]);
            }
            return;
        }
        for (int row = 0; row < batch.rowCount; row++) {
            long operand = words[row * wordCount + wordIndex];
            for (int position = batch.rowStarts[row]; position < batch.rowStarts[row + 1]; position++) {
                addOperand(address, targets[position], operand);
            }
        }
    }

    private static void addOperand(long address, int vertex, long operand) {
        long element = address + (long) vertex * Long.BYTES;
        UnsafeApi.putLong(element, UnsafeApi.getLong(element) + operand);
    }

    private void combineOperand(int vertex, long operand) {
        values.put(
                vertex,
                combineEncoded(NativeMemory.getUnsigned(values.getAddress(vertex), values.getSizeShift()), operand));
    }

    /** Sets each vertex's word to the reduction of the {@code payloads} of its local neighbors in {@code senders}. */
    void pullWords(GraphShard graph, @Nullable IndexSet senders, NativeArray payloads, Workspace workspace) {
        int operandCount = BitUtil.findNextPositivePowerOfTwo(graph.getVertexCount());
        long operands = workspace.reserveOperands(operandCount);
        values.ensureAllocated();
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            long mask = senders == null ? -1 : -senders.getBit(vertex);
            UnsafeApi.putLong(operands + (long) vertex * Long.BYTES, encodeWord(payloads.get(vertex)) & mask);
        }
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            values.put(
                    vertex,
                    reduction == Reduction.SUM
                            ? graph.sumOverLocalTargets(vertex, operands, operandCount)
                            : reduceRow(graph, graph.getRowOffset(vertex), graph.getBoundaryOffset(vertex), operands));
        }
    }

    private long reduceRow(GraphShard graph, long startOffset, long endOffset, long operands) {
        long result = 0;
        for (long offset = startOffset; offset != endOffset; offset += GraphShard.TARGET_BYTES) {
            long target = Objects.checkIndex(graph.getLocalTarget(offset, 0), graph.getVertexCount());
            result = combineEncoded(result, UnsafeApi.getLong(operands + target * Long.BYTES));
        }
        return result;
    }

    /** Resets the words of {@code vertices}, or all words if it is null. */
    void clearWords(@Nullable IndexList vertices) {
        values.clear(vertices);
    }

    private long encodeWord(long word) {
        if (reduction == Reduction.MIN) {
            return origin - Math.min(word, origin);
        }
        return reduction == Reduction.MAX ? Math.max(word, origin) - origin : word;
    }

    private long combineEncoded(long left, long right) {
        if (reduction == Reduction.SUM) {
            return left + right;
        }
        return reduction == Reduction.OR
                ? left | right
                : Math.max(left ^ Long.MIN_VALUE, right ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    }
}
