package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Reduction;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The combined words of each target, adjacent in memory, in 32 bits if all bounds permit. The encoding maps each
 * combiner's identity to zero.
 */
final class CombinedWords implements CheckedState {
    static final int GATHER_BLOCK_LENGTH = 256;

    private static final long MAX_NARROW_VALUE = (1L << Integer.SIZE) - 2;

    private final NativeArena arena;
    private final int targetCount;

    /** Knows the targets whose words may not be clear. */
    private final SignalCounts counts;

    private final Reduction[] reductions;

    /** For a minimum or maximum, a value just beyond the valid words. A word is stored as its distance from it. */
    private final long[] origins;

    private final boolean hasWideSumsOnly;
    private final int sizeShift;
    private final long strideBytes;

    /** 0 until the first write. */
    private long address;

    private long checksum;
    private boolean unverified;
    private boolean corrupt;

    CombinedWords(List<Combiner> combiners, long maxDegree, SignalCounts counts, NativeArena arena) {
        this.arena = arena;
        this.counts = counts;
        targetCount = counts.getVertexCount();
        reductions = combiners.stream().map(Combiner::reduction).toArray(Reduction[]::new);
        boolean narrow = combiners.stream().allMatch(combiner -> isNarrow(combiner, maxDegree));
        sizeShift = narrow ? 2 : NativeMemory.LONG_SHIFT;
        hasWideSumsOnly = !narrow && Arrays.stream(reductions).allMatch(reduction -> reduction == Reduction.SUM);
        strideBytes = (long) reductions.length << sizeShift;
        origins = combiners.stream()
                .mapToLong(combiner -> !narrow
                        ? combiner.reduction().getIdentity()
                        : combiner.reduction() == Reduction.MIN ? combiner.maxValue() + 1 : -1)
                .toArray();
    }

    private static boolean isNarrow(Combiner combiner, long maxDegree) {
        long operandCount = combiner.reduction() == Reduction.SUM ? Math.max(1, maxDegree) : 1;
        return combiner.isBounded() && combiner.maxValue() <= MAX_NARROW_VALUE / operandCount;
    }

    /** Returns a word of a target with a signal, or the combiner's identity if {@code target} is negative. */
    long getCombined(int target, int wordIndex) {
        Reduction reduction = reductions[wordIndex];
        long stored = target < 0 ? 0 : NativeMemory.getUnsigned(getAddress(target, wordIndex), sizeShift);
        if (reduction == Reduction.SUM || reduction == Reduction.OR) {
            return stored;
        }
        if (stored == 0) {
            return reduction.getIdentity();
        }
        return reduction == Reduction.MIN ? origins[wordIndex] - stored : origins[wordIndex] + stored;
    }

    /**
     * Combines the {@code words} of each row of {@code batch} into the row's targets, which must be valid.
     *
     * @param sign -1 to subtract the words, which requires sums; otherwise 1
     */
    void combineBatch(EdgeBatch batch, long[] words, int sign) {
        if (reductions.length > 1
                || (reductions.length == 1 && (reductions[0] != Reduction.SUM || batch.hasShortRows()))) {
            // The loop for one sum in long rows is short enough to overlap its cache misses without this.
            prefetchTargets(batch.targets, 0, batch.targetCount);
        }
        for (int word = 0; word < reductions.length; word++) {
            long base = getAddress(0, word);
            if (reductions[word] != Reduction.SUM) {
                reduceBatch(batch, words, word, base);
            } else if (batch.hasShortRows()) {
                checksum += addShortRows(batch, words, word, sign, base);
            } else {
                checksum += addRows(batch, words, word, sign, base);
            }
        }
    }

    /**
     * Sets the words of each vertex, which must be clear, to the reduction of the {@code payloads} of its local
     * neighbors in {@code senders} (null for all).
     */
    void gatherWords(GraphShard graph, @Nullable IndexSet senders, CheckedArray[] payloads, Workspace workspace) {
        int operandCount = BitUtil.findNextPositivePowerOfTwo(targetCount);
        for (int word = 0; word < reductions.length; word++) {
            long operands = workspace.reserveOperands(operandCount);
            loadOperands(senders, payloads[word], word, operands);
            // Short calls get their own registers, instead of being compiled as part of this loop.
            for (int start = 0; start < targetCount; start += GATHER_BLOCK_LENGTH) {
                int end = Math.min(targetCount, start + GATHER_BLOCK_LENGTH);
                checksum += gatherBlock(graph, word, start, end, operands, operandCount);
            }
        }
    }

    /** Returns the address of the words if all are 64-bit sums and any has been written; otherwise 0. */
    long findWideSums() {
        return hasWideSumsOnly ? address : 0;
    }

    void prefetchTargets(int[] targets, int start, int end) {
        if (address != 0 && reductions.length > 1) {
            Prefetcher.getCurrent().touchRecords(address, strideBytes, targets, start, end);
        } else if (address != 0) {
            Prefetcher.getCurrent().touchElements(address, strideBytes, targets, start, end);
        }
    }

    /** Must accompany every tick that reads the words. */
    void markRead() {
        unverified = address != 0;
    }

    void clearWords(IndexList scratch) {
        if (address == 0) {
            return;
        }
        corrupt = !isIntact();
        checksum = 0;
        IndexSet targets = counts.getTargets();
        if (targets == null) {
            clearRange(0, targetCount);
            return;
        }
        targets.listMembers(scratch);
        for (int word = 0; word < reductions.length; word++) {
            for (int index = 0; index < scratch.getSize(); index++) {
                NativeMemory.putTruncated(getAddress(scratch.getValues()[index], word), sizeShift, 0);
            }
        }
    }

    /** Resets the words of the targets {@code start..end-1}, for a use within one tick, which needs no checksum. */
    void clearRange(int start, int end) {
        if (address != 0) {
            UnsafeApi.setMemory(getAddress(start, 0), (end - start) * strideBytes, (byte) 0);
        }
    }

    @Override
    public boolean isIntact() {
        if (unverified) {
            IndexSet targets = counts.getTargets();
            corrupt |= checksum != (targets == null ? sumAllWords() : sumWords(targets));
            unverified = false;
        }
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (address != 0 && targetCount > 0) {
            long element = address + bitIndex / Byte.SIZE % (targetCount * strideBytes);
            UnsafeApi.putByte(element, (byte) (UnsafeApi.getByte(element) ^ (1 << (int) (bitIndex % Byte.SIZE))));
        }
    }

    private long addShortRows(EdgeBatch batch, long[] words, int wordIndex, long sign, long base) {
        int[] targets = batch.targets;
        int[] rows = batch.targetRows;
        int wordCount = reductions.length;
        long sum = 0;
        for (int position = 0; position < batch.targetCount; position++) {
            long operand = sign * words[rows[position] * wordCount + wordIndex];
            sum += addOperand(base + targets[position] * strideBytes, operand);
        }
        return sum;
    }

    private long addRows(EdgeBatch batch, long[] words, int wordIndex, long sign, long base) {
        int[] targets = batch.targets;
        long sum = 0;
        for (int row = 0; row < batch.rowCount; row++) {
            long operand = sign * words[row * reductions.length + wordIndex];
            int end = batch.rowStarts[row + 1];
            for (int position = batch.rowStarts[row]; position < end; position++) {
                sum += addOperand(base + targets[position] * strideBytes, operand);
            }
        }
        return sum;
    }

    /** Returns the change of the checksum. */
    private long addOperand(long element, long operand) {
        if (sizeShift == NativeMemory.LONG_SHIFT) {
            long previous = UnsafeApi.getLong(element);
            UnsafeApi.putLong(element, previous + operand);
            return weighChange(element, previous, previous + operand);
        }
        int previous = UnsafeApi.getInt(element);
        UnsafeApi.putInt(element, previous + (int) operand);
        return weighChange(element, previous, previous + operand);
    }

    /** Returns the change of the checksum when the word at the address {@code element} is replaced. */
    private long weighChange(long element, long oldValue, long newValue) {
        long index = (element - address) >>> sizeShift;
        return sizeShift == NativeMemory.LONG_SHIFT
                ? Checksums.weighChange(index, oldValue, newValue)
                : Checksums.weighInt(index, (int) newValue) - Checksums.weighInt(index, (int) oldValue);
    }

    private void reduceBatch(EdgeBatch batch, long[] words, int wordIndex, long base) {
        int[] targets = batch.targets;
        int[] rows = batch.findTargetRows();
        Reduction reduction = reductions[wordIndex];
        long difference = 0;
        for (int position = 0; position < batch.targetCount; position++) {
            long element = base + targets[position] * strideBytes;
            long previous = NativeMemory.getUnsigned(element, sizeShift);
            long operand = encodeWord(wordIndex, words[rows[position] * reductions.length + wordIndex]);
            long value = reduceEncoded(reduction, previous, operand);
            NativeMemory.putTruncated(element, sizeShift, value);
            difference += weighChange(element, previous, value);
        }
        checksum += difference;
    }

    private void loadOperands(@Nullable IndexSet senders, CheckedArray payloads, int wordIndex, long operands) {
        payloads.markAccessed(0, targetCount);
        for (int vertex = 0; vertex < targetCount; vertex++) {
            long mask = senders == null ? -1 : -senders.getBit(vertex);
            UnsafeApi.putLong(
                    operands + (long) vertex * Long.BYTES, encodeWord(wordIndex, payloads.get(vertex)) & mask);
        }
    }

    /** Returns the checksum of the words that it stores for the vertices {@code start..end-1}. */
    private long gatherBlock(GraphShard graph, int wordIndex, int start, int end, long operands, int operandCount) {
        long[] values = Workspace.getCurrent().gatheredWords;
        if (reductions[wordIndex] == Reduction.SUM) {
            graph.sumOverLocalTargets(start, end, operands, operandCount, values);
        } else {
            for (int vertex = start; vertex < end; vertex++) {
                values[vertex - start] = reduceRow(reductions[wordIndex], graph, vertex, operands);
            }
        }
        long base = getAddress(start, wordIndex);
        long sum = 0;
        for (int index = 0; index < end - start; index++) {
            NativeMemory.putTruncated(base + index * strideBytes, sizeShift, values[index]);
            sum += weighChange(base + index * strideBytes, 0, values[index]);
        }
        return sum;
    }

    private long reduceRow(Reduction reduction, GraphShard graph, int vertex, long operands) {
        long result = 0;
        long endOffset = graph.getBoundaryOffset(vertex);
        for (long offset = graph.getRowOffset(vertex); offset != endOffset; offset += GraphShard.TARGET_BYTES) {
            long target = Objects.checkIndex(graph.getLocalTarget(offset, 0), targetCount);
            result = reduceEncoded(reduction, result, UnsafeApi.getLong(operands + target * Long.BYTES));
        }
        return result;
    }

    private long encodeWord(int wordIndex, long word) {
        long origin = origins[wordIndex];
        if (reductions[wordIndex] == Reduction.MIN) {
            return origin - Math.min(word, origin);
        }
        return reductions[wordIndex] == Reduction.MAX ? Math.max(word, origin) - origin : word;
    }

    /** Applies any reduction other than a sum. */
    private static long reduceEncoded(Reduction reduction, long left, long right) {
        return reduction == Reduction.OR
                ? left | right
                : Math.max(left ^ Long.MIN_VALUE, right ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    }

    private long sumAllWords() {
        return Checksums.weighMemory(0, address, Math.ceilDiv(targetCount * strideBytes, Long.BYTES));
    }

    private long sumWords(IndexSet targets) {
        IndexList list = Workspace.getCurrent().positions;
        targets.listMembers(list);
        long sum = 0;
        for (int word = 0; word < reductions.length; word++) {
            for (int index = 0; index < list.getSize(); index++) {
                long element = getAddress(list.getValues()[index], word);
                sum += weighChange(element, 0, NativeMemory.getUnsigned(element, sizeShift));
            }
        }
        return sum;
    }

    private long getAddress(int target, int wordIndex) {
        if (address == 0) {
            // The padding covers every index of an IndexSet.
            address = arena.allocateZeroed((targetCount + Long.SIZE) * strideBytes);
        }
        return address + target * strideBytes + ((long) wordIndex << sizeShift);
    }
}
