package io.tickgraph.engine.global;

import io.tickgraph.api.Quota;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.SetupTerm;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The words of a stratified selection; see journal/stratified-inputs.md. The first setup round counts the members of each
 * class. Ranks are uniform, so the count determines a window that almost surely has the last selected rank, and the second
 * round lists that window. Further rounds widen the windows that lacked it.
 *
 * <p>A term has no summands, since a shard has members in few classes. Its items are pairs of a tag and a value. The tag is
 * the index in the globals of the word that the value determines.
 */
public final class StratifiedState extends SelectionWords {
    /** The tick for which vertices are selected, plus 1; 0 if the selection is inactive. */
    private static final int NEXT_TICK = 0;

    private static final int IS_COUNTED = 1;
    private static final int HEADER_WORD_COUNT = 2;

    // A window extends by this many standard deviations and ranks to each side, and fails about once in 20,000 times.
    private static final double MARGIN_DEVIATIONS = 4;
    private static final double MARGIN_RANKS = 6;

    private final int classCount;

    /** By class, the last rank of its window or, once it is complete, the last selected one; plus 1, so 0 selects none. */
    private final int boundsOffset;

    /** By class, the first rank of its window. */
    private final int startsOffset;

    /** By class, the number to select, or 0 once it is complete. Before the first round, 1 if its stratum has a count. */
    private final int countsOffset;

    /** The latest result of {@link #copyWords}, which the shards of a process share. It is immutable. */
    private volatile long[] latestBounds = new long[0];

    StratifiedState(Selection selection, int offset) {
        super(selection, offset);
        classCount = selection.countClasses();
        boundsOffset = offset + HEADER_WORD_COUNT;
        startsOffset = boundsOffset + classCount;
        countsOffset = startsOffset + classCount;
    }

    @Override
    public boolean isActive(long[] globals) {
        return globals[offset + NEXT_TICK] != 0;
    }

    @Override
    public int getTick(long[] globals) {
        return (int) globals[offset + NEXT_TICK] - 1;
    }

    /** Returns false in the first round. */
    public boolean isCounted(long[] globals) {
        return globals[offset + IS_COUNTED] != 0;
    }

    public boolean isComplete(long[] globals, int classIndex) {
        return globals[countsOffset + classIndex] == 0;
    }

    public long getFirstRank(long[] globals, int classIndex) {
        return globals[startsOffset + classIndex];
    }

    /** Returns the last rank of the window or, in a complete class, the last selected rank, which is -1 for none. */
    public long getLastRank(long[] globals, int classIndex) {
        return globals[boundsOffset + classIndex] - 1;
    }

    @Override
    public boolean needsRound(long[] globals) {
        return isActive(globals) && IntStream.range(0, classCount).anyMatch(index -> !isComplete(globals, index));
    }

    /** Reports the members of a class in the first round, and later those before its window. */
    public void appendCount(SetupTerm term, int classIndex, long count) {
        if (count != 0) {
            appendPair(term, countsOffset + classIndex, count);
        }
    }

    public void appendRank(SetupTerm term, int classIndex, long rank) {
        appendPair(term, startsOffset + classIndex, rank);
    }

    @Override
    public long[] copyWords(long[] globals) {
        long[] bounds = latestBounds;
        if (!Arrays.equals(bounds, 0, bounds.length, globals, boundsOffset, startsOffset)) {
            bounds = Arrays.copyOfRange(globals, boundsOffset, startsOffset);
            latestBounds = bounds;
        }
        return bounds;
    }

    @Override
    public void appendWords(SetupTerm term, long[] globals, long[] words) {
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            if (!isComplete(globals, classIndex)) {
                appendPair(term, boundsOffset + classIndex, words[classIndex]);
            }
        }
    }

    private static void appendPair(SetupTerm term, int tag, long value) {
        term.appendItem(tag);
        term.appendItem(value);
    }

    @Override
    int getWordCount() {
        return HEADER_WORD_COUNT + 3 * classCount;
    }

    @Override
    int estimateTermLength(long[] globals) {
        return needsRound(globals) ? 2 * classCount : 0;
    }

    @Override
    void beginSelection(long[] globals, TickView view) {
        Arrays.fill(globals, offset, offset + getWordCount(), 0);
        if (!view.isActive(getSelection().trigger())) {
            return;
        }
        List<Quota> strata = getSelection().strata();
        int stratumClassCount = getSelection().quota().classCount();
        for (int stratum = 0; stratum < strata.size(); stratum++) {
            if (strata.get(stratum).computeTickCount(view.getTick()) > 0) {
                int start = countsOffset + stratum * stratumClassCount;
                Arrays.fill(globals, start, start + stratumClassCount, 1);
                globals[offset + NEXT_TICK] = view.getTick() + 1L;
            }
        }
    }

    @Override
    int applyRound(long[] globals, long[] term, int start) {
        if (!needsRound(globals)) {
            return start;
        }
        long[] counts = new long[classCount];
        var ranks = new LongArrayList[classCount];
        Arrays.setAll(ranks, _ -> new LongArrayList());
        long[] items = SetupTerm.copyItems(term);
        for (int index = 0; index < items.length; index += 2) {
            long tag = items[index];
            if (tag < boundsOffset || tag >= countsOffset + classCount) {
                continue; // The item belongs to another selection.
            }
            int classIndex = (int) (tag - boundsOffset) % classCount;
            if (tag >= countsOffset) {
                counts[classIndex] += items[index + 1];
            } else if (tag >= startsOffset) {
                ranks[classIndex].add(items[index + 1]);
            } else {
                completeClass(globals, classIndex, items[index + 1] - 1);
            }
        }
        long[] requestedCounts = isCounted(globals) ? null : getSelection().allocateCounts(getTick(globals), counts);
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            if (isComplete(globals, classIndex)) {
                continue;
            }
            if (requestedCounts == null) {
                applyRanks(globals, classIndex, counts[classIndex], ranks[classIndex].toLongArray());
            } else {
                applySize(globals, classIndex, requestedCounts[classIndex], counts[classIndex]);
            }
        }
        globals[offset + IS_COUNTED] = 1;
        return start;
    }

    private void applySize(long[] globals, int classIndex, long requestedCount, long size) {
        if (requestedCount == 0 || requestedCount == size) {
            completeClass(globals, classIndex, requestedCount == 0 ? -1 : Long.MAX_VALUE);
            return;
        }
        double share = (double) requestedCount / (double) size;
        double margin =
                (MARGIN_DEVIATIONS * Math.sqrt((double) requestedCount * (1 - share)) + MARGIN_RANKS) / (double) size;
        globals[countsOffset + classIndex] = requestedCount;
        // The conversion to long saturates.
        setWindow(
                globals, classIndex, (long) (Math.max(0, share - margin) * 0x1p63), (long) ((share + margin) * 0x1p63));
    }

    private void applyRanks(long[] globals, int classIndex, long precedingCount, long[] ranks) {
        long index = globals[countsOffset + classIndex] - precedingCount - 1;
        long firstRank = getFirstRank(globals, classIndex);
        long lastRank = getLastRank(globals, classIndex);
        long length = lastRank - firstRank;
        if (index >= 0 && index < ranks.length) {
            Arrays.sort(ranks);
            completeClass(globals, classIndex, ranks[(int) index]);
        } else if (length < Long.MAX_VALUE) {
            setWindow(
                    globals,
                    classIndex,
                    Math.max(0, firstRank - length),
                    lastRank + Math.min(length, Long.MAX_VALUE - lastRank));
        } else {
            // An impure classifier has made two rounds disagree. The rounds must end nevertheless.
            completeClass(globals, classIndex, Long.MAX_VALUE);
        }
    }

    private void completeClass(long[] globals, int classIndex, long lastSelectedRank) {
        setWindow(globals, classIndex, 0, lastSelectedRank);
        globals[countsOffset + classIndex] = 0;
    }

    private void setWindow(long[] globals, int classIndex, long firstRank, long lastRank) {
        globals[startsOffset + classIndex] = firstRank;
        globals[boundsOffset + classIndex] = lastRank + 1;
    }
}
