package io.tickgraph.engine.kernel;

import static io.tickgraph.api.Hashing.GAMMA;
import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LANE_INDEXES;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.LOW_HALF;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static io.tickgraph.engine.jit.SimdLanes.mix64;
import static io.tickgraph.engine.kernel.EdgeProcess.EDGES_PER_WORD;
import static io.tickgraph.engine.kernel.UniformSampler.MAX_ATTEMPT_COUNT;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.TRAILING_ZEROS_COUNT;
import static jdk.incubator.vector.VectorOperators.ULE;

import io.tickgraph.engine.jit.SimdLoops;
import io.tickgraph.graph.RankedRows;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/**
 * The vector form of {@link UniformSampler}, for hazards up to the limit of the Poisson process. It keeps a list of
 * <b>entries</b> by column. An entry is first up to 64 edges with a mask of their candidates, and then one candidate. Doubles are
 * stored as their bits, which have the same order.
 */
public final class UniformSamplerSimd {
    private static final int CAPACITY = MAX_ATTEMPT_COUNT + 2 * Long.BYTES;
    private static final LongVector WORD_OFFSETS = LANE_INDEXES.mul(-GAMMA);

    /** The key of the window, and later that of the edge. */
    private final long[] keys = new long[CAPACITY];

    /** An attempt in the window's first tick, on the entry's first edge. */
    private final long[] locations = new long[CAPACITY];

    /** A bit for each tick that can still get an attempt, above the length of the window. */
    private final long[] ticks = new long[CAPACITY];

    private final long[] maxFailingSurvivals = new long[CAPACITY];

    /** The mask of candidates, and later the survival. 0 ends the list. */
    private final long[] values = new long[CAPACITY];

    private final long[] attempts = new long[CAPACITY];

    // The progress of markCandidates.
    private int nextRow;
    private int nextRank;

    UniformSamplerSimd() {}

    void sampleRows(UniformSampler rows, Windows windows, int rowCount, UniformSampler.Sink sink) {
        nextRow = 0;
        nextRank = 0;
        while (nextRow < rowCount) {
            int count = markCandidates(rows, windows, rowCount);
            for (int first = 0, end = count; first < end; first = end, end = count) {
                count = splitEntries(first, end);
            }
            drawFirstSurvivals(count);
            int attemptCount = 0;
            for (int pointIndex = 1; count > 0; pointIndex++) {
                if (attemptCount + count > MAX_ATTEMPT_COUNT) {
                    sink.acceptAttempts(attempts, attemptCount);
                    attemptCount = 0;
                }
                long counts = drawPoints(pointIndex, count, attemptCount);
                count = (int) counts;
                attemptCount = (int) (counts >>> Integer.SIZE);
            }
            sink.acceptAttempts(attempts, attemptCount);
        }
    }

    /** Lists the next entries while their candidates leave room for second points, and returns their number. */
    private int markCandidates(UniformSampler rows, Windows windows, int rowCount) {
        int count = 0;
        int row = nextRow;
        int rank = nextRank;
        for (int candidateCount = 0; row < rowCount && candidateCount < MAX_ATTEMPT_COUNT * 3 / 4; ) {
            int edgeCount = Math.min(Long.SIZE, rows.degrees[row] - rank);
            long key = windows.keys[row];
            double maxFailingSurvival = rows.maxFailingSurvivals[row];
            byte maxByte = (byte) UniformSampler.computeMaxByte(maxFailingSurvival);
            long seed = key + EdgeProcess.getLeadingPosition(rank) * GAMMA;
            long mask = 0;
            for (int word = 0; word < Long.SIZE / EDGES_PER_WORD; word += LANE_COUNT) {
                mask |= mix64(WORD_OFFSETS.add(seed - word * GAMMA))
                                .reinterpretAsBytes()
                                .compare(ULE, maxByte)
                                .toLong()
                        << (word * EDGES_PER_WORD);
            }
            mask &= (-1L >>> -edgeCount) & ((long) -edgeCount >> (Long.SIZE - 1));
            keys[count] = key;
            locations[count] =
                    RankedRows.encodeLocation(row, rank) + RecordCalendar.encodeTick(windows.firstTicks[row]);
            ticks[count] = ((long) rows.segmentMasks[row] << Integer.SIZE) | windows.tickCounts[row];
            maxFailingSurvivals[count] = Double.doubleToRawLongBits(maxFailingSurvival);
            values[count] = mask;
            count += (int) ((mask | -mask) >>> (Long.SIZE - 1));
            candidateCount += Long.bitCount(mask);
            rank += Long.SIZE;
            if (rank >= rows.degrees[row]) {
                rank = 0;
                row++;
            }
        }
        nextRow = row;
        nextRank = rank;
        return count;
    }

    /** Appends a copy without its first candidate of each entry in {@code first..end-1} that has several, and returns the new end. */
    private int splitEntries(int first, int end) {
        int count = end;
        for (int index = first; index < end; index += LANE_COUNT) {
            LongVector masks = load(values, index);
            LongVector rest = masks.and(masks.sub(1));
            VectorMask<Long> isCopied = rest.compare(NE, 0).and(LANE_INDEXES.lt(end - index));
            load(keys, index).compress(isCopied).intoArray(keys, count);
            load(locations, index).compress(isCopied).intoArray(locations, count);
            load(ticks, index).compress(isCopied).intoArray(ticks, count);
            load(maxFailingSurvivals, index).compress(isCopied).intoArray(maxFailingSurvivals, count);
            rest.compress(isCopied).intoArray(values, count);
            count += isCopied.trueCount();
        }
        return count;
    }

    /** Reduces each entry to its first candidate; see {@link EdgeProcess#computeFirstSurvival}. */
    private void drawFirstSurvivals(int count) {
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector edges = load(locations, index).add(load(values, index).lanewise(TRAILING_ZEROS_COUNT));
            edges.intoArray(locations, index);
            LongVector ranks = edges.and(LOW_HALF);
            LongVector windowKeys = load(keys, index);
            LongVector edgeKeys = mix64(ranks.mul(GAMMA).add(windowKeys));
            edgeKeys.intoArray(keys, index);
            LongVector leadingBytes = mix64(
                            ranks.lanewise(LSHR, 3).not().mul(GAMMA).add(windowKeys))
                    .lanewise(LSHR, ranks.lanewise(LSHL, 3))
                    .lanewise(LSHL, Long.SIZE - Byte.SIZE);
            EdgeProcessLanes.computeFirstSurvivals(leadingBytes, edgeKeys).intoArray(values, index);
        }
    }

    /** Appends an attempt for each entry whose point succeeds, and retains those whose next one does. Returns both new counts. */
    private long drawPoints(int pointIndex, int count, int firstAttemptCount) {
        LongVector.zero(LONGS).intoArray(values, count);
        int attemptCount = firstAttemptCount;
        int retainedCount = 0;
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector edgeKeys = load(keys, index);
            LongVector edges = load(locations, index);
            LongVector tickMasks = load(ticks, index);
            LongVector limits = load(maxFailingSurvivals, index);
            LongVector survivals = load(values, index);
            LongVector bits = mix64(edgeKeys.add(pointIndex * GAMMA));
            LongVector offsets = EdgeProcessLanes.selectOffsets(bits, tickMasks);
            LongVector tickBits =
                    LongVector.broadcast(LONGS, 1L << Integer.SIZE).lanewise(LSHL, offsets);
            VectorMask<Long> isNew =
                    survivals.compare(GT, limits).and(tickMasks.and(tickBits).compare(NE, 0));
            edges.add(offsets.lanewise(LSHL, RecordCalendar.BUCKET_SHIFT))
                    .compress(isNew)
                    .intoArray(attempts, attemptCount);
            attemptCount += isNew.trueCount();
            LongVector nextSurvivals = EdgeProcessLanes.computeNextSurvivals(survivals, bits);
            VectorMask<Long> isRetained = nextSurvivals.compare(GT, limits);
            edgeKeys.compress(isRetained).intoArray(keys, retainedCount);
            edges.compress(isRetained).intoArray(locations, retainedCount);
            tickMasks.lanewise(AND_NOT, tickBits).compress(isRetained).intoArray(ticks, retainedCount);
            limits.compress(isRetained).intoArray(maxFailingSurvivals, retainedCount);
            nextSurvivals.compress(isRetained).intoArray(values, retainedCount);
            retainedCount += isRetained.trueCount();
        }
        return ((long) attemptCount << Integer.SIZE) | retainedCount;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        var simd = new UniformSamplerSimd();
        var rows = new UniformSampler();
        var windows = new Windows();
        for (int row = 0; row < SimdLoops.MAX_COUNT; row++) {
            rows.degrees[row] = random.nextInt(random.nextInt(8) == 0 ? 200 : 40);
            rows.segmentMasks[row] = -1;
            rows.maxFailingSurvivals[row] = 1 - random.nextDouble() * random.nextDouble();
            windows.keys[row] = random.nextLong();
            windows.tickCounts[row] = random.nextInt(1, Integer.SIZE);
        }
        UniformSampler.Sink sink = (_, _) -> {};
        return count -> simd.sampleRows(rows, windows, count / 2, sink);
    }
}
