package io.tickgraph.engine.state;

import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * Finds the due vertices of one timer column by scanning it, skipping the ranges that cannot have one. It keeps a lower
 * bound of the pending due ticks for each block of 64 vertices and each region of 64 blocks. Unlike a timer wheel it
 * has no scattered appends and no stale entries, and a dense scan prefetches the column (journal/engine-hot-path.md).
 */
public final class TimerIndex implements CheckedState {
    private static final int FAN_OUT_SHIFT = IndexSet.WORD_SHIFT;
    private static final int FAN_OUT = 1 << FAN_OUT_SHIFT;
    private static final int MIN_DENSE_DUE_COUNT = 12;

    /** A dense region becomes sparse only below this count, because that recomputes the bounds of all its blocks. */
    private static final int MIN_RETAINED_DUE_COUNT = 3;

    private static final ThreadLocal<TimerMatcher> MATCHER = ThreadLocal.withInitial(TimerMatcher::new);

    private final FieldColumn column;
    private final int[] blockBounds;
    private final int[] regionBounds;
    private final int[] candidateBlocks = new int[FAN_OUT];

    /**
     * The regions in which so many timers fired last time that bounds would skip little. Their bounds are at most the
     * tick after that, so no future timer lowers them.
     */
    private final IndexSet denseRegions;

    /** The expected sum of all bounds. */
    private long boundChecksum;

    /** The sum of the prefetched values. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    /** Indexes a column of non-negative 32-bit ticks. It may be restored until the first other call. */
    public TimerIndex(FieldColumn column, int vertexCount) {
        this.column = column;
        column.setTimerIndex(this);
        blockBounds = new int[IndexSet.countWords(vertexCount)];
        regionBounds = new int[IndexSet.countWords(blockBounds.length)];
        denseRegions = new IndexSet(regionBounds.length);
    }

    public FieldColumn getColumn() {
        return column;
    }

    /** Calls {@link #addTimer} for each of {@code count} vertices whose timer has changed. */
    void addTimers(int[] vertices, long[] oldTicks, long[] newTicks, int count) {
        if (areRegionsDense(vertices[0] >>> IndexSet.REGION_SHIFT, vertices[count - 1] >>> IndexSet.REGION_SHIFT)) {
            return;
        }
        for (int position = 0; position < count; position++) {
            int dueTick = (int) newTicks[position];
            if (precedesBound(vertices[position], dueTick) && dueTick != oldTicks[position]) {
                addTimer(vertices[position], dueTick);
            }
        }
    }

    /** Makes {@link #fireTimers} examine {@code vertices} in {@code tick}, also if it already has. */
    public void lowerBounds(IndexSet vertices, int tick) {
        for (int block = vertices.findNextWord(0);
                block < blockBounds.length;
                block = vertices.findNextWord(block + 1)) {
            addTimer(block << FAN_OUT_SHIFT, tick);
        }
    }

    /** Forgets all bounds, after the column has been overwritten. */
    public void resetBounds() {
        for (int[] bounds : List.of(blockBounds, regionBounds)) {
            for (int index = 0; index < bounds.length; index++) {
                setBound(bounds, index, 0);
            }
        }
    }

    /** Records that the timer of {@code vertex} is now {@code dueTick}. */
    void addTimer(int vertex, int dueTick) {
        int block = vertex >>> FAN_OUT_SHIFT;
        // A region's bound never exceeds those of its blocks.
        if (precedesBound(vertex, dueTick)) {
            int region = block >>> FAN_OUT_SHIFT;
            setBound(blockBounds, block, dueTick);
            setBound(regionBounds, region, Math.min(regionBounds[region], dueTick));
        }
    }

    /** Adds the vertices whose timer equals {@code tick}, which is positive, to {@code dueVertices}. */
    public void fireTimers(int tick, IndexSet dueVertices) {
        if (tick > column.getValueMask()) {
            return; // No element can hold the tick.
        }
        TimerMatcher matcher = MATCHER.get();
        dueVertices.prefetchIfDense(denseRegions.countMembers() * MIN_DENSE_DUE_COUNT);
        for (int region = 0; region < regionBounds.length; region++) {
            if (regionBounds[region] <= tick) {
                fireRegion(region, tick, matcher, dueVertices);
            }
        }
    }

    /** Returns the earliest due tick after {@code lastTick}, or {@link TickResult#NEVER}. The result is exact. */
    public int findNextDueTick(int lastTick) {
        while (true) {
            int bound = Math.max(lastTick + 1, findMinimum(regionBounds, 0, regionBounds.length));
            if (bound == TickResult.NEVER) {
                return bound;
            }
            for (int region = 0; region < regionBounds.length; region++) {
                if (regionBounds[region] <= bound && tightenRegion(region, bound, lastTick) == bound) {
                    return bound;
                }
            }
        }
    }

    @Override
    public boolean isIntact() {
        return denseRegions.isIntact()
                && boundChecksum
                        == Checksums.weighInts(0, blockBounds, 0, blockBounds.length)
                                + Checksums.weighInts(blockBounds.length, regionBounds, 0, regionBounds.length);
    }

    @Override
    public void flipBit(long bitIndex) {
        if (blockBounds.length > 0) {
            int index = (int) (bitIndex / Integer.SIZE % (blockBounds.length + regionBounds.length));
            (index < blockBounds.length ? blockBounds : regionBounds)[index % blockBounds.length] ^= 1 << bitIndex;
        }
    }

    private boolean areRegionsDense(int firstRegion, int lastRegion) {
        for (int region = firstRegion; region <= lastRegion; region++) {
            if (!denseRegions.contains(region)) {
                return false;
            }
        }
        return true;
    }

    private boolean precedesBound(int vertex, int dueTick) {
        // The mask orders 0 after all ticks.
        return ((dueTick - 1) & Integer.MAX_VALUE) < blockBounds[vertex >>> FAN_OUT_SHIFT] - 1;
    }

    @SuppressWarnings("ReferenceEquality") // The array is one of two fields.
    private void setBound(int[] bounds, int index, int bound) {
        int unitIndex = bounds == blockBounds ? index : blockBounds.length + index;
        boundChecksum += Checksums.weighInt(unitIndex, bound) - Checksums.weighInt(unitIndex, bounds[index]);
        bounds[index] = bound;
    }

    private void fireRegion(int region, int tick, TimerMatcher matcher, IndexSet dueVertices) {
        int dueCount = denseRegions.contains(region)
                ? fireAllBlocks(region, tick, matcher, dueVertices)
                : fireCandidateBlocks(region, tick, matcher, dueVertices);
        if (dueCount >= MIN_DENSE_DUE_COUNT && !denseRegions.contains(region)) {
            denseRegions.add(region);
            for (int block = region << FAN_OUT_SHIFT; block < getEndBlock(region); block++) {
                setBound(blockBounds, block, tick + 1);
            }
            updateRegionBound(region);
        } else if (dueCount < MIN_RETAINED_DUE_COUNT) {
            denseRegions.remove(region);
        }
    }

    /** Compares all timers of a region and returns the number of due ones. Computes no minimum. */
    private int fireAllBlocks(int region, int tick, TimerMatcher matcher, IndexSet dueVertices) {
        int firstBlock = region << FAN_OUT_SHIFT;
        int blockCount = getEndBlock(region) - firstBlock;
        long[] dueWords = matcher.matchBlocks(column, firstBlock, blockCount, tick);
        dueVertices.addRegion(region, dueWords, blockCount);
        int dueCount = 0;
        for (int offset = 0; offset < blockCount; offset++) {
            dueCount += Long.bitCount(dueWords[offset]);
        }
        column.markAccessed(firstBlock << FAN_OUT_SHIFT, (firstBlock + blockCount) << FAN_OUT_SHIFT);
        return dueCount;
    }

    /** Compares the timers of the blocks whose bound has been reached, and returns the number of due ones. */
    private int fireCandidateBlocks(int region, int tick, TimerMatcher matcher, IndexSet dueVertices) {
        int candidateCount = selectCandidates(region, tick);
        int dueCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            int block = candidateBlocks[index];
            long due = matcher.matchBlocks(column, block, 1, tick)[0];
            dueVertices.addWord(block, due);
            dueCount += Long.bitCount(due);
            // A block with a due timer probably has one in the next tick too, so its minimum is not computed.
            setBound(blockBounds, block, due != 0 ? tick + 1 : computeBlockMinimum(block, tick));
        }
        updateRegionBound(region);
        return dueCount;
    }

    /** Makes the region's bounds of at most {@code maxBound} exact, and returns its new bound. */
    private int tightenRegion(int region, int maxBound, int lastTick) {
        denseRegions.remove(region);
        int candidateCount = selectCandidates(region, maxBound);
        for (int index = 0; index < candidateCount; index++) {
            setBound(blockBounds, candidateBlocks[index], computeBlockMinimum(candidateBlocks[index], lastTick));
        }
        return updateRegionBound(region);
    }

    /** Lists and prefetches the region's blocks whose bound is at most {@code tick}, and returns their number. */
    private int selectCandidates(int region, int tick) {
        int candidateCount = 0;
        for (int block = region << FAN_OUT_SHIFT; block < getEndBlock(region); block++) {
            candidateBlocks[candidateCount] = block;
            // In 64 bits, so that a bound with a flipped sign is selected and replaced too.
            candidateCount += (int) ((blockBounds[block] - (tick + 1L)) >>> (Long.SIZE - 1));
        }
        int checksum = 0;
        for (int index = 0; index < candidateCount; index++) {
            column.markAccessed(candidateBlocks[index] << FAN_OUT_SHIFT);
            long address = column.getAddress(candidateBlocks[index] << FAN_OUT_SHIFT);
            checksum += NativeMemory.prefetchRange(address, FAN_OUT << column.getSizeShift());
        }
        prefetchChecksum = checksum;
        return candidateCount;
    }

    /** Skips the 64-bit words without a timer, which are most words of a sparse region. */
    private int computeBlockMinimum(int block, int lastTick) {
        long address = column.getAddress(block << FAN_OUT_SHIFT);
        int laneCount = Long.BYTES >> column.getSizeShift();
        long usedWords = 0;
        for (int word = 0; Integer.compareUnsigned(word, Long.BYTES << column.getSizeShift()) < 0; word++) {
            long timers = UnsafeApi.getLong(address + (long) word * Long.BYTES);
            usedWords |= ((timers | -timers) >>> (Long.SIZE - 1)) << word;
        }
        int minimum = TickResult.NEVER;
        for (; usedWords != 0; usedWords &= usedWords - 1) {
            int firstVertex = (block << FAN_OUT_SHIFT) + Long.numberOfTrailingZeros(usedWords) * laneCount;
            for (int lane = 0; Integer.compareUnsigned(lane, laneCount) < 0; lane++) {
                // Masking keeps a flipped sign bit from producing a due tick in the past.
                int dueTick = (int) column.get(firstVertex + lane) & Integer.MAX_VALUE;
                int expiredMask = (dueTick - lastTick - 1) >> (Integer.SIZE - 1);
                minimum = Math.min(minimum, (dueTick | expiredMask) & TickResult.NEVER);
            }
        }
        return minimum;
    }

    private int updateRegionBound(int region) {
        setBound(regionBounds, region, findMinimum(blockBounds, region << FAN_OUT_SHIFT, getEndBlock(region)));
        return regionBounds[region];
    }

    private int getEndBlock(int region) {
        return Math.min(blockBounds.length, (region + 1) << FAN_OUT_SHIFT);
    }

    private static int findMinimum(int[] bounds, int start, int end) {
        int minimum = TickResult.NEVER;
        for (int index = start; index < end; index++) {
            minimum = Math.min(minimum, bounds[index]);
        }
        return minimum;
    }
}
