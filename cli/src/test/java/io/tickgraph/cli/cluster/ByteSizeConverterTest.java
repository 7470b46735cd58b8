package io.tickgraph.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.TypeConversionException;

class ByteSizeConverterTest {
    private final ByteSizeConverter converter = new ByteSizeConverter();

    @ParameterizedTest
    @CsvSource({
        "1K,1024",
        "1024B,1024",
        "512m,536870912",
        "1.5 GB,1610612736",
        "2GiB,2147483648",
        "1048576,1048576",
        "9223372036854775807B,9223372036854775807"
    })
    void parsesSize(String text, long expectedBytes) {
        assertEquals(expectedBytes, converter.convert(text));
    }

    @ParameterizedTest
    @CsvSource({
        "16,only 16 bytes",
        "64000,only 64000 bytes",
        "16B,only 16 bytes",
        "0G,only 0 bytes",
        "-1G,not a size",
        "4X,not a size",
        "9000000T,exceeds"
    })
    void refusesInvalidSizeAndNamesUnits(String text, String expectedCause) {
        String message = assertThrows(TypeConversionException.class, () -> converter.convert(text))
                .toString();
        assertTrue(message.contains(expectedCause) && message.contains("K, M, G or T"), message);
    }
}
