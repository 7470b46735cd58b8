package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    @Test
    void sweepIdDoesNotFollowCloneWithEqualInodeNumber(@TempDir Path directory) throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        String sweepId = new RunStore(original, "graph").readSweepId();
        Path renamed = Files.move(original, directory.resolve("renamed"));
        assertEquals(sweepId, new RunStore(renamed, "graph").readSweepId());
        Path link = Files.createSymbolicLink(directory.resolve("link"), renamed);
        assertEquals(sweepId, new RunStore(link, "graph").readSweepId());

        // A snapshot's directory has the recorded inode number, on another device.
        Path clone = Files.createDirectory(directory.resolve("clone"));
        List<String> lines = new ArrayList<>(Files.readAllLines(renamed.resolve(".sweep-id")));
        lines.set(1, Files.getAttribute(clone, "unix:ino").toString());
        Files.write(clone.resolve(".sweep-id"), lines);
        assertNotEquals(sweepId, new RunStore(clone, "graph").readSweepId());
        assertEquals(sweepId, new RunStore(renamed, "graph").readSweepId());
    }

    @Test
    void renamedDirectoryKeepsSweepIdIfACopyTakesItsName(@TempDir Path directory) throws IOException {
        Path study = Files.createDirectory(directory.resolve("study"));
        String sweepId = new RunStore(study, "graph").readSweepId();
        Path renamed = Files.move(study, directory.resolve("study-v1"));
        Files.copy(renamed.resolve(".sweep-id"), Files.createDirectory(study).resolve(".sweep-id"));

        assertEquals(sweepId, new RunStore(renamed, "graph").readSweepId());
        assertNotEquals(sweepId, new RunStore(study, "graph").readSweepId());
    }
}
