package io.tickgraph.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.IdFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextSorterTest {
    /** Some texts are prefixes of others, some share more than 8 bytes, and UTF-16 orders the last two differently. */
    private static final String[] PREFIXES = {"", "P", "a long common prefix ", "é", "\uFF21", "\uD83D\uDE00"};

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1000, 1 << 15, 150_000})
    void sortsRowsByTheBytesOfTheirIds(int rowCount) throws IOException {
        var random = new Random(rowCount);
        long[] numbers = random.longs(rowCount, 0, Long.MAX_VALUE).sorted().toArray();
        byte[][] texts = new byte[rowCount][];
        Arrays.setAll(texts, row -> (PREFIXES[random.nextInt(PREFIXES.length)] + row).getBytes(UTF_8));
        var content = new ByteArrayOutputStream();
        var entry = IdFile.writeFile(numbers, row -> texts[row], content);
        var actualValues = new LongArrayList();
        try (var arena = Arena.ofShared()) {
            var idFile = new IdFile(
                    entry,
                    arena.allocate(content.size(), Long.BYTES).copyFrom(MemorySegment.ofArray(content.toByteArray())));
            try (var sorter = new TextSorter(directory, 3, rowCount, new IdDictionary(1, _ -> idFile))) {
                sorter.addRows(createRows(IntStream.range(0, rowCount).boxed(), numbers), 0, 3 * rowCount);
                sorter.readSortedRows((values, start, end) ->
                        actualValues.addElements(actualValues.size(), values, start, end - start));
            }
        }

        Stream<Integer> expectedOrder = IntStream.range(0, rowCount)
                .boxed()
                .sorted(Comparator.comparing(row -> texts[row], Arrays::compareUnsigned));
        assertArrayEquals(createRows(expectedOrder, numbers), actualValues.toLongArray());
        try (var files = Files.list(directory)) {
            assertEquals(0, files.count());
        }
    }

    private static long[] createRows(Stream<Integer> rows, long[] numbers) {
        return rows.flatMapToLong(row -> LongStream.of(numbers[row], row, -row)).toArray();
    }
}
