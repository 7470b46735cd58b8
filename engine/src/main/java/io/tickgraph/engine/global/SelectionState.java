package io.tickgraph.engine.global;

import io.tickgraph.api.Selection;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.SetupTerm;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The words of a selection without strata. The first setup round counts each class by cohort, and the second completes a {@link RankWindow} for each class.
 *
 * <p>The summands of a round are the counts, the number of shards that report the outcome instead, and
 * the halves of the reported words. The items are pairs of a window's offset and a position in it.
 */
public final class SelectionState extends SelectionWords {
    /** The tick for which vertices are selected; 0 if the selection is inactive. */
    private static final int TICK = 0;

    private static final int IS_COUNTED = 1;
    private static final int FIRST_CLASS = 2;

    SelectionState(Selection selection, int offset) {
        super(selection, offset);
    }

    @Override
    int getWordCount() {
        return FIRST_CLASS + getClassCount() * RankWindow.WORD_COUNT;
    }

    public int getClassCount() {
        return getSelection().quota().classCount();
    }

    @Override
    public boolean isActive(long[] globals) {
        return getTick(globals) != 0;
    }

    @Override
    public int getTick(long[] globals) {
        return (int) globals[offset + TICK];
    }

    @Override
    public long[] copyWords(long[] globals) {
        return Arrays.copyOfRange(globals, offset, offset + getWordCount());
    }

    public RankWindow getWindow(int classIndex) {
        return new RankWindow(offset + FIRST_CLASS + classIndex * RankWindow.WORD_COUNT);
    }

    @Override
    public boolean needsRound(long[] globals) {
        for (int classIndex = 0; getTick(globals) != 0 && classIndex < getClassCount(); classIndex++) {
            if (!getWindow(classIndex).isComplete(globals)) {
                return true;
            }
        }
        return false;
    }

    @Override
    int estimateTermLength(long[] globals) {
        return needsRound(globals) ? getCountLength(globals) + 1 + 2 * getWordCount() : 0;
    }

    /** Returns false in the first round. */
    public boolean isCounted(long[] globals) {
        return globals[offset + IS_COUNTED] != 0;
    }

    /** Returns zeros for the counts of a round: first the members by class and cohort, later those before each window. */
    public long[] createCounts(long[] globals) {
        return new long[getCountLength(globals)];
    }

    /** Appends the summands of a shard that has the state before the tick. */
    public void appendCounts(SetupTerm term, long[] counts) {
        term.appendSummands(counts);
        term.appendSummands(new long[1 + 2 * getWordCount()]);
    }

    public static void appendPosition(SetupTerm term, RankWindow window, long position) {
        term.appendItem(window.offset());
        term.appendItem(position);
    }

    /** Appends the summands that report the final {@code words}. Their 32-bit halves can be summed over all shards. */
    @Override
    public void appendWords(SetupTerm term, long[] globals, long[] words) {
        term.appendSummands(createCounts(globals));
        term.appendSummands(1);
        for (long word : words) {
            term.appendSummands(word >>> Integer.SIZE, word & 0xFFFF_FFFFL);
        }
    }

    @Override
    void beginSelection(long[] globals, TickView view) {
        Arrays.fill(globals, offset, offset + getWordCount(), 0);
        if (view.isActive(getSelection().trigger()) && getSelection().quota().computeTickCount(view.getTick()) > 0) {
            globals[offset + TICK] = view.getTick();
        }
    }

    @Override
    int applyRound(long[] globals, long[] term, int start) {
        if (!needsRound(globals)) {
            return start;
        }
        int wordsStart = start + getCountLength(globals) + 1;
        long reportCount = term[wordsStart - 1];
        if (reportCount > 0) {
            for (int index = 0; index < getWordCount(); index++) {
                globals[offset + index] = ((term[wordsStart + 2 * index] / reportCount) << Integer.SIZE)
                        | (term[wordsStart + 2 * index + 1] / reportCount);
            }
        } else if (isCounted(globals)) {
            applyPositions(globals, term, start);
        } else {
            applySizes(globals, term, start);
        }
        return wordsStart + 2 * getWordCount();
    }

    private int getCountLength(long[] globals) {
        return getClassCount() * (isCounted(globals) ? 1 : Selection.COHORT_COUNT);
    }

    private void applySizes(long[] globals, long[] term, int start) {
        long tickKey = getSelection().computeTickKey(getTick(globals));
        long[][] sizesByRank = new long[getClassCount()][Selection.COHORT_COUNT];
        long[] classSizes = new long[getClassCount()];
        for (int cohort = 0; cohort < Selection.COHORT_COUNT; cohort++) {
            int cohortRank = Selection.computeCohortRank(tickKey, cohort);
            for (int classIndex = 0; classIndex < classSizes.length; classIndex++) {
                sizesByRank[classIndex][cohortRank] = term[start + classIndex * Selection.COHORT_COUNT + cohort];
                classSizes[classIndex] += sizesByRank[classIndex][cohortRank];
            }
        }
        long[] counts = getSelection().allocateCounts(getTick(globals), classSizes);
        for (int classIndex = 0; classIndex < counts.length; classIndex++) {
            getWindow(classIndex).applySizes(globals, counts[classIndex], sizesByRank[classIndex]);
        }
        globals[offset + IS_COUNTED] = 1;
    }

    private void applyPositions(long[] globals, long[] term, int start) {
        long[] items = SetupTerm.copyItems(term);
        for (int classIndex = 0; classIndex < getClassCount(); classIndex++) {
            RankWindow window = getWindow(classIndex);
            if (!window.isComplete(globals)) {
                window.applyPositions(globals, term[start + classIndex], listPositions(items, window));
            }
        }
    }

    private static long[] listPositions(long[] items, RankWindow window) {
        var positions = new LongArrayList();
        for (int index = 0; index < items.length; index += 2) {
            if (items[index] == window.offset()) {
                positions.add(items[index + 1]);
            }
        }
        return positions.toLongArray();
    }
}
