package io.tickgraph.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.IdFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowSpoolTest {
    private static final int VERTEX_COUNT = 300;
    private static final int ROW_COUNT = 40_000;

    /** UTF-16 orders the last two differently than UTF-8. */
    private static final String[] PREFIXES = {"", "P", "a long common prefix ", "\uFF21", "\uD83D\uDE00"};

    @TempDir
    Path directory;

    /** Each vertex has rows in most segments, and a row's value is its index of arrival. */
    @ParameterizedTest
    @CsvSource({"false, 1, 700", "false, 100000000, 1024", "true, 1, 1024", "true, 100000000, 700"})
    void mergesSegmentsInStableOrder(boolean hasTextIds, long maxHeapBytes, int segmentRowCount) throws IOException {
        var random = new Random(1);
        long[] numbers = random.longs(VERTEX_COUNT, 0, Long.MAX_VALUE).sorted().toArray();
        byte[][] texts = new byte[VERTEX_COUNT][];
        Arrays.setAll(texts, vertex -> (PREFIXES[random.nextInt(PREFIXES.length)] + vertex).getBytes(UTF_8));
        int[] vertices = random.ints(ROW_COUNT, 0, VERTEX_COUNT).toArray();
        List<List<Long>> expected = IntStream.range(0, ROW_COUNT)
                .boxed()
                .sorted(
                        hasTextIds
                                ? Comparator.comparing(row -> texts[vertices[row]], Arrays::compareUnsigned)
                                : Comparator.comparingLong(row -> numbers[vertices[row]]))
                .map(row -> List.of(numbers[vertices[row]], row.longValue()))
                .toList();
        var content = new ByteArrayOutputStream();
        var entry = IdFile.writeFile(numbers, vertex -> texts[vertex], content);
        var idFile = new IdFile(
                entry,
                Arena.ofAuto()
                        .allocate(content.size(), Long.BYTES)
                        .copyFrom(MemorySegment.ofArray(content.toByteArray())));
        IdDictionary ids = hasTextIds ? new IdDictionary(1, _ -> idFile) : IdDictionary.EMPTY;

        try (var spool = new RowSpool(directory, 2, ids, null, maxHeapBytes)) {
            for (int row = 0; row < ROW_COUNT; row++) {
                if (row % segmentRowCount == 0) {
                    spool.spillRows();
                }
                spool.getBuffer().appendValues(new long[] {numbers[vertices[row]], row}, 0, 2);
            }
            spool.finishRows(true);

            assertEquals(expected, readRows(spool));
            assertEquals(expected, readRows(spool));
        }
        try (var files = Files.list(directory)) {
            assertEquals(0, files.count());
        }
    }

    private static List<List<Long>> readRows(RowSpool spool) throws IOException {
        var rows = new ArrayList<List<Long>>();
        spool.forEachBatch(batch -> {
            for (int row = 0; row < batch.getRowCount(); row++) {
                rows.add(List.of(batch.getValue(row, 0), batch.getValue(row, 1)));
            }
        });
        return rows;
    }
}
