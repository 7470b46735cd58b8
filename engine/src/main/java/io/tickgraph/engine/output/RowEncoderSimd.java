package io.tickgraph.engine.output;

import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.LEADING_ZEROS_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.tickgraph.api.Column;
import io.tickgraph.engine.jit.SimdLoops;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;

/**
 * Concatenates the signed varints of each row in one word, for a multiple of {@code VectorApi.STEP} rows.
 */
public final class RowEncoderSimd {
    private static final long CONTINUATION_BITS = 0x80808080_80808080L;

    private RowEncoderSimd() {}

    /** Replaces {@code differences} with those of consecutive {@code ids}. */
    static void subtractIds(long[] ids, int count, long[] differences) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            load(ids, row + 1).sub(load(ids, row)).intoArray(differences, row);
        }
    }

    /** Exchanges {@link Column#NULL} and {@code nullCode}, like {@link RowFormat#encodeValue}. Returns false if a word overflows. */
    static boolean appendValues(long[] values, int start, int count, long nullCode, long[] words, long[] bitCounts) {
        LongVector overflows = LongVector.zero(LONGS);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector value = load(values, start + row);
            value = value.blend(nullCode, value.compare(EQ, Column.NULL))
                    .blend(Column.NULL, value.compare(EQ, nullCode));
            LongVector zigzag = value.add(value).lanewise(XOR, value.lanewise(ASHR, Long.SIZE - 1));
            // Each step halves the fields, until every byte has 7 bits.
            LongVector groups =
                    zigzag.and(0x0FFFFFFFL).or(zigzag.lanewise(LSHR, 28).lanewise(LSHL, 32));
            groups = groups.and(0x00003FFF_00003FFFL)
                    .or(groups.and(0x0FFFC000_0FFFC000L).lanewise(LSHL, 2));
            groups = groups.add(groups.and(0x3F803F80_3F803F80L));
            LongVector unusedBits = groups.or(1).lanewise(LEADING_ZEROS_COUNT);
            LongVector varint = groups.or(
                    LongVector.broadcast(LONGS, -1).lanewise(LSHR, unusedBits).and(CONTINUATION_BITS));
            LongVector usedBits = load(bitCounts, row);
            load(words, row).or(varint.lanewise(LSHL, usedBits)).intoArray(words, row);
            LongVector spareBits = unusedBits.and(-Byte.SIZE).sub(usedBits);
            LongVector.broadcast(LONGS, Long.SIZE).sub(spareBits).intoArray(bitCounts, row);
            overflows = overflows.or(zigzag).or(spareBits);
        }
        return overflows.reduceLanes(OR) >>> (7 * Long.BYTES) == 0;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        long[] values = random.longs(SimdLoops.MAX_COUNT + 1, 0, 1 << 16).toArray();
        long[] words = new long[SimdLoops.MAX_COUNT];
        long[] bitCounts = new long[SimdLoops.MAX_COUNT];
        return count -> {
            subtractIds(values, count, words);
            // The second call overflows.
            Arrays.fill(bitCounts, 0);
            appendValues(values, 0, count, -2, words, bitCounts);
            Arrays.fill(bitCounts, Long.SIZE);
            appendValues(values, 1, count, -2, words, bitCounts);
        };
    }
}
