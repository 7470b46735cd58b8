package io.tickgraph.engine.kernel;

import static io.tickgraph.api.Hashing.GAMMA;
import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static io.tickgraph.engine.jit.SimdLanes.mix64;
import static io.tickgraph.engine.kernel.PointRounds.BOUNDS;
import static io.tickgraph.engine.kernel.PointRounds.HEADERS;
import static io.tickgraph.engine.kernel.PointRounds.KEYS;
import static io.tickgraph.engine.kernel.PointRounds.LEADING_BYTE_SHIFT;
import static io.tickgraph.engine.kernel.PointRounds.LENGTH_MASK;
import static io.tickgraph.engine.kernel.PointRounds.LENGTH_SHIFT;
import static io.tickgraph.engine.kernel.PointRounds.SEGMENTS;
import static io.tickgraph.engine.kernel.PointRounds.SURVIVALS;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import io.tickgraph.api.event.AttemptThresholds;
import io.tickgraph.engine.jit.SimdLoops;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;

/** The vector forms of the loops of {@link PointRounds}. Positive doubles are compared by their bits. */
public final class PointRoundsSimd {
    /** An integer in the low bits of this double is added to it. */
    private static final double INTEGER_BASE = 0x1p52;

    // They repeat each lane of one half of a vector.
    private static final VectorShuffle<Long> LOW_PAIRS = VectorShuffle.fromOp(LONGS, lane -> lane / 2);
    private static final VectorShuffle<Long> HIGH_PAIRS = VectorShuffle.fromOp(LONGS, lane -> (LANE_COUNT + lane) / 2);

    private static final VectorMask<Long> ODD_LANES = VectorMask.fromLong(LONGS, 0xAA);

    private PointRoundsSimd() {}

    static void drawFirstSurvivals(long[] columns, int count) {
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector segments = load(columns, SEGMENTS + index);
            LongVector edgeKeys = mix64(load(columns, KEYS + index));
            edgeKeys.intoArray(columns, KEYS + index);
            EdgeProcessLanes.computeFirstSurvivals(segments.and(-1L << LEADING_BYTE_SHIFT), edgeKeys)
                    .intoArray(columns, SURVIVALS + index);
            // See AttemptThresholds.boundExponential.
            DoubleVector powers = segments.lanewise(LSHR, LENGTH_SHIFT)
                    .and(LENGTH_MASK)
                    .or(Double.doubleToRawLongBits(INTEGER_BASE))
                    .reinterpretAsDoubles()
                    .sub(INTEGER_BASE)
                    .mul(load(columns, BOUNDS + index).reinterpretAsDoubles())
                    .mul(-1.0 / AttemptThresholds.EXPONENT)
                    .add(1);
            powers = powers.mul(powers);
            powers = powers.mul(powers);
            powers = powers.mul(powers);
            powers.mul(powers)
                    .sub(AttemptThresholds.ABSOLUTE_MARGIN)
                    .reinterpretAsLongs()
                    .intoArray(columns, BOUNDS + index);
        }
    }

    static int drawRound(PointRounds rounds, int pointIndex, int count) {
        long[] columns = rounds.columns;
        long[] words = rounds.words;
        // No survival exceeds the limit of the surplus lanes.
        LongVector.broadcast(LONGS, Long.MAX_VALUE).intoArray(columns, BOUNDS + count);
        int wordCount = rounds.wordCount;
        int retainedCount = 0;
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector edgeKeys = load(columns, KEYS + index);
            LongVector segments = load(columns, SEGMENTS + index);
            LongVector headers = load(columns, HEADERS + index);
            LongVector limits = load(columns, BOUNDS + index);
            LongVector survivals = load(columns, SURVIVALS + index);
            LongVector tickCounts = segments.lanewise(LSHR, LENGTH_SHIFT).and(LENGTH_MASK);
            LongVector bits = mix64(edgeKeys.add(pointIndex * GAMMA));
            LongVector offsets = EdgeProcessLanes.selectOffsets(bits, tickCounts);
            LongVector tickBits = LongVector.broadcast(LONGS, 1).lanewise(LSHL, offsets);
            VectorMask<Long> isNew =
                    survivals.compare(GT, limits).and(segments.and(tickBits).compare(NE, 0));
            LongVector firstWords = headers.add(offsets.lanewise(LSHL, RecordCalendar.BUCKET_SHIFT))
                    .compress(isNew);
            // See AttemptThresholds.encodePoint.
            LongVector thresholds = LongVector.broadcast(LONGS, EdgeProcessLanes.ONE_BITS)
                    .sub(survivals)
                    .lanewise(LSHL, AttemptThresholds.LENGTH_BITS)
                    .or(tickCounts)
                    .compress(isNew);
            firstWords
                    .rearrange(LOW_PAIRS)
                    .blend(thresholds.rearrange(LOW_PAIRS), ODD_LANES)
                    .intoArray(words, wordCount);
            firstWords
                    .rearrange(HIGH_PAIRS)
                    .blend(thresholds.rearrange(HIGH_PAIRS), ODD_LANES)
                    .intoArray(words, wordCount + LANE_COUNT);
            wordCount += 2 * isNew.trueCount();
            LongVector nextSurvivals = EdgeProcessLanes.computeNextSurvivals(survivals, bits);
            VectorMask<Long> isRetained = nextSurvivals.compare(GT, limits);
            edgeKeys.compress(isRetained).intoArray(columns, KEYS + retainedCount);
            segments.lanewise(AND_NOT, tickBits).compress(isRetained).intoArray(columns, SEGMENTS + retainedCount);
            headers.compress(isRetained).intoArray(columns, HEADERS + retainedCount);
            limits.compress(isRetained).intoArray(columns, BOUNDS + retainedCount);
            nextSurvivals.compress(isRetained).intoArray(columns, SURVIVALS + retainedCount);
            retainedCount += isRetained.trueCount();
        }
        rounds.wordCount = wordCount;
        return retainedCount;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        var rounds = new PointRounds();
        return count -> {
            for (int index = 0; index < count; index++) {
                rounds.columns[SEGMENTS + index] = random.nextLong();
                rounds.columns[BOUNDS + index] = Double.doubleToRawLongBits(random.nextDouble(0.02));
            }
            drawFirstSurvivals(rounds.columns, count);
            for (int pointIndex = 1, remainingCount = count; remainingCount > 0; pointIndex++) {
                rounds.wordCount = 0;
                remainingCount = drawRound(rounds, pointIndex, remainingCount);
            }
        };
    }
}
