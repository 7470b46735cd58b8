package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.engine.BatchSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredCheckpointTest {
    private static final String PATH = "checkpoint";

    @TempDir
    Path directory;

    /** A checkpoint whose tick is uncommitted must not be usable, even under the installed checkpoint's name. */
    @Test
    void refusesCheckpointUntilItHasItsCommitMarker() throws IOException {
        var disk = new LocalDisk(directory);
        byte[] state = {1, 2, 3};
        var header = new CheckpointFile.Header(1, 0, new LogPosition(7, 7), 0, BatchSet.EMPTY, List.of());
        try (DiskFile file = disk.createFile(PATH)) {
            CheckpointFile.writeCheckpoint(DiskStreams.openOutput(file), header, output -> output.write(state));
            assertThrows(IOException.class, () -> StoredCheckpoint.open(disk, PATH));
            CheckpointFile.sealFile(file);
        }

        try (StoredCheckpoint checkpoint = StoredCheckpoint.open(disk, PATH)) {
            assertEquals(header.position(), checkpoint.verifyBlocks(1, 0));
            assertArrayEquals(state, checkpoint.openReader(1, 0).state().readAllBytes());
        }
    }
}
