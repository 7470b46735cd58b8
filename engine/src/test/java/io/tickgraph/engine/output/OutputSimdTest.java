package io.tickgraph.engine.output;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tickgraph.api.Column;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The values and lengths that the small graphs of the differential tests do not reach. */
final class OutputSimdTest {
    private static final int ROW_COUNT = VectorApi.STEP;

    @BeforeAll
    static void loadModule() {
        assumeTrue(VectorApi.loadModule(), "The processor has no wide vectors");
    }

    @Test
    void packsExactlyTheRowsThatFitOneWord() {
        var random = new SplittableRandom(1);
        int fittingCount = 0;
        for (int round = 0; round < 2000; round++) {
            long[][] columns = new long[random.nextInt(1, 4)][];
            Arrays.setAll(columns, _ -> drawColumn(random));
            long[] words = new long[ROW_COUNT];
            long[] bitCounts = new long[ROW_COUNT];
            boolean fits = true;
            for (long[] column : columns) {
                fits &= RowEncoderSimd.appendValues(
                        column, 0, ROW_COUNT, RowFormat.CURRENT.getNullCode(), words, bitCounts);
            }
            var expected = new ByteWriter();
            int maxRowBytes = 0;
            for (int row = 0; row < ROW_COUNT; row++) {
                int start = expected.getSizeBytes();
                for (long[] column : columns) {
                    expected.writeSigned(RowFormat.CURRENT.encodeValue(column[row]));
                }
                maxRowBytes = Math.max(maxRowBytes, expected.getSizeBytes() - start);
            }
            assertEquals(maxRowBytes <= Long.BYTES, fits, "round=" + round);
            if (fits) {
                var actual = new ByteWriter();
                actual.writeWords(words, bitCounts, ROW_COUNT);
                assertArrayEquals(expected.copyBytes(), actual.copyBytes(), "round=" + round);
                fittingCount++;
            }
        }
        assertTrue(fittingCount > 200 && fittingCount < 1800, "fittingCount=" + fittingCount);
    }

    @Test
    void countsMoreEqualIndexesThanFitOneByteOfEachLane() {
        long[] indexes = new long[4096];
        Arrays.fill(indexes, 8, indexes.length, 7);
        assertArrayEquals(
                new long[] {8, 0, 0, 0, 0, 0, 0, 4088}, HistogramSimd.countIndexes(indexes, indexes.length, 8));
        assertNull(HistogramSimd.countIndexes(indexes, indexes.length, 7));
        indexes[3] = -1;
        assertNull(HistogramSimd.countIndexes(indexes, indexes.length, 8));
    }

    private static long[] drawColumn(SplittableRandom random) {
        int shift = random.nextInt(Long.SIZE);
        long[] column = random.longs(ROW_COUNT).map(value -> value >> shift).toArray();
        column[random.nextInt(ROW_COUNT)] = random.nextBoolean() ? Column.NULL : -1;
        return column;
    }
}
