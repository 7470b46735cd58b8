package io.tickgraph.engine.output;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.Column;
import io.tickgraph.engine.memory.ByteReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowFormatTest {
    @ParameterizedTest
    @CsvSource({"1, -1, -2", "2, -2, -1"})
    void exchangesOnlyNullAndItsCode(byte version, long nullCode, long otherCode) {
        RowFormat format = RowFormat.readFormat(new ByteReader(new byte[] {version}));
        assertEquals(nullCode, format.encodeValue(Column.NULL));
        assertEquals(Column.NULL, format.encodeValue(nullCode));
        for (long value : new long[] {otherCode, -3, 0, 1, Column.NULL + 1, Long.MAX_VALUE - 1, Long.MAX_VALUE}) {
            assertEquals(value, format.encodeValue(value));
        }
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 3})
    void rejectsUnknownVersion(byte version) {
        var input = new ByteReader(new byte[] {version});
        assertEquals(
                "The tick output has version=" + version + ", expected 1..2",
                assertThrows(IllegalArgumentException.class, () -> RowFormat.readFormat(input))
                        .getMessage());
    }
}
