package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file with valid checksums must be rejected if it has replaced another file. */
class ReplicaFileRegressionTest {
    private static final long RUN_KEY = 7;

    @TempDir
    Path directory;

    @Test
    void refusesValidRecordAtOffsetOfAnother() throws IOException {
        Files.write(directory.resolve("log"), encodeRecord(0));
        try (DiskFile file = new LocalDisk(directory).openFile("log")) {
            LogSegments.ScannedRecord scanned =
                    LogSegments.scanRecords(file, RUN_KEY).getFirst();
            assertEquals(
                    scanned.header(),
                    LogSegments.readRecord(file, scanned, RUN_KEY).decodeHeader());
            Files.write(directory.resolve("log"), encodeRecord(1));
            assertThrows(IOException.class, () -> LogSegments.readRecord(file, scanned, RUN_KEY));
        }
    }

    private static byte[] encodeRecord(int shard) {
        var header = new LogRecord.Header(shard, 0, LogPosition.INITIAL, new LogPosition(0, 1));
        return LogRecord.allocateInputs(new long[0], new int[0], new int[0], new long[0])
                .finishRecord(RUN_KEY, header)
                .bytes();
    }
}
