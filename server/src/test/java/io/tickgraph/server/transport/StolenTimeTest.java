package io.tickgraph.server.transport;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeTest {
    @Test
    void startsAtBootAndThenFollowsTheWindow(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("stat"), "cpu  30 10 10 900 50 0 0 50 7 7\n");
        var stolenTime = new StolenTime(file, 0);
        assertEquals(0.5, stolenTime.measureFraction(0));

        double fraction = 0;
        for (int second = 1; second <= 60; second++) {
            Files.writeString(
                    file,
                    "cpu  " + (30 + 3 * second) + " 10 10 " + 1000 * second + " 50 0 0 " + (50 + second) + " 7 7\n");
            fraction = stolenTime.measureFraction(second * SECOND_NANOS);
        }

        assertEquals(0.25, fraction);
    }

    @Test
    void isZeroWithoutTheCounter(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("stat");
        var stolenTime = new StolenTime(file, 0);
        assertEquals(0, stolenTime.measureFraction(0));

        Files.writeString(file, "cpu  30 10 10 900\n");
        assertEquals(0, stolenTime.measureFraction(SECOND_NANOS));
    }
}
