package io.tickgraph.engine.kernel;

import static io.tickgraph.api.Hashing.GAMMA;
import static io.tickgraph.engine.jit.SimdLanes.INTS;
import static io.tickgraph.engine.jit.SimdLanes.INT_LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.INT_LANE_INDEXES;
import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.LOW_HALF;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static io.tickgraph.engine.jit.SimdLanes.loadInts;
import static io.tickgraph.engine.jit.SimdLanes.mix64;
import static io.tickgraph.engine.jit.SimdLanes.storeInts;
import static io.tickgraph.engine.kernel.PackedStays.EPISODE_MASK;
import static io.tickgraph.engine.kernel.PackedStays.EXIT_SHIFT;
import static io.tickgraph.engine.kernel.PackedStays.STATE_BITS;
import static io.tickgraph.engine.kernel.PackedStays.STATE_MASK;
import static io.tickgraph.engine.kernel.PackedTables.GUIDE_BITS;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.tickgraph.engine.jit.SimdLoops;
import io.tickgraph.engine.state.StateDigest;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/**
 * The vector loops over {@link PackedStays}, and the columns of a block of changes. A loop continues to the end of a vector, so
 * the indexes of a gather are padded with 0, and old and new values with equal ones. One instance serves a thread.
 */
public final class PackedBlockSimd {
    /** The most lanes of a vector. */
    static final int PADDING = 16;

    private static final int CAPACITY = Windows.MAX_ROW_COUNT + PADDING;

    final int[] vertices = new int[CAPACITY];
    final long[] ids = new long[CAPACITY];
    final int[] oldWords = new int[CAPACITY];
    final int[] newWords = new int[CAPACITY];
    final long[] draws = new long[CAPACITY];

    /** First the indexes into the guide. */
    final int[] dwells = new int[CAPACITY];

    final int[] oldExitTicks = new int[CAPACITY];
    final int[] newExitTicks = new int[CAPACITY];
    final int[] selectedVertices = new int[CAPACITY];

    PackedBlockSimd() {}

    /** Stores a bit for each word with the exit {@code offset}. */
    static void markDue(int[] words, int offset, long[] bitmap) {
        for (int element = 0; element < words.length / Long.SIZE; element++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INT_LANE_COUNT) {
                bits |= loadInts(words, element * Long.SIZE + lane)
                                .lanewise(LSHR, EXIT_SHIFT)
                                .eq(offset)
                                .toLong()
                        << lane;
            }
            bitmap[element] = bits;
        }
    }

    /** Moves the susceptible {@code targets} that did not change at {@code offset} to the front, and returns their number. */
    static int retainSusceptible(int[] words, int[] targets, int count, int susceptibleStates, int offset) {
        IntVector.zero(INTS).intoArray(targets, count);
        int retainedCount = 0;
        for (int index = 0; index < count; index += INT_LANE_COUNT) {
            IntVector values = IntVector.fromArray(INTS, words, 0, targets, index);
            VectorMask<Integer> isRetained = IntVector.broadcast(INTS, susceptibleStates)
                    .lanewise(LSHR, values.and(STATE_MASK))
                    .and(1)
                    .eq(1)
                    .and(values.lanewise(LSHR, EXIT_SHIFT).compare(NE, offset))
                    .and(INT_LANE_INDEXES.lt(count - index));
            loadInts(targets, index).compress(isRetained).intoArray(targets, retainedCount);
            retainedCount += isRetained.trueCount();
        }
        return retainedCount;
    }

    /** Loads the old words, and stores the new ones without an exit. */
    void advanceStates(int[] words, long targets, int count) {
        IntVector.zero(INTS).intoArray(vertices, count);
        for (int row = 0; row < count; row += INT_LANE_COUNT) {
            IntVector values = IntVector.fromArray(INTS, words, 0, vertices, row);
            values.intoArray(oldWords, row);
            IntVector states = values.and(STATE_MASK);
            IntVector nextStates = IntVector.broadcast(INTS, (int) targets)
                    .blend((int) (targets >>> Integer.SIZE), states.compare(GE, Integer.SIZE / STATE_BITS))
                    .lanewise(LSHR, states.mul(STATE_BITS))
                    .and(STATE_MASK);
            // The episode grows unless the new state has a higher index.
            values.and(EPISODE_MASK << STATE_BITS)
                    .add(nextStates.sub(states).sub(1).and(1 << STATE_BITS))
                    .or(nextStates)
                    .intoArray(newWords, row);
        }
    }

    /** See {@link Draws#drawForStays}. */
    void drawDwells(long key, int count) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector values = load(newWords, row);
            LongVector states = values.and(STATE_MASK);
            LongVector positions = states.lanewise(LSHL, Integer.SIZE).or(values.lanewise(LSHR, STATE_BITS));
            LongVector bits = mix64(
                    mix64(positions.mul(GAMMA).add(key)).add(load(ids, row).mul(GAMMA)));
            bits.intoArray(draws, row);
            storeInts(states.lanewise(LSHL, GUIDE_BITS).or(bits.lanewise(LSHR, Long.SIZE - GUIDE_BITS)), dwells, row);
        }
    }

    /** Lists the rows that the guide does not decide in {@link #selectedVertices}, and returns their number. */
    int lookUpDwells(int[] guide, int count) {
        IntVector.zero(INTS).intoArray(dwells, count);
        int deferredCount = 0;
        for (int row = 0; row < count; row += INT_LANE_COUNT) {
            IntVector values = IntVector.fromArray(INTS, guide, 0, dwells, row);
            values.intoArray(dwells, row);
            VectorMask<Integer> isDeferred = values.lt(0).and(INT_LANE_INDEXES.lt(count - row));
            INT_LANE_INDEXES.add(row).compress(isDeferred).intoArray(selectedVertices, deferredCount);
            deferredCount += isDeferred.trueCount();
        }
        return deferredCount;
    }

    /** Completes the new words, stores the exit ticks, and returns the bitwise OR of the new words. */
    int addExits(PackedTables tables, int baseTick, int tick, int count) {
        IntVector timedStates = IntVector.broadcast(INTS, tables.timedStates());
        IntVector stampedStates = timedStates.or(tables.susceptibleStates());
        IntVector usedBits = IntVector.zero(INTS);
        for (int row = 0; row < count; row += INT_LANE_COUNT) {
            IntVector values = loadInts(newWords, row);
            IntVector states = values.and(STATE_MASK);
            IntVector exitTicks = loadInts(dwells, row).add(tick);
            exitTicks.and(timedStates.lanewise(LSHR, states).and(1).neg()).intoArray(newExitTicks, row);
            // A vertex in a timed state changes only when its exit is due.
            timedStates
                    .lanewise(LSHR, loadInts(oldWords, row).and(STATE_MASK))
                    .and(1)
                    .neg()
                    .and(tick)
                    .intoArray(oldExitTicks, row);
            exitTicks
                    .sub(baseTick)
                    .and(stampedStates.lanewise(LSHR, states).and(1).neg())
                    .lanewise(LSHL, EXIT_SHIFT)
                    .or(values)
                    .intoArray(newWords, row);
            usedBits = usedBits.or(values);
        }
        IntVector.zero(INTS).intoArray(oldWords, count);
        IntVector.zero(INTS).intoArray(newWords, count);
        IntVector.zero(INTS).intoArray(oldExitTicks, count);
        IntVector.zero(INTS).intoArray(newExitTicks, count);
        return usedBits.reduceLanes(OR);
    }

    /** Returns the change of the words' checksum. */
    long weighChanges(int count) {
        LongVector sums = LongVector.zero(LONGS);
        for (int row = 0; row < count; row += LANE_COUNT) {
            sums = sums.add(load(newWords, row)
                    .and(LOW_HALF)
                    .sub(load(oldWords, row).and(LOW_HALF))
                    .mul(load(vertices, row).lanewise(LSHL, 1).add(1)));
        }
        return sums.reduceLanes(ADD);
    }

    int countOldState(int state, int count) {
        int sum = 0;
        for (int row = 0; row < count; row += INT_LANE_COUNT) {
            sum += loadInts(oldWords, row).and(STATE_MASK).eq(state).trueCount();
        }
        // The padding has the state 0.
        return sum - ((-count & (INT_LANE_COUNT - 1)) & ((state - 1) >> (Integer.SIZE - 1)));
    }

    /** Returns the change of the digest by a field whose bits are {@code value >>> shift & mask}. */
    long sumDigestChanges(int fieldIndex, int[] oldValues, int[] newValues, int shift, long mask, int count) {
        long saltOffset = StateDigest.computeSaltOffset(fieldIndex);
        LongVector sums = LongVector.zero(LONGS);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector salts = mix64(load(ids, row).add(saltOffset));
            sums = sums.add(mix64(
                            load(newValues, row).lanewise(LSHR, shift).and(mask).lanewise(XOR, salts))
                    .sub(mix64(
                            load(oldValues, row).lanewise(LSHR, shift).and(mask).lanewise(XOR, salts))));
        }
        return sums.reduceLanes(ADD);
    }

    /** Lists the vertices whose episode grows, with their words in place of the exit ticks, and returns their number. */
    int selectAdvancedEpisodes(int count) {
        int selectedCount = 0;
        for (int row = 0; row < count; row += INT_LANE_COUNT) {
            IntVector oldValues = loadInts(oldWords, row);
            IntVector newValues = loadInts(newWords, row);
            VectorMask<Integer> isSelected =
                    oldValues.lanewise(XOR, newValues).and(1 << STATE_BITS).compare(NE, 0);
            loadInts(vertices, row).compress(isSelected).intoArray(selectedVertices, selectedCount);
            oldValues.compress(isSelected).intoArray(oldExitTicks, selectedCount);
            newValues.compress(isSelected).intoArray(newExitTicks, selectedCount);
            selectedCount += isSelected.trueCount();
        }
        IntVector.zero(INTS).intoArray(oldExitTicks, selectedCount);
        IntVector.zero(INTS).intoArray(newExitTicks, selectedCount);
        return selectedCount;
    }

    /** Lists the vertices whose new state is one of {@code states}, and returns their number. */
    int selectStates(int states, int count) {
        int selectedCount = 0;
        for (int row = 0; row < count; row += INT_LANE_COUNT) {
            VectorMask<Integer> isSelected = IntVector.broadcast(INTS, states)
                    .lanewise(LSHR, loadInts(newWords, row).and(STATE_MASK))
                    .and(1)
                    .eq(1)
                    .and(INT_LANE_INDEXES.lt(count - row));
            loadInts(vertices, row).compress(isSelected).intoArray(selectedVertices, selectedCount);
            selectedCount += isSelected.trueCount();
        }
        return selectedCount;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        var block = new PackedBlockSimd();
        int[] words = random.ints(4L * SimdLoops.MAX_COUNT).toArray();
        int[] targets = random.ints(CAPACITY, 0, words.length).toArray();
        int[] guide = random.ints(1L << (STATE_BITS + GUIDE_BITS), -1, 30).toArray();
        var tables = new PackedTables(random.nextLong(), 0b1110, 0b0001, 0b0100, guide, 30);
        return blockCount -> {
            int count = blockCount - random.nextInt(LANE_COUNT);
            markDue(words, count, block.draws);
            System.arraycopy(targets, 0, block.vertices, 0, count);
            int _ = retainSusceptible(words, block.vertices, count, tables.susceptibleStates(), count);
            block.advanceStates(words, tables.targets(), count);
            block.drawDwells(count, count);
            block.ids[0] = (long) block.lookUpDwells(guide, count)
                    + block.addExits(tables, 0, count, count)
                    + block.weighChanges(count)
                    + block.countOldState(count % 4, count)
                    + block.sumDigestChanges(count, block.oldWords, block.newWords, count % 4, count, count)
                    + block.selectAdvancedEpisodes(count)
                    + block.selectStates(tables.contagiousStates(), count);
        };
    }
}
