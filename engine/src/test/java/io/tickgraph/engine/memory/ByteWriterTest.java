package io.tickgraph.engine.memory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ByteWriterTest {
    @Test
    void signedVarintsEqualZigzagEncodedOnesAtEveryLength() {
        long[] values = LongStream.range(0, Long.SIZE)
                .map(shift -> 1L << shift)
                .flatMap(power -> LongStream.of(power, power - 1, -power, -power - 1))
                .toArray();
        var expected = new ByteWriter();
        LongStream.of(values).forEach(value -> expected.writeVarint(value < 0 ? -2 * value - 1 : 2 * value));
        var actual = new ByteWriter();
        LongStream.of(values).forEach(actual::writeSigned);
        assertArrayEquals(expected.copyBytes(), actual.copyBytes());
    }

    @Test
    void gapsOfEveryLengthAreReadBack() {
        int[] expected = {0, 1, 129, 258, 16_642, 33_027, 2_130_179, 4_227_332, 272_662_788, 541_098_245};
        var output = new ByteWriter();
        output.writeGaps(expected, 0, expected.length);
        var input = new ByteReader(output.copyBytes());
        int[] actual = new int[expected.length];
        input.readGaps(0, Integer.MAX_VALUE, actual, 0, actual.length);
        assertArrayEquals(expected, actual);
        assertEquals(0, input.getRemainingBytes());
    }

    @ParameterizedTest(name = "sizeBytes={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void elementsAreReadBackUpToEndOfInput(int sizeBytes) {
        long[] values = new SplittableRandom(sizeBytes).longs(20).toArray();
        int[] indexes = IntStream.range(0, values.length).toArray();
        for (int count = 0; count <= values.length; count++) {
            var output = new ByteWriter();
            output.writeElements(values, indexes, 0, count, sizeBytes);
            var input = new ByteReader(output.copyBytes());
            long[] actual = new long[count];
            input.readElements(actual, 0, count, sizeBytes);
            long mask = -1L >>> (Long.SIZE - sizeBytes * Byte.SIZE);
            assertArrayEquals(
                    LongStream.of(values)
                            .limit(count)
                            .map(value -> value & mask)
                            .toArray(),
                    actual);
            assertThrows(IllegalArgumentException.class, () -> input.readElements(new long[1], 0, 1, sizeBytes));
        }
    }

    @Test
    void malformedGapsAreRejected() {
        byte[][] inputs = {{}, {-128}, {-128, -128, -128, -128, -128, 0}, {-1, -1, -1, -1, 127}, {100}};
        for (byte[] input : inputs) {
            assertThrows(
                    IllegalArgumentException.class, () -> new ByteReader(input).readGaps(7, 100, new int[1], 0, 1));
        }
    }
}
