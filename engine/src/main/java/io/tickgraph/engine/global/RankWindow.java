package io.tickgraph.engine.global;

import io.tickgraph.api.Selection;
import java.util.Arrays;

/**
 * The words of one class of a selection, from {@code offset} of the globals. The sizes of its cohorts determine the cohort
 * of the smallest rejected rank, and a <b>window</b> in it that almost surely has that rank and its predecessor. The next
 * round lists the window. The words then become those of a complete {@link SampleSelection}, which log records hash.
 *
 * <p>All ranks here are offset to unsigned numbers.
 */
public record RankWindow(int offset) {
    static final int WORD_COUNT = SampleSelection.WORD_COUNT + 1;

    private static final int COHORT_SHIFT = Long.SIZE - Selection.COHORT_BITS;
    private static final long COHORT_LENGTH = 1L << COHORT_SHIFT;

    // A window extends by this many standard deviations and ranks to each side, and fails about once in 100,000 times.
    private static final double MARGIN_DEVIATIONS = 4.5;
    private static final double MARGIN_RANKS = 12;

    // The words of an incomplete class. A negative length cannot be mistaken for the word of a complete sample.
    private static final int FIRST_RANK = 0;
    private static final int EARLIER_COHORTS_SIZE = 1;
    private static final int NEGATIVE_LENGTH = 2;

    private static final int REQUESTED_COUNT = SampleSelection.WORD_COUNT;

    public boolean isComplete(long[] globals) {
        return SampleSelection.isComplete(globals, offset);
    }

    public boolean selectsAny(long[] globals) {
        return SampleSelection.getSelectedCount(globals, offset) > 0;
    }

    /** {@code signedRank} is a result of {@link Selection#computeRank}. */
    public boolean isSelected(long[] globals, long signedRank) {
        return SampleSelection.isSelected(globals, offset, signedRank);
    }

    /** Returns the cohort rank of the window or, in a complete class, of the bound of the selected ranks. */
    public int getCohortRank(long[] globals) {
        return (int) (globals[offset + FIRST_RANK] >>> COHORT_SHIFT);
    }

    /** Returns the position in the window of a rank of its cohort: negative before it, and from {@link #getLength} after it. */
    public long locateRank(long[] globals, long signedRank) {
        return (signedRank ^ Long.MIN_VALUE) - globals[offset + FIRST_RANK];
    }

    public long getLength(long[] globals) {
        return -globals[offset + NEGATIVE_LENGTH];
    }

    /** Applies the first round. {@code sizes} has the number of members by cohort rank. */
    void applySizes(long[] globals, long requestedCount, long[] sizes) {
        globals[offset + REQUESTED_COUNT] = requestedCount;
        long earlierCount = 0;
        long lastSelectedRank = 0;
        int cohortRank = 0;
        for (; cohortRank < sizes.length && earlierCount + sizes[cohortRank] <= requestedCount; cohortRank++) {
            earlierCount += sizes[cohortRank];
            lastSelectedRank = sizes[cohortRank] > 0 ? (long) cohortRank << COHORT_SHIFT : lastSelectedRank;
        }
        long cohortStart = (long) cohortRank << COHORT_SHIFT;
        if (cohortRank == sizes.length
                || requestedCount == 0
                || (earlierCount == requestedCount
                        && SampleSelection.differInFirstDigit(lastSelectedRank, cohortStart))) {
            SampleSelection.completeAtFirstDigit(globals, offset, earlierCount, cohortStart);
            return;
        }
        double size = (double) sizes[cohortRank];
        double share = (double) (requestedCount - earlierCount) / size;
        double margin = (MARGIN_DEVIATIONS * Math.sqrt(size * share * (1 - share)) + MARGIN_RANKS) / size;
        long start = (long) (Math.max(0, share - margin) * COHORT_LENGTH);
        globals[offset + FIRST_RANK] = cohortStart + start;
        globals[offset + EARLIER_COHORTS_SIZE] = earlierCount;
        globals[offset + NEGATIVE_LENGTH] = start - (long) (Math.min(1, share + margin) * COHORT_LENGTH);
    }

    /**
     * Applies a later round. If the window lacks one of the two ranks, the next round lists its whole cohort.
     *
     * @param precedingCount the members of the cohort before the window
     * @param positions {@link #locateRank} of the members in the window, in any order
     */
    void applyPositions(long[] globals, long precedingCount, long[] positions) {
        Arrays.sort(positions);
        long firstRank = globals[offset + FIRST_RANK];
        long cohortStart = firstRank & -COHORT_LENGTH;
        long requestedCount = globals[offset + REQUESTED_COUNT];
        long index = requestedCount - globals[offset + EARLIER_COHORTS_SIZE] - precedingCount;
        if (index >= (precedingCount == 0 ? 0 : 1) && index < positions.length) {
            // A selected rank in an earlier cohort first differs from this cohort's ranks in the same digit as its end.
            long lastSelectedRank = index == 0 ? cohortStart - 1 : firstRank + positions[(int) index - 1];
            SampleSelection.completeBetween(
                    globals, offset, requestedCount, lastSelectedRank, firstRank + positions[(int) index]);
        } else if (getLength(globals) < COHORT_LENGTH) {
            globals[offset + FIRST_RANK] = cohortStart;
            globals[offset + NEGATIVE_LENGTH] = -COHORT_LENGTH;
        } else {
            // An impure classifier has made two rounds disagree. The rounds must end nevertheless.
            long selectedCount = globals[offset + EARLIER_COHORTS_SIZE] + positions.length;
            SampleSelection.completeBefore(globals, offset, selectedCount, cohortStart + COHORT_LENGTH);
        }
    }
}
