package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.event.AttemptThresholds;
import io.tickgraph.engine.jit.VectorApi;

/**
 * Turns candidates into calendar records. Round {@code i} draws point {@code i} of all edges that have one, without a branch,
 * and keeps those with a further point. One instance serves a thread.
 */
final class PointRounds {
    static final int MAX_CANDIDATE_COUNT = 512;

    /** The padding takes a whole vector, and keeps the columns in different cache sets. */
    private static final int COLUMN_LENGTH = MAX_CANDIDATE_COUNT + 3 * VectorApi.STEP;

    // The starts of the columns, which share an array so that a loop needs one register for them. Doubles are stored as
    // bits.
    /** The seed of the edge's key, and in the rounds that key. */
    static final int KEYS = 0;

    /** A bit for each tick that may still get an attempt, the window's length, and the leading byte. */
    static final int SEGMENTS = COLUMN_LENGTH;

    /** The first word of a record in the window's first tick. */
    static final int HEADERS = 2 * COLUMN_LENGTH;

    /** The bound, and in the rounds the survival that a point must exceed. */
    static final int BOUNDS = 3 * COLUMN_LENGTH;

    static final int SURVIVALS = 4 * COLUMN_LENGTH;

    static final int LENGTH_SHIFT = Integer.SIZE;
    static final int LENGTH_MASK = 2 * WINDOW_TICKS - 1;
    static final int LEADING_BYTE_SHIFT = Long.SIZE - Byte.SIZE;

    private static final int MAX_WORD_COUNT = 4 * MAX_CANDIDATE_COUNT;

    final long[] columns = new long[5 * COLUMN_LENGTH];
    final long[] words = new long[MAX_WORD_COUNT + 2 * VectorApi.STEP];
    int wordCount;

    /** Draws all attempts of a candidate whose bound exceeds the limit of the process, and excludes it from the rounds. */
    void drawHighAttempts(int candidate, RecordCalendar calendar) {
        reserveRecords(WINDOW_TICKS + 1, calendar);
        long segment = columns[SEGMENTS + candidate];
        int tickCount = decodeLength(segment);
        int remainingMask = (int) segment;
        long edgeKey = Hashing.mix64(columns[KEYS + candidate]);
        long header = columns[HEADERS + candidate];
        double bound = getDouble(BOUNDS + candidate);
        double minSurvival = AttemptThresholds.computeMinSurvival(bound, tickCount);
        double survival = EdgeProcess.computeFirstSurvival(segment >>> LEADING_BYTE_SHIFT, 0, edgeKey);
        for (int index = 1; survival > minSurvival; index++) {
            long bits = RandomStream.drawWithKey(edgeKey, index);
            int offset = (int) EdgeProcess.selectOffset(bits, tickCount);
            appendRecord(
                    header, offset, AttemptThresholds.encodePoint(survival, tickCount), (remainingMask >>> offset) & 1);
            remainingMask &= ~(1 << offset);
            survival = EdgeProcess.computeNextSurvival(survival, bits);
        }
        double minHighSurvival = AttemptThresholds.computeMinHighSurvival(bound);
        for (; remainingMask != 0; remainingMask &= remainingMask - 1) {
            int offset = Integer.numberOfTrailingZeros(remainingMask);
            double highSurvival = EdgeProcess.drawHighSurvival(edgeKey, offset);
            appendRecord(
                    header,
                    offset,
                    AttemptThresholds.encodeHigh(highSurvival),
                    testAbove(highSurvival, minHighSurvival));
        }
        columns[SEGMENTS + candidate] = 0;
        columns[BOUNDS + candidate] = 0;
    }

    /** Adds the records of {@code count} candidates, whose bounds do not exceed the limit of the process. */
    void drawAttempts(int count, RecordCalendar calendar) {
        boolean usesVectors = VectorApi.isEnabled();
        if (usesVectors) {
            PointRoundsSimd.drawFirstSurvivals(columns, count);
        } else {
            drawFirstSurvivals(count);
        }
        for (int index = 1, remainingCount = count; remainingCount > 0; index++) {
            reserveRecords(remainingCount, calendar);
            remainingCount = usesVectors
                    ? PointRoundsSimd.drawRound(this, index, remainingCount)
                    : drawRound(index, remainingCount);
        }
        flushRecords(calendar);
    }

    private void drawFirstSurvivals(int count) {
        for (int candidate = 0; candidate < count; candidate++) {
            long segment = columns[SEGMENTS + candidate];
            long edgeKey = Hashing.mix64(columns[KEYS + candidate]);
            columns[KEYS + candidate] = edgeKey;
            setDouble(
                    BOUNDS + candidate,
                    AttemptThresholds.boundExponential(getDouble(BOUNDS + candidate) * decodeLength(segment)));
            setDouble(
                    SURVIVALS + candidate,
                    EdgeProcess.computeFirstSurvival(segment >>> LEADING_BYTE_SHIFT, 0, edgeKey));
        }
    }

    /** Returns the number of candidates that remain. */
    private int drawRound(int index, int count) {
        int retainedCount = 0;
        for (int candidate = 0; candidate < count; candidate++) {
            long segment = columns[SEGMENTS + candidate];
            double survival = getDouble(SURVIVALS + candidate);
            double minSurvival = getDouble(BOUNDS + candidate);
            long bits = RandomStream.drawWithKey(columns[KEYS + candidate], index);
            long offset = EdgeProcess.selectOffset(bits, decodeLength(segment));
            appendRecord(
                    columns[HEADERS + candidate],
                    offset,
                    AttemptThresholds.encodePoint(survival, decodeLength(segment)),
                    testAbove(survival, minSurvival) & (int) (segment >>> offset));
            double nextSurvival = EdgeProcess.computeNextSurvival(survival, bits);
            columns[KEYS + retainedCount] = columns[KEYS + candidate];
            columns[HEADERS + retainedCount] = columns[HEADERS + candidate];
            columns[SEGMENTS + retainedCount] = segment & ~(1L << offset);
            setDouble(BOUNDS + retainedCount, minSurvival);
            setDouble(SURVIVALS + retainedCount, nextSurvival);
            retainedCount += testAbove(nextSurvival, minSurvival);
        }
        return retainedCount;
    }

    private void reserveRecords(int count, RecordCalendar calendar) {
        if (wordCount + 2 * count > MAX_WORD_COUNT) {
            flushRecords(calendar);
        }
    }

    private void flushRecords(RecordCalendar calendar) {
        int count = wordCount;
        wordCount = 0;
        calendar.addWords(words, count);
    }

    /** {@code count} is 1, or 0 to discard the record without a branch. */
    private void appendRecord(long header, long offset, long threshold, int count) {
        words[wordCount] = header + RecordCalendar.encodeTick(offset);
        words[wordCount + 1] = threshold;
        wordCount += 2 * count;
    }

    private double getDouble(int index) {
        return Double.longBitsToDouble(columns[index]);
    }

    private void setDouble(int index, double value) {
        columns[index] = Double.doubleToRawLongBits(value);
    }

    private static int decodeLength(long segment) {
        return (int) (segment >>> LENGTH_SHIFT) & LENGTH_MASK;
    }

    /** Returns 1 if {@code value > limit}, and otherwise 0. */
    private static int testAbove(double value, double limit) {
        return (int) (Double.doubleToRawLongBits(limit - value) >>> (Long.SIZE - 1));
    }
}
