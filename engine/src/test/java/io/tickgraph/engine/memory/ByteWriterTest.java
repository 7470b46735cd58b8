package io.tickgraph.engine.memory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ByteWriterTest {
    @Test
    void bulkVarintsEqualSingleOnesAtEveryLength() {
        long[] values = LongStream.range(0, Long.SIZE)
                .map(shift -> 1L << shift)
                .flatMap(power -> LongStream.of(power, power - 1, -power, -power - 1))
                .toArray();
        var expected = new ByteWriter();
        LongStream.of(values).forEach(expected::writeSigned);
        var actual = new ByteWriter();
        actual.writeAllSigned(values, values.length);
        assertArrayEquals(expected.copyBytes(), actual.copyBytes());
    }
}
