package io.tickgraph.engine.global;

/**
 * The words of one exact sample in the globals: a radix select of the largest selected rank. Each setup round resolves
 * one digit from a histogram, so N candidates take about log256(N) + 1 rounds. All zero is the initial state.
 */
final class SampleSelection {
    static final int WORD_COUNT = 3;
    static final int BIN_COUNT = 1 << Byte.SIZE;

    /** The resolved high bits of the largest selected rank, offset to an unsigned number. */
    private static final int BOUND = 0;

    /** The number of vertices that are known to be selected. */
    private static final int SELECTED_COUNT = 1;

    private static final int RESOLVED_BITS = 2;

    private SampleSelection() {}

    static boolean isComplete(long[] globals, int offset) {
        return globals[offset + RESOLVED_BITS] == Long.SIZE;
    }

    static long getSelectedCount(long[] globals, int offset) {
        return globals[offset + SELECTED_COUNT];
    }

    static boolean isSelected(long[] globals, int offset, long rank) {
        return rank <= getMaxRank(globals, offset) && getSelectedCount(globals, offset) > 0;
    }

    static long getMaxRank(long[] globals, int offset) {
        return globals[offset + BOUND] ^ Long.MIN_VALUE;
    }

    /** Returns the histogram bin of {@code rank} in the next round, or -1 if an earlier round has decided it. */
    static int findBin(long[] globals, int offset, long rank) {
        long digits = (rank ^ Long.MIN_VALUE ^ globals[offset + BOUND]) >>> getDigitShift(globals, offset);
        return Long.compareUnsigned(digits, BIN_COUNT) < 0 ? (int) digits : -1;
    }

    static void applyHistogram(long[] globals, int offset, long requestedCount, long[] sums, int firstBin) {
        int shift = getDigitShift(globals, offset);
        int bin = 0;
        while (bin < BIN_COUNT && globals[offset + SELECTED_COUNT] + sums[firstBin + bin] <= requestedCount) {
            globals[offset + SELECTED_COUNT] += sums[firstBin + bin++];
        }
        globals[offset + BOUND] += (long) bin << shift;
        globals[offset + RESOLVED_BITS] += Byte.SIZE;
        if (bin == BIN_COUNT || globals[offset + SELECTED_COUNT] == requestedCount) {
            completeBefore(globals, offset, globals[offset + SELECTED_COUNT], globals[offset + BOUND]);
        }
    }

    static boolean differInFirstDigit(long firstRank, long secondRank) {
        return Long.numberOfLeadingZeros(firstRank ^ secondRank) < Byte.SIZE;
    }

    /** Stores the result of a radix select that ends with the first digit of the unsigned {@code rejectedRank}. */
    static void completeAtFirstDigit(long[] globals, int offset, long selectedCount, long rejectedRank) {
        completeBetween(globals, offset, selectedCount, ~rejectedRank, rejectedRank);
    }

    /** Stores the result of a radix select, which ends with the first digit in which two consecutive unsigned ranks differ. */
    static void completeBetween(long[] globals, int offset, long selectedCount, long selectedRank, long rejectedRank) {
        int equalBitCount = Long.numberOfLeadingZeros(selectedRank ^ rejectedRank) & -Byte.SIZE;
        completeBefore(globals, offset, selectedCount, rejectedRank & (-1L << (Long.SIZE - Byte.SIZE - equalBitCount)));
    }

    /** Selects the unsigned ranks below {@code endRank}, for which 0 stands for all ranks. */
    static void completeBefore(long[] globals, int offset, long selectedCount, long endRank) {
        globals[offset + BOUND] = endRank - 1;
        globals[offset + SELECTED_COUNT] = selectedCount;
        globals[offset + RESOLVED_BITS] = Long.SIZE;
    }

    private static int getDigitShift(long[] globals, int offset) {
        return Long.SIZE - Byte.SIZE - (int) globals[offset + RESOLVED_BITS];
    }
}
