package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.EdgeProcess.EDGES_PER_WORD;
import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

import io.tickgraph.api.RandomStream;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.LaneBits;
import io.tickgraph.graph.RankedRows;
import org.jspecify.annotations.Nullable;

/**
 * Finds the successful attempts of a block of senders with uniform hazards. An edge whose leading byte does not rule out an
 * attempt is a <b>candidate</b>, and its points are enumerated. One instance serves a thread.
 */
final class UniformSampler {
    static final int MAX_ATTEMPT_COUNT = 1024;

    private static final long LOW_BITS = LaneBits.getLowestBits(0);
    private static final long HIGH_BITS = LOW_BITS << (Byte.SIZE - 1);

    /** Receives at most {@link #MAX_ATTEMPT_COUNT} attempts at a time, and may overwrite them and one further vector. */
    interface Sink {
        /** Each attempt is the sum of {@link RankedRows#encodeLocation} and {@link RecordCalendar#encodeTick}. */
        void acceptAttempts(long[] attempts, int count);
    }

    // By row. A row without a hazard has the degree 0.
    final int[] degrees = new int[MAX_ROW_COUNT];
    final int[] segmentMasks = new int[MAX_ROW_COUNT];
    final double[] maxFailingSurvivals = new double[MAX_ROW_COUNT];
    private final double[] maxFailingHighSurvivals = new double[MAX_ROW_COUNT];

    private final long[] attempts = new long[MAX_ATTEMPT_COUNT + VectorApi.STEP];
    private @Nullable UniformSamplerSimd simd;

    /** Returns the highest leading byte with which a first point can succeed. */
    static int computeMaxByte(double maxFailingSurvival) {
        return 0xFF - (int) Math.min(0xFF, maxFailingSurvival * 0x100);
    }

    /** Passes the attempts of the segments that contain {@code tick}, from that tick, to {@code sink}. */
    void sampleAttempts(
            Windows windows, RankedRows rows, @Nullable UniformHazard[] hazards, int rowCount, int tick, Sink sink) {
        boolean hasHighHazard = prepareRows(windows, rows, hazards, rowCount, tick);
        if (VectorApi.isEnabled() && !hasHighHazard) {
            simd = simd == null ? new UniformSamplerSimd() : simd;
            simd.sampleRows(this, windows, rowCount, sink);
            return;
        }
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            count = sampleRow(windows, row, count, sink);
        }
        sink.acceptAttempts(attempts, count);
    }

    /** Returns whether a tick without a point can succeed in any row. */
    private boolean prepareRows(
            Windows windows, RankedRows rows, @Nullable UniformHazard[] hazards, int count, int tick) {
        boolean hasHighHazard = false;
        for (int row = 0; row < count; row++) {
            UniformHazard hazard = hazards[(int) windows.states[row]];
            int degree = rows.getDegree(row);
            if (hazard == null || degree == 0) {
                degrees[row] = 0;
                continue;
            }
            degrees[row] = degree;
            segmentMasks[row] = windows.selectSegment(row, tick, hazard.attemptRate() * degree, hazard.segmentTicks());
            maxFailingSurvivals[row] = hazard.maxFailingSurvivals()[windows.tickCounts[row]];
            maxFailingHighSurvivals[row] = hazard.maxFailingHighSurvival();
            hasHighHazard |= hazard.maxFailingHighSurvival() < 1;
        }
        return hasHighHazard;
    }

    /** Appends the attempts of {@code row} to the first {@code firstCount}, and returns the new number. */
    private int sampleRow(Windows windows, int row, int firstCount, Sink sink) {
        int maxByte = computeMaxByte(maxFailingSurvivals[row]);
        long maxBytes = maxByte > Byte.MAX_VALUE || maxFailingHighSurvivals[row] < 1 ? -1 : maxByte * LOW_BITS;
        int count = firstCount;
        for (int firstRank = 0; firstRank < degrees[row]; firstRank += EDGES_PER_WORD) {
            long leadingBytes = RandomStream.drawWithKey(windows.keys[row], EdgeProcess.getLeadingPosition(firstRank));
            // The high bit of each byte that is at most its maximum, which is 255 or below 128.
            long candidates = ((maxBytes | HIGH_BITS) - (leadingBytes & ~HIGH_BITS))
                    & (maxBytes | ~leadingBytes)
                    & (HIGH_BITS >>> (Byte.SIZE * Math.max(0, firstRank + EDGES_PER_WORD - degrees[row])));
            for (; candidates != 0; candidates &= candidates - 1) {
                if (count > MAX_ATTEMPT_COUNT - Integer.SIZE) {
                    sink.acceptAttempts(attempts, count);
                    count = 0;
                }
                int rank = firstRank + Long.numberOfTrailingZeros(candidates) / Byte.SIZE;
                count = enumeratePoints(windows, row, rank, leadingBytes, count);
            }
        }
        return count;
    }

    /** Like {@link #sampleRow} for one edge. */
    private int enumeratePoints(Windows windows, int row, int rank, long leadingBytes, int firstCount) {
        long edgeKey = RandomStream.drawWithKey(windows.keys[row], rank);
        int tickMask = 0;
        double survival = EdgeProcess.computeFirstSurvival(leadingBytes, rank, edgeKey);
        for (int index = 1; survival > maxFailingSurvivals[row]; index++) {
            long bits = RandomStream.drawWithKey(edgeKey, index);
            tickMask |= 1 << EdgeProcess.selectOffset(bits, windows.tickCounts[row]);
            survival = EdgeProcess.computeNextSurvival(survival, bits);
        }
        if (maxFailingHighSurvivals[row] < 1) {
            for (int mask = segmentMasks[row] & ~tickMask; mask != 0; mask &= mask - 1) {
                int offset = Integer.numberOfTrailingZeros(mask);
                tickMask |=
                        EdgeProcess.drawHighSurvival(edgeKey, offset) > maxFailingHighSurvivals[row] ? 1 << offset : 0;
            }
        }
        int count = firstCount;
        for (int mask = tickMask & segmentMasks[row]; mask != 0; mask &= mask - 1) {
            attempts[count++] = RankedRows.encodeLocation(row, rank)
                    + RecordCalendar.encodeTick((long) windows.firstTicks[row] + Integer.numberOfTrailingZeros(mask));
        }
        return count;
    }
}
