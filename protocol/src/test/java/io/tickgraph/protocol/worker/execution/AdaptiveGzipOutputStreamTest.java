package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveGzipOutputStreamTest {
    private static final int RECORD_BYTES = 25_000;

    @ParameterizedTest
    @CsvSource({"2, 0.2", "32, 1"})
    void compressesOnlyInputWithLowEntropy(int symbolCount, double expectedFraction) throws IOException {
        var random = new SplittableRandom(1);
        byte[] content = new byte[100 * RECORD_BYTES];
        for (int index = 0; index < content.length; index++) {
            content[index] = (byte) random.nextInt(symbolCount);
        }
        var stored = new ByteArrayOutputStream();
        try (var output = new AdaptiveGzipOutputStream(stored)) {
            for (int offset = 0; offset < content.length; offset += RECORD_BYTES) {
                output.write(content[offset]);
                output.write(content, offset + 1, RECORD_BYTES - 1);
            }
        }
        assertEquals(expectedFraction, (double) stored.size() / content.length, 0.1);
        try (var input = new GZIPInputStream(new ByteArrayInputStream(stored.toByteArray()))) {
            assertArrayEquals(content, input.readAllBytes());
        }
    }
}
