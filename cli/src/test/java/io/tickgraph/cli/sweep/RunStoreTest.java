package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunStoreTest {
    @Test
    void sweepIdFollowsRenameButNotCopy(@TempDir Path directory) throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        String sweepId = new RunStore(original, "graph").readSweepId();
        PathUtils.copyDirectory(original, directory.resolve("copy"));
        Path renamed = Files.move(original, directory.resolve("renamed"));

        assertNotEquals(sweepId, new RunStore(directory.resolve("copy"), "graph").readSweepId());
        assertEquals(sweepId, new RunStore(renamed, "graph").readSweepId());
    }
}
