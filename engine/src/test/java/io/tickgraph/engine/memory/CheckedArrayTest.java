package io.tickgraph.engine.memory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckedArrayTest {
    private static final int LENGTH = 5000;

    @ParameterizedTest(name = "elementBytes={0}")
    @ValueSource(ints = {1, 2, 4, 8})
    void exchangeKeepsPageChecksums(int elementBytes) {
        var random = new Random(elementBytes);
        try (var arena = new NativeArena()) {
            var array = new CheckedArray(LENGTH, elementBytes, arena);
            array.ensureAllocated();
            long[] expected = new long[LENGTH];
            for (int round = 0; round < 200; round++) {
                int stride = new int[] {1, 7, 700}[round % 3];
                int[] indexes = IntStream.iterate(
                                random.nextInt(LENGTH), index -> index < LENGTH, index -> index + stride)
                        .limit(1 + random.nextInt(1500))
                        .toArray();
                long[] newValues = random.longs(indexes.length)
                        .map(value -> value & array.getValueMask())
                        .toArray();
                long[] oldValues = new long[indexes.length];
                array.exchangeElements(indexes, oldValues, newValues, indexes.length);
                assertArrayEquals(
                        Arrays.stream(indexes)
                                .mapToLong(index -> expected[index])
                                .toArray(),
                        oldValues);
                assertTrue(array.isIntact(), "round=" + round);
                for (int position = 0; position < indexes.length; position++) {
                    expected[indexes[position]] = newValues[position];
                }
            }
        }
    }

    @ParameterizedTest(name = "elementBytes={0}")
    @ValueSource(ints = {1, 2, 4, 8})
    void detectsEveryPairOfFlips(int elementBytes) {
        int length = 32 / elementBytes;
        try (var arena = new NativeArena()) {
            var array = new CheckedArray(length, elementBytes, arena);
            array.ensureAllocated();
            var random = new Random(elementBytes);
            for (int index = 0; index < length; index++) {
                array.set(index, random.nextLong() & array.getValueMask());
            }
            for (int first = 0; first < 32 * Byte.SIZE; first++) {
                for (int second = 0; second < first; second++) {
                    array.flipBit(first);
                    array.flipBit(second);
                    assertFalse(array.isIntact(), "bits " + first + " and " + second);
                    array.flipBit(first);
                    array.flipBit(second);
                }
            }
            assertTrue(array.isIntact());
        }
    }

    @ParameterizedTest(name = "stride={0}")
    @ValueSource(ints = {1, 3})
    void overwrittenHighestBitStaysDetectable(int stride) {
        try (var arena = new NativeArena()) {
            var array = new CheckedArray(LENGTH, Long.BYTES, arena);
            array.enableAccessTracking();
            array.flipBit(600L * Long.SIZE + Long.SIZE - 1);
            int[] indexes =
                    IntStream.range(100, 701).map(index -> index * stride).toArray();
            array.exchangeElements(indexes, new long[indexes.length], new long[indexes.length], indexes.length);
            array.verifyCachedPages(indexes, indexes.length);
            assertFalse(array.isIntact());
        }
    }
}
