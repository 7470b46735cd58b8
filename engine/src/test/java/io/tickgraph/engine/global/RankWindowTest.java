package io.tickgraph.engine.global;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Selection;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the words of a window with those of a radix select, which the log records of stored runs hash. */
final class RankWindowTest {
    private static final int COHORT_SHIFT = Long.SIZE - Selection.COHORT_BITS;
    private static final RankWindow WINDOW = new RankWindow(0);

    @Test
    void completesUniformRanksInTwoRounds() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 600; trial++) {
            // Eight cohorts in two digits, with up to 2,000 members each.
            long[] ranks = random.longs(1L << random.nextInt(15))
                    .map(bits -> bits >>> 7)
                    .toArray();
            assertTrue(compareWithRadixSelect(ranks, random.nextInt(ranks.length + 1)) <= 2, "trial=" + trial);
        }
    }

    @Test
    void matchesRadixSelectForEveryCount() {
        var random = new SplittableRandom(2);
        for (long mask : new long[] {-1L, 0x81C0_0000_0000_0103L, 0x00C1_0100_0000_0000L, 0xFF00_0000_0000_0001L}) {
            long[] ranks = random.longs(300).map(bits -> bits & mask).distinct().toArray();
            for (int count = 0; count <= ranks.length; count++) {
                compareWithRadixSelect(ranks, count);
            }
        }
        assertEquals(1, compareWithRadixSelect(new long[0], 0));
    }

    @Test
    void listsWholeCohortAfterMissedWindow() {
        long[] ranks =
                new SplittableRandom(3).longs(2000).map(bits -> bits >>> 20).toArray();
        assertEquals(3, compareWithRadixSelect(ranks, 1000));
        assertEquals(
                3,
                compareWithRadixSelect(Arrays.stream(ranks).map(rank -> ~rank).toArray(), 1000));
    }

    @Test
    void completesAfterInconsistentRounds() {
        long[] globals = new long[RankWindow.WORD_COUNT];
        long[] sizes = new long[Selection.COHORT_COUNT];
        sizes[5] = 2000;
        WINDOW.applySizes(globals, 1000, sizes);
        WINDOW.applyPositions(globals, 0, new long[0]);
        WINDOW.applyPositions(globals, 0, new long[0]);
        assertTrue(WINDOW.isComplete(globals));
    }

    /** Returns the number of rounds. */
    private static int compareWithRadixSelect(long[] ranks, int count) {
        long[] globals = new long[RankWindow.WORD_COUNT];
        long[] sizes = new long[Selection.COHORT_COUNT];
        for (long rank : ranks) {
            sizes[getCohortRank(rank)]++;
        }
        WINDOW.applySizes(globals, count, sizes);
        int roundCount = 1;
        for (; !WINDOW.isComplete(globals); roundCount++) {
            long[] positions = Arrays.stream(ranks)
                    .filter(rank -> getCohortRank(rank) == WINDOW.getCohortRank(globals))
                    .map(rank -> WINDOW.locateRank(globals, rank))
                    .filter(position -> position < WINDOW.getLength(globals))
                    .toArray();
            long[] listed =
                    Arrays.stream(positions).filter(position -> position >= 0).toArray();
            WINDOW.applyPositions(globals, positions.length - listed.length, listed);
        }
        assertArrayEquals(runRadixSelect(ranks, count), globals, "count=" + count);
        return roundCount;
    }

    private static long[] runRadixSelect(long[] ranks, int count) {
        long[] words = {0, 0, 0, count};
        while (!SampleSelection.isComplete(words, 0)) {
            long[] histogram = new long[SampleSelection.BIN_COUNT];
            Arrays.stream(ranks)
                    .mapToInt(rank -> SampleSelection.findBin(words, 0, rank))
                    .filter(bin -> bin >= 0)
                    .forEach(bin -> histogram[bin]++);
            SampleSelection.applyHistogram(words, 0, count, histogram, 0);
        }
        return words;
    }

    private static int getCohortRank(long signedRank) {
        return (int) ((signedRank ^ Long.MIN_VALUE) >>> COHORT_SHIFT);
    }
}
