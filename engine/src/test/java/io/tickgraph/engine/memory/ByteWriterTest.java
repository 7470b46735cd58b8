package io.tickgraph.engine.memory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
}
