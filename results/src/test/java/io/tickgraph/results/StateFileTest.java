package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.scenario.StateView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateFileTest {
    private static final List<Field> FIELDS =
            List.of(new Field(0, "a", FieldType.INT8, List.of()), new Field(1, "b", FieldType.UINT8, List.of()));

    @TempDir
    Path directory;

    /** Each field has the lowest byte of the vertex id. */
    private record View(List<Long> ids) implements StateView {
        @Override
        public int getVertexCount() {
            return ids.size();
        }

        @Override
        public long getVertexId(int index) {
            return ids.get(index);
        }

        @Override
        public long getFieldBits(int index, int fieldIndex) {
            return ids.get(index) & 0xFF;
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "37, 1", "37, 3", "37, 1000"})
    void mergesInterleavedRangesOfIds(int viewCount, int meanRangeLength) throws IOException {
        var random = new Random(1);
        List<View> views = Stream.generate(() -> new View(new ArrayList<>()))
                .limit(viewCount)
                .toList();
        var expected = new StringBuilder("id,a,b\n");
        View view = views.getFirst();
        for (long id = 0; id < 20_000; id++) {
            view = random.nextInt(meanRangeLength) == 0 ? views.get(random.nextInt(viewCount)) : view;
            view.ids.add(id);
            expected.append(id + "," + (byte) id + "," + (id & 0xFF) + "\n");
        }
        StateFile.writeViews(directory.resolve("state.csv"), FIELDS, views, IdDictionary.EMPTY);
        assertEquals(expected.toString(), Files.readString(directory.resolve("state.csv")));
    }

    @Test
    void writesParquetToAPathWithGlobCharacters() throws IOException {
        Path file = directory.resolve("a\\b[1]").resolve("state*.parquet");
        StateFile.writeViews(file, FIELDS, List.of(new View(List.of(1L))), IdDictionary.EMPTY);
        assertTrue(Files.size(file) > 0);
    }
}
