package io.tickgraph.engine.memory;

import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.LOW_HALF;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import io.tickgraph.engine.jit.SimdLanes;
import io.tickgraph.engine.jit.SimdLoops;
import io.tickgraph.engine.jit.VectorApi;
import java.lang.foreign.Arena;
import java.nio.ByteOrder;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;

/**
 * The vector forms of the loops that compute {@link Checksums}. Each count is a multiple of {@code VectorApi.STEP}. A sum of
 * prefix sums replaces the multiplication of each word by its weight.
 */
public final class ChecksumsSimd {
    private ChecksumsSimd() {}

    static long weighWords(long firstIndex, long[] words, int start, int count) {
        LongVector sums = LongVector.zero(LONGS);
        LongVector prefixSums = sums;
        LongVector highSums = sums;
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector values = load(words, start + index);
            LongVector highs = values.lanewise(LSHR, Integer.SIZE);
            sums = sums.add(values.and(LOW_HALF).add(highs));
            prefixSums = prefixSums.add(sums);
            highSums = highSums.add(highs);
        }
        return SimdLanes.weighSums(sums, prefixSums, highSums, 2 * (firstIndex + count));
    }

    static long weighMemory(long firstIndex, long address, int count) {
        LongVector sums = LongVector.zero(LONGS);
        LongVector prefixSums = sums;
        LongVector highSums = sums;
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector values = LongVector.fromMemorySegment(
                    LONGS, NativeMemory.ADDRESS_SPACE, address + (long) index * Long.BYTES, ByteOrder.LITTLE_ENDIAN);
            LongVector highs = values.lanewise(LSHR, Integer.SIZE);
            sums = sums.add(values.and(LOW_HALF).add(highs));
            prefixSums = prefixSums.add(sums);
            highSums = highSums.add(highs);
        }
        return SimdLanes.weighSums(sums, prefixSums, highSums, 2 * (firstIndex + count));
    }

    /** {@code count} is a multiple of twice the step. */
    static long weighInts(long firstIndex, int[] units, int start, int count) {
        LongVector sums = LongVector.zero(LONGS);
        LongVector prefixSums = sums;
        LongVector highSums = sums;
        for (int index = 0; index < count; index += 2 * LANE_COUNT) {
            LongVector values = SimdLanes.loadInts(units, start + index).reinterpretAsLongs();
            LongVector highs = values.lanewise(LSHR, Integer.SIZE);
            sums = sums.add(values.and(LOW_HALF).add(highs));
            prefixSums = prefixSums.add(sums);
            highSums = highSums.add(highs);
        }
        return SimdLanes.weighSums(sums, prefixSums, highSums, firstIndex + count);
    }

    static long weighChanges(int sizeShift, int[] indexes, long[] oldValues, long[] newValues, int count) {
        LongVector sums = LongVector.zero(LONGS);
        for (int position = 0; position < count; position += LANE_COUNT) {
            LongVector offsets = load(indexes, position).lanewise(LSHL, sizeShift);
            sums = sums.add(load(newValues, position)
                    .sub(load(oldValues, position))
                    .lanewise(LSHL, offsets.and(Integer.BYTES - 1).lanewise(LSHL, 3))
                    .mul(offsets.lanewise(LSHR, 1).or(1)));
        }
        return sums.reduceLanes(ADD);
    }

    /** Sets {@code count} of {@code bits} from {@code start} in {@code words} from {@code first}, and returns a bit for each that is not 0. */
    static long setBits(long[] words, int first, long[] bits, int start, int count) {
        long summary = 0;
        for (int offset = 0; offset < count; offset += LANE_COUNT) {
            LongVector values = load(bits, start + offset);
            load(words, first + offset).or(values).intoArray(words, first + offset);
            summary |= values.compare(NE, 0).toLong() << offset;
        }
        return summary;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        long[] words = random.longs(SimdLoops.MAX_COUNT).toArray();
        int[] indexes = random.ints(SimdLoops.MAX_COUNT).toArray();
        long address = Arena.global()
                .allocate((long) SimdLoops.MAX_COUNT * Long.BYTES, Long.BYTES)
                .address();
        return count -> words[0] = weighWords(count, words, 0, count)
                + weighMemory(count, address, count)
                + weighInts(count, indexes, 0, count & -(2 * VectorApi.STEP))
                + weighChanges(count % 3, indexes, words, words, count)
                + setBits(words, 0, words, 0, Math.min(Long.SIZE, count));
    }
}
