package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import io.tickgraph.graph.RowBatch;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * An exact sum of small integers per vertex. Its low byte is in an array that fits the second-level cache; the few
 * vertices that need more have the rest in a second array. In the {@linkplain Checksums checksum}, each low byte is a
 * unit of its own.
 */
final class SignalCounts implements CheckedState {
    /** How far {@link #addToRows} reads past the end of a row. */
    static final int ROW_SURPLUS_BYTES = 2 * GraphShard.TARGET_BYTES + Long.BYTES;

    private static final int QUAD_BYTES = 4 * GraphShard.TARGET_BYTES;

    /** After more than one signal per this many vertices, scanning all counts is cheaper than recording the targets. */
    private static final int DENSE_RATIO = 32;

    /** Recording the targets anew pays once fewer than one in this many of the recorded signals remain. */
    private static final int STALE_RATIO = 4;

    private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;
    static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

    /** Multiplication by this moves the high bit of byte {@code i} to bit {@code 56 + i}. */
    private static final long GATHER_FACTOR = 0x0002040810204081L;

    // The product of one of these and four 16-bit lanes has their plain or weighted sum in its highest lane.
    private static final long LANE_ONES = 0x0001_0001_0001_0001L;
    private static final long EVEN_BYTE_WEIGHTS = 0x0001_0005_0009_000DL;
    private static final long ODD_BYTE_WEIGHTS = 0x0003_0007_000B_000FL;
    private static final int HIGH_LANE_SHIFT = Long.SIZE - Character.SIZE;

    private static final ThreadLocal<IndexList> TARGET_ROWS = ThreadLocal.withInitial(IndexList::new);

    private final int vertexCount;

    /** Extracts a 24-bit target from a word, and also bounds it by the length of {@link #lowBytes}. */
    private final int targetMask;

    private final NativeArray lowBytes;

    /** For each member of {@link #carriers}, its count divided by 256. */
    private final CheckedArray carries;

    /** The vertices whose count is at least 256. */
    private final IndexSet carriers;

    /** Unless {@link #isDense}, a superset of the vertices with a positive count. */
    private final IndexSet targets;

    /** The number of current signals. Once {@link #isDense}, removals no longer lower it. */
    private long addedCount;

    private long checksum;
    private boolean unverified;
    private boolean corrupt;

    SignalCounts(int vertexCount, NativeArena arena, CheckedParts parts) {
        this.vertexCount = vertexCount;
        targetMask = BitUtil.findNextPositivePowerOfTwo(vertexCount) - 1;
        lowBytes = new NativeArray(targetMask + 1, 1, arena);
        carries = parts.addPart(new CheckedArray(vertexCount, Integer.BYTES, arena));
        carries.enableAccessTracking();
        carriers = parts.addPart(new IndexSet(vertexCount));
        targets = parts.addPart(new IndexSet(vertexCount));
    }

    /** Returns the high bit of each byte of a word whose other bits are zero. */
    static long gatherHighBits(long word) {
        return (word * GATHER_FACTOR) >>> (Long.SIZE - Byte.SIZE);
    }

    int getVertexCount() {
        return vertexCount;
    }

    boolean isDense() {
        return addedCount > vertexCount / DENSE_RATIO;
    }

    /** Returns whether {@code signalCount} remaining signals would be found much faster in rebuilt counts. */
    boolean isStale(long signalCount) {
        return signalCount * STALE_RATIO < Math.min(addedCount, vertexCount / DENSE_RATIO);
    }

    /** Returns a superset of the vertices with a positive count, or null if {@link #isDense}. */
    @Nullable
    IndexSet getTargets() {
        return isDense() ? null : targets;
    }

    IndexSet getCarriers() {
        return carriers;
    }

    /** Returns the address of the low byte of a vertex's count. */
    long getAddress(int vertex) {
        return lowBytes.getAddress(vertex);
    }

    long getCount(int vertex) {
        return isDense() || targets.contains(vertex) ? getTargetCount(vertex) : 0;
    }

    /** Like {@link #getCount}, for a vertex that {@link #getTargets} does not rule out. */
    long getTargetCount(int vertex) {
        long carry = carriers.containsRare(vertex) ? carries.getAndMark(vertex) << Byte.SIZE : 0;
        return carry + Byte.toUnsignedInt(UnsafeApi.getByte(getAddress(vertex)));
    }

    /** Stores {@link #getCount} of the first {@code count} of the ascending {@code vertices}. */
    void readCounts(int[] vertices, int count, long[] output) {
        if (!isDense()) {
            readSparseCounts(vertices, count, output);
            return;
        }
        long address = getAddress(0);
        for (int row = 0; row < count; row++) {
            output[row] = Byte.toUnsignedLong(UnsafeApi.getByte(address + vertices[row]));
        }
        if (count > 0
                && carriers.findNextWord(vertices[0] >>> IndexSet.WORD_SHIFT)
                        <= vertices[count - 1] >>> IndexSet.WORD_SHIFT) {
            for (int row = 0; row < count; row++) {
                if (carriers.containsRare(vertices[row])) {
                    output[row] = getTargetCount(vertices[row]);
                }
            }
        }
    }

    private void readSparseCounts(int[] vertices, int count, long[] output) {
        Arrays.fill(output, 0, count, 0);
        if (count == 0
                || targets.findNextWord(vertices[0] >>> IndexSet.WORD_SHIFT)
                        > vertices[count - 1] >>> IndexSet.WORD_SHIFT) {
            return;
        }
        // Listing the targets first avoids an unpredictable branch.
        int[] rows = TARGET_ROWS.get().resize(count);
        int targetCount = 0;
        for (int row = 0; row < count; row++) {
            NativeMemory.setElement(rows, targetCount, row);
            targetCount += targets.getBit(vertices[row]);
        }
        for (int index = 0; index < targetCount; index++) {
            output[rows[index]] = getTargetCount(vertices[rows[index]]);
        }
    }

    /** Returns the first word of an {@link IndexSet} from {@code wordIndex} that may have a positive count. */
    int findNextWord(int wordIndex) {
        return isDense() ? wordIndex : targets.findNextWord(wordIndex);
    }

    /** Returns a bit for each vertex of a word of an {@link IndexSet} whose count is positive. */
    long findPositive(int wordIndex) {
        long address = getAddress(wordIndex << IndexSet.WORD_SHIFT);
        long bits = carriers.getWord(wordIndex);
        for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
            long bytes = UnsafeApi.getLong(address + offset);
            long highBits = (((bytes & LOW_BITS) + LOW_BITS) | bytes) & ~LOW_BITS;
            bits |= gatherHighBits(highBits) << offset;
        }
        return isDense() ? bits : bits & targets.getWord(wordIndex);
    }

    /** Prefetches all counts if {@code signalCount} signals would read most of their cache lines anyway. */
    void prefetchIfDense(long signalCount) {
        if (lowBytes.isAllocated() && signalCount > vertexCount / NativeMemory.CACHE_LINE_BYTES) {
            Prefetcher.getCurrent().touchRange(getAddress(0), vertexCount);
        }
    }

    /** Adds {@code addend}, which may be negative, to each of the first {@code count} of {@code vertices}. */
    void addToAll(int[] vertices, int count, int addend) {
        long address = prepareAdditions(vertices, count, addend);
        long weightSum = 0;
        for (int index = 0; index < count; index++) {
            weightSum += getWeight(vertices[index]);
        }
        checksum += weightSum * addend;
        for (int index = 0; index < count; index++) {
            index = addUntilCarry(address, vertexCount, vertices, index, count, addend);
            if (index < count) {
                addWithCarry(address, vertices[index], addend);
            }
        }
        finishAdditions(vertices, count, addend);
    }

    /**
     * Adds one of {@code addends} per row to the targets that {@link RowBatch#locateLocalEdges} has found, without
     * copying them. Requires {@link #isDense}.
     */
    void addToRows(RowBatch batch, int[] addends) {
        long address = getAddress(0);
        long mask = targetMask;
        for (int row = 0; row < batch.rowCount; row++) {
            long start = batch.rowAddresses[row];
            long end = start + (long) batch.getRowLength(row) * GraphShard.TARGET_BYTES;
            if ((addToRow(address, mask, start, end, addends[row]) & ~0xFF) != 0) {
                repairRow(start, end, addends[row]);
            }
        }
    }

    private void addCarry(int vertex, int carry) {
        int sum = (carriers.contains(vertex) ? (int) carries.getAndMark(vertex) : 0) + carry;
        checksum -= getWeight(vertex) * ((long) carry << Byte.SIZE);
        if (sum == 0) {
            carriers.remove(vertex);
        } else {
            carriers.add(vertex);
            carries.ensureAllocated();
            carries.set(vertex, Integer.toUnsignedLong(sum));
        }
    }

    /** Like {@link #addToAll}, with one of {@code addends} per vertex. They all have the same sign. */
    void addToEach(int[] vertices, int count, int[] addends) {
        long address = prepareAdditions(vertices, count, addends[0]);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getWeight(vertices[index]) * addends[index];
        }
        checksum += sum;
        for (int index = 0; index < count; index++) {
            index = addEachUntilCarry(address, vertexCount, vertices, index, count, addends);
            if (index < count) {
                addWithCarry(address, vertices[index], addends[index]);
            }
        }
        finishAdditions(vertices, count, addends[0]);
    }

    /** Sets each count, which must be zero, to the local neighbors in {@code senders} (null for all). Returns their sum. */
    long countNeighbors(GraphShard graph, @Nullable IndexSet senders) {
        lowBytes.ensureAllocated();
        addedCount = vertexCount;
        long address = getAddress(0);
        long sum = 0;
        for (int vertex = 0, edge = graph.getLocalEdgeStart(0); vertex < vertexCount; vertex++) {
            int nextEdge = graph.getLocalEdgeStart(vertex + 1);
            int degree = senders == null ? nextEdge - edge : graph.countLocalTargets(vertex, senders.getWords());
            edge = nextEdge;
            sum += degree;
            checksum += getWeight(vertex) * degree;
            addWithCarry(address, vertex, degree);
        }
        return sum;
    }

    /** Must accompany every tick that reads the counts. */
    void markRead() {
        lowBytes.ensureAllocated();
        unverified = true;
    }

    /** Sets all counts to zero. */
    void clearCounts() {
        corrupt = !isIntact();
        if (isDense()) {
            lowBytes.clear(null);
        } else {
            for (int word = findNextWord(0); word < targets.getWordCount(); word = findNextWord(word + 1)) {
                long address = getAddress(word << IndexSet.WORD_SHIFT);
                for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
                    UnsafeApi.putLong(address + offset, 0);
                }
            }
        }
        carriers.clear();
        targets.clear();
        addedCount = 0;
        checksum = 0;
    }

    @Override
    public boolean isIntact() {
        if (unverified) {
            corrupt |= sumTargetBytes() != checksum;
            unverified = false;
        }
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (lowBytes.isAllocated() && vertexCount > 0) {
            int vertex = (int) (bitIndex / Byte.SIZE % vertexCount);
            lowBytes.put(vertex, lowBytes.get(vertex) ^ (1L << (bitIndex % Byte.SIZE)));
        }
    }

    private long prepareAdditions(int[] vertices, int count, int sign) {
        if (sign > 0) {
            addedCount += count;
            for (int index = 0; !isDense() && index < count; index++) {
                targets.add(vertices[index]);
            }
        }
        lowBytes.ensureAllocated();
        return getAddress(0);
    }

    /** Removes the targets that have lost their last signal, each of which would cost a cache miss in every tick. */
    private void finishAdditions(int[] vertices, int count, int sign) {
        if (sign < 0 && !isDense()) {
            for (int index = 0; index < count; index++) {
                if (UnsafeApi.getByte(getAddress(vertices[index])) == 0 && !carriers.containsRare(vertices[index])) {
                    targets.remove(vertices[index]);
                }
            }
            addedCount -= count;
        }
    }

    /** Returns the index of the first of {@code vertices[start..end)} whose byte would wrap, or {@code end}. */
    private static int addUntilCarry(long address, int vertexCount, int[] vertices, int start, int end, int addend) {
        for (int index = start; index < end; index++) {
            if (!tryAddToByte(address + Objects.checkIndex(vertices[index], vertexCount), addend)) {
                return index;
            }
        }
        return end;
    }

    private static int addEachUntilCarry(
            long address, int vertexCount, int[] vertices, int start, int end, int[] addends) {
        for (int index = start; index < end; index++) {
            if (!tryAddToByte(address + Objects.checkIndex(vertices[index], vertexCount), addends[index])) {
                return index;
            }
        }
        return end;
    }

    private static boolean tryAddToByte(long address, int addend) {
        int sum = Byte.toUnsignedInt(UnsafeApi.getByte(address)) + addend;
        if ((sum & ~0xFF) != 0) {
            return false;
        }
        UnsafeApi.putByte(address, (byte) sum);
        return true;
    }

    /** Adds to the bytes of the targets at the addresses {@code start..end-1}. Returns the bitwise or of the sums. */
    private int addToRow(long address, long mask, long start, long end, int addend) {
        long weightSum = 0;
        int usedBits = 0;
        long targets = start;
        for (; RowBatch.isBefore(targets, end - (QUAD_BYTES - 1)); targets += QUAD_BYTES) {
            long first = readTarget(targets, 0, mask);
            long second = readTarget(targets, 1, mask);
            long third = readTarget(targets, 2, mask);
            long fourth = readTarget(targets, 3, mask);
            weightSum += getWeight(first) + getWeight(second) + getWeight(third) + getWeight(fourth);
            usedBits |= addToByte(address + first, addend)
                    | addToByte(address + second, addend)
                    | addToByte(address + third, addend)
                    | addToByte(address + fourth, addend);
        }
        long first = readTarget(targets, 0, mask);
        long second = readTarget(targets, 1, mask);
        long third = readTarget(targets, 2, mask);
        int offset = (int) (targets - end);
        weightSum += (getWeight(first) & (offset >> (Integer.SIZE - 1)))
                + (getWeight(second) & ((offset + GraphShard.TARGET_BYTES) >> (Integer.SIZE - 1)))
                + (getWeight(third) & ((offset + 2 * GraphShard.TARGET_BYTES) >> (Integer.SIZE - 1)));
        checksum += weightSum * addend;
        return usedBits
                | addIfInRow(address, first, offset, addend)
                | addIfInRow(address, second, offset + GraphShard.TARGET_BYTES, addend)
                | addIfInRow(address, third, offset + 2 * GraphShard.TARGET_BYTES, addend);
    }

    /** Past the row's end it adds 0 to a cached byte, which is cheaper than a branch (journal/edge-visits.md). */
    private static int addIfInRow(long address, long target, int offsetFromEnd, int addend) {
        int mask = offsetFromEnd >> (Integer.SIZE - 1);
        return addToByte(address + (target & (mask | (NativeMemory.CACHE_LINE_BYTES - 1))), addend & mask);
    }

    /** Undoes the wrapping additions of a row and repeats them with carries. */
    private void repairRow(long start, long end, int addend) {
        long address = getAddress(0);
        for (long target = start; target != end; target += GraphShard.TARGET_BYTES) {
            addToByte(address + readTarget(target, 0, targetMask), -addend);
        }
        for (long target = start; target != end; target += GraphShard.TARGET_BYTES) {
            addWithCarry(address, (int) readTarget(target, 0, targetMask), addend);
        }
    }

    private static long readTarget(long targets, long index, long mask) {
        return UnsafeApi.getLong(targets + index * GraphShard.TARGET_BYTES) & mask;
    }

    /** Adds to a byte, and returns the sum before it wraps. */
    private static int addToByte(long element, int addend) {
        int sum = Byte.toUnsignedInt(UnsafeApi.getByte(element)) + addend;
        UnsafeApi.putByte(element, (byte) sum);
        return sum;
    }

    private void addWithCarry(long address, int vertex, int addend) {
        int carry = addToByte(address + vertex, addend) >> Byte.SIZE;
        if (carry != 0) {
            addCarry(vertex, carry);
        }
    }

    private static long getWeight(long vertex) {
        return 2 * vertex + 1;
    }

    private long sumTargetBytes() {
        long sum = 0;
        for (int word = findNextWord(0); word < targets.getWordCount(); word = findNextWord(word + 1)) {
            for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
                sum += weighBytes((word << IndexSet.WORD_SHIFT) + offset);
            }
        }
        return sum;
    }

    /** Returns the checksum of the low bytes of 8 vertices. */
    private long weighBytes(int firstVertex) {
        long bytes = UnsafeApi.getLong(getAddress(firstVertex));
        long evenBytes = bytes & EVEN_BYTES;
        long oddBytes = (bytes >>> Byte.SIZE) & EVEN_BYTES;
        return 2L * firstVertex * (((evenBytes + oddBytes) * LANE_ONES) >>> HIGH_LANE_SHIFT)
                + ((evenBytes * EVEN_BYTE_WEIGHTS + oddBytes * ODD_BYTE_WEIGHTS) >>> HIGH_LANE_SHIFT);
    }
}
