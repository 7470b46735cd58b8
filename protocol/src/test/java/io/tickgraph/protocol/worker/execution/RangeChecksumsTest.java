package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class RangeChecksumsTest {
    @Test
    void equalsJdkChecksumForEveryRange() {
        var random = new Random(1);
        var data = new byte[24];
        for (int round = 0; round < 1000; round++) {
            random.nextBytes(data);
            for (int offset = 0; offset < data.length; offset++) {
                for (int sizeBytes = 1; offset + sizeBytes <= data.length; sizeBytes++) {
                    var expected = new CRC32C();
                    expected.update(data, offset, sizeBytes);
                    assertEquals(
                            (int) expected.getValue(), new RangeChecksums().computeChecksum(data, offset, sizeBytes));
                }
            }
        }
    }
}
