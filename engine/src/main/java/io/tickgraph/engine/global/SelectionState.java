package io.tickgraph.engine.global;

import io.tickgraph.api.Selection;
import io.tickgraph.api.TickView;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The words of one selection in the globals, from {@code offset}. Before each tick in which it is active, the first setup
 * round counts the classes, and further rounds complete a {@link SampleSelection} for each class.
 *
 * <p>A shard's term of a round is a histogram per incomplete class. After a change of coordinator, the shard may already
 * have executed the tick, and no longer have the state before it. It then reports the words that it was given instead.
 */
public record SelectionState(Selection selection, int offset) {
    public static final int BIN_COUNT = SampleSelection.BIN_COUNT;

    /** The tick for which vertices are selected; 0 if the selection is inactive. */
    private static final int TICK = 0;

    private static final int IS_COUNTED = 1;
    private static final int FIRST_CLASS = 2;

    /** The words of a class are those of its sample, then the number to select. */
    private static final int CLASS_WORD_COUNT = SampleSelection.WORD_COUNT + 1;

    int getWordCount() {
        return FIRST_CLASS + selection.quota().classCount() * CLASS_WORD_COUNT;
    }

    public int getTick(long[] globals) {
        return (int) globals[offset + TICK];
    }

    public long[] copyWords(long[] globals) {
        return Arrays.copyOfRange(globals, offset, offset + getWordCount());
    }

    public int[] findIncompleteClasses(long[] globals) {
        return IntStream.range(0, getTick(globals) == 0 ? 0 : selection.quota().classCount())
                .filter(classIndex -> !SampleSelection.isComplete(globals, getClassOffset(classIndex)))
                .toArray();
    }

    /** Returns false in the first round, whose bins are the high bits of the cohort rank. */
    public boolean isCounted(long[] globals) {
        return globals[offset + IS_COUNTED] != 0;
    }

    /** Returns the cohort rank of the largest selected rank, or while that is unknown, a lower bound on it. */
    public int getLastCohortRank(long[] globals, int classIndex) {
        return (int) (SampleSelection.getUnsignedBound(globals, getClassOffset(classIndex))
                >>> (Long.SIZE - Selection.COHORT_BITS));
    }

    /** Returns the number of cohorts, from {@link #getLastCohortRank}, whose ranks the next round can count. */
    public int countUndecidedCohorts(long[] globals, int classIndex) {
        return 1
                << Math.max(
                        0,
                        Selection.COHORT_BITS
                                - SampleSelection.getResolvedBitCount(globals, getClassOffset(classIndex)));
    }

    public boolean selectsAny(long[] globals, int classIndex) {
        return SampleSelection.getSelectedCount(globals, getClassOffset(classIndex)) > 0;
    }

    public boolean isSelected(long[] globals, int classIndex, long rank) {
        return SampleSelection.isSelected(globals, getClassOffset(classIndex), rank);
    }

    /** See {@link SampleSelection#findBin}. */
    public int findBin(long[] globals, int classIndex, long rank) {
        return SampleSelection.findBin(globals, getClassOffset(classIndex), rank);
    }

    /** Returns an empty term: the histograms, a count of reports, and the halves of the reported words. */
    public long[] createTerm(long[] globals) {
        int classCount = findIncompleteClasses(globals).length;
        return new long[classCount == 0 ? 0 : classCount * BIN_COUNT + 1 + 2 * getWordCount()];
    }

    /** Writes the final {@code words} into {@code term}. Their 32-bit halves can be summed over all shards. */
    public void reportWords(long[] term, long[] words) {
        int start = term.length - 2 * words.length;
        term[start - 1] = 1;
        for (int index = 0; index < words.length; index++) {
            term[start + 2 * index] = words[index] >>> Integer.SIZE;
            term[start + 2 * index + 1] = words[index] & 0xFFFF_FFFFL;
        }
    }

    void beginSelection(long[] globals, TickView view) {
        Arrays.fill(globals, offset, offset + getWordCount(), 0);
        if (view.isActive(selection.trigger()) && selection.quota().computeTickCount(view.getTick()) > 0) {
            globals[offset + TICK] = view.getTick();
        }
    }

    /** Applies the sum of the terms, which is at {@code start} of {@code sums}. Returns its end. */
    int applyRound(long[] globals, long[] sums, int start) {
        int[] classes = findIncompleteClasses(globals);
        if (classes.length == 0) {
            return start;
        }
        int wordsStart = start + classes.length * BIN_COUNT + 1;
        long reportCount = sums[wordsStart - 1];
        if (reportCount == 0) {
            applyHistograms(globals, classes, sums, start);
        } else {
            for (int index = 0; index < getWordCount(); index++) {
                globals[offset + index] = ((sums[wordsStart + 2 * index] / reportCount) << Integer.SIZE)
                        | (sums[wordsStart + 2 * index + 1] / reportCount);
            }
        }
        return wordsStart + 2 * getWordCount();
    }

    private void applyHistograms(long[] globals, int[] classes, long[] sums, int start) {
        if (!isCounted(globals)) {
            long[] classSizes = new long[classes.length];
            Arrays.setAll(
                    classSizes,
                    index -> Arrays.stream(sums, start + index * BIN_COUNT, start + (index + 1) * BIN_COUNT)
                            .sum());
            long[] counts = selection.allocateCounts(getTick(globals), classSizes);
            for (int classIndex : classes) {
                globals[getClassOffset(classIndex) + SampleSelection.WORD_COUNT] = counts[classIndex];
            }
            globals[offset + IS_COUNTED] = 1;
        }
        for (int position = 0; position < classes.length; position++) {
            int classOffset = getClassOffset(classes[position]);
            SampleSelection.applyHistogram(
                    globals,
                    classOffset,
                    globals[classOffset + SampleSelection.WORD_COUNT],
                    sums,
                    start + position * BIN_COUNT);
        }
    }

    private int getClassOffset(int classIndex) {
        return offset + FIRST_CLASS + classIndex * CLASS_WORD_COUNT;
    }
}
