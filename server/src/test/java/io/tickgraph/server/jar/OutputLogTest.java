package io.tickgraph.server.jar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputLogTest {
    @Test
    void keepsTheLatestOutputOfAnyNumberOfProcessesInTwoBoundedFiles(@TempDir Path directory) throws IOException {
        for (int pid = 1; pid <= 100; pid++) {
            // Each iteration also stands for a restart of the worker.
            var log = new OutputLog(directory, 1000);
            log.appendText(pid, "x".repeat(200));
            log.appendText(pid, "end of " + pid);
        }

        try (Stream<Path> files = Files.list(directory)) {
            assertEquals(2, files.count());
        }
        for (String suffix : new String[] {"", ".1"}) {
            assertTrue(Files.size(directory.resolve(OutputLog.FILE_NAME + suffix)) < 1300);
        }
        String latest = Files.readString(directory.resolve(OutputLog.FILE_NAME));
        assertTrue(latest.contains("pid=100 <==") && latest.endsWith("end of 100"), latest);
    }
}
