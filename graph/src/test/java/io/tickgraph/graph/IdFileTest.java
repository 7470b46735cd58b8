package io.tickgraph.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdFileTest {
    @Test
    void findsNumbersOfAnyDistribution() throws IOException {
        var random = new Random(1);
        assertFindsOnly(LongStream.empty());
        assertFindsOnly(LongStream.of(5));
        assertFindsOnly(random.longs(5000, 0, Long.MAX_VALUE));
        assertFindsOnly(random.longs(5000, 0, Long.MAX_VALUE).map(number -> number >>> random.nextInt(63)));
        // These are equal as doubles.
        assertFindsOnly(LongStream.range(1, 100).map(index -> Long.MAX_VALUE - 2 * index));
    }

    private static void assertFindsOnly(LongStream input) throws IOException {
        long[] numbers = input.distinct().sorted().toArray();
        var output = new ByteArrayOutputStream();
        var entry = IdFile.writeFile(numbers, index -> ("id" + index).getBytes(UTF_8), output);
        try (var arena = Arena.ofConfined()) {
            var file = new IdFile(
                    entry,
                    arena.allocate(output.size(), Long.BYTES).copyFrom(MemorySegment.ofArray(output.toByteArray())));
            LongStream.concat(
                            LongStream.of(0, Long.MAX_VALUE),
                            Arrays.stream(numbers).flatMap(number -> LongStream.of(number - 1, number, number + 1)))
                    .forEach(number -> {
                        int index = Arrays.binarySearch(numbers, number);
                        assertEquals(index < 0 ? null : "id" + index, file.findText(number), "number=" + number);
                        assertArrayEquals(
                                index < 0 ? null : ("id" + index).getBytes(UTF_8),
                                new IdDictionary(1, _ -> file).findTexts(new long[] {-1, number})[1],
                                "number=" + number);
                    });
        }
    }
}
