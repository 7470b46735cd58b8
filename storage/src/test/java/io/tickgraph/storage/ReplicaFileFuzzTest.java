package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.BatchSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Truncates files, flips bits and overwrites length fields, at every offset. */
class ReplicaFileFuzzTest {
    private static final long RUN_KEY = 7;
    private static final int RECORD_COUNT = 3;

    @TempDir
    Path directory;

    @Test
    void omitsEveryMutatedLogRecord() throws IOException {
        var segment = new ByteArrayOutputStream();
        for (int shard = 0; shard < RECORD_COUNT; shard++) {
            var header = new LogRecord.Header(shard, 0, LogPosition.INITIAL, new LogPosition(0, shard));
            segment.write(LogRecord.allocateInputs(new long[] {1}, new int[] {1, 2}, new int[] {5, 9}, new long[0])
                    .finishRecord(RUN_KEY, header)
                    .bytes());
        }
        List<LogSegments.ScannedRecord> intact = scanSegment(segment.toByteArray());
        assertEquals(RECORD_COUNT, intact.size());
        for (byte[] mutation : listMutations(segment.toByteArray())) {
            List<LogSegments.ScannedRecord> scanned = scanSegment(mutation);
            assertTrue(scanned.size() < RECORD_COUNT && intact.containsAll(scanned), scanned::toString);
        }
    }

    @Test
    void refusesEveryMutatedCheckpoint() throws IOException {
        var position = new LogPosition(3, 4);
        var header = new CheckpointFile.Header(RUN_KEY, 0, position, 0, BatchSet.EMPTY, List.of());
        try (DiskFile file = new LocalDisk(directory).createFile("checkpoint")) {
            CheckpointFile.writeCheckpoint(DiskStreams.openOutput(file), header, output -> output.write(new byte[100]));
            CheckpointFile.sealFile(file);
        }
        byte[] intact = Files.readAllBytes(directory.resolve("checkpoint"));
        assertEquals(position, verifyCheckpoint(intact));
        for (byte[] mutation : listMutations(intact)) {
            assertThrows(
                    IOException.class, () -> verifyCheckpoint(mutation), "offset=" + Arrays.mismatch(intact, mutation));
        }
    }

    private List<LogSegments.ScannedRecord> scanSegment(byte[] content) throws IOException {
        try (DiskFile file = openContent(content)) {
            return LogSegments.scanRecords(file, RUN_KEY);
        }
    }

    private LogPosition verifyCheckpoint(byte[] content) throws IOException {
        try (DiskFile file = openContent(content)) {
            return CheckpointFile.verifyBlocks(file, RUN_KEY, 0);
        }
    }

    private DiskFile openContent(byte[] content) throws IOException {
        Files.write(directory.resolve("input"), content);
        return new LocalDisk(directory).openFile("input");
    }

    private static List<byte[]> listMutations(byte[] intact) {
        var mutations = new ArrayList<byte[]>();
        for (int offset = 0; offset < intact.length; offset++) {
            mutations.add(Arrays.copyOf(intact, offset));
            mutations.add(intact.clone());
            mutations.getLast()[offset] ^= (byte) (1 << (offset % Byte.SIZE));
            for (int value : new int[] {0, -1, Integer.MAX_VALUE}) {
                mutations.add(ByteBuffer.wrap(intact.clone())
                        .putInt(Math.min(offset, intact.length - Integer.BYTES), value)
                        .array());
            }
        }
        mutations.removeIf(mutation -> Arrays.equals(mutation, intact));
        return mutations;
    }
}
