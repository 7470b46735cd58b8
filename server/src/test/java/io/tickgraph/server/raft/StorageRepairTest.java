package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full disk or a power loss can hit every voter at once, so no voter may depend on another for these repairs. */
class StorageRepairTest {
    @TempDir
    Path directory;

    @ParameterizedTest(name = "{0} after {1} commits")
    @CsvSource({"raft-meta,5", "raft-meta.conf,5", "raft-meta.conf,300"})
    void votersRestartAfterAFailedWriteEmptiedAFile(String fileName, int commitCount) throws Throwable {
        try (TestCluster cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", commitCount);

            assertRecoversFrom(cluster, fileName, file -> {
                Files.delete(file);
                Files.createFile(file);
            });
        }
    }

    @Test
    void votersRestartAfterACrashBetweenTheRenamesOfASnapshot() throws Throwable {
        try (TestCluster cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 1500);
            assertRecoversFrom(cluster, "raft-meta", file -> {
                Path snapshotDirectory = file.resolveSibling("../sm").normalize();
                Files.move(snapshotDirectory, snapshotDirectory.resolveSibling("sm.tmp20250101-000000_000"));
            });
        }
    }

    @Test
    void votersIgnoreAnOutdatedConfigurationFile() throws Throwable {
        try (TestCluster cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 5);
            byte[] outdated = Files.readAllBytes(findOnlyFile(cluster, cluster.waitForLeader(), "raft-meta.conf"));
            for (String name : List.of("B", "C")) {
                cluster.stop(name);
                cluster.wipeDisk(name);
                cluster.start(name);
                cluster.waitUntilVoting(name);
            }
            // The segments with the replacements of B and C are purged.
            cluster.commitValues("A", 1500);

            assertRecoversFrom(cluster, "raft-meta.conf", file -> Files.write(file, outdated));
        }
    }

    @ParameterizedTest(name = "sector {0} of the entry is missing")
    @CsvSource({"0", "2"})
    void votersRestartAfterATornAppend(int missingSector) throws Throwable {
        try (TestCluster cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 5);

            assertRecoversFrom(cluster, "log_inprogress_\\d+", file -> appendTornEntry(file, missingSector));
        }
    }

    private static void assertRecoversFrom(TestCluster cluster, String fileNamePattern, ThrowingConsumer<Path> damage)
            throws Throwable {
        String[] names = cluster.getVoterNames();
        cluster.assertAllValuesPresent(names);
        for (String name : names) {
            TestCluster.waitUntil(
                    name + " has applied an entry",
                    () -> cluster.findFiles(name, "raft-meta.conf").stream()
                            .anyMatch(file -> file.endsWith("raft-meta.conf")));
        }
        cluster.stop(names);
        for (String name : names) {
            damage.accept(findOnlyFile(cluster, name, fileNamePattern));
        }

        cluster.start(names);

        cluster.commitValues("A", 1);
        cluster.assertAllValuesPresent(names);
    }

    private static Path findOnlyFile(TestCluster cluster, String name, String fileNamePattern) throws IOException {
        List<Path> files = cluster.findFiles(name, "").stream()
                .filter(file -> file.getFileName().toString().matches(fileNamePattern))
                .toList();
        assertEquals(1, files.size(), "files of " + name + ": " + files);
        return files.getFirst();
    }

    /** Appends an entry with a payload of 2,048 bytes, and the preallocated zeros that closing the segment removed. */
    private static void appendTornEntry(Path file, int missingSector) throws IOException {
        var tail = new byte[8192];
        Arrays.fill(tail, 0, 2054, (byte) 0x10);
        tail[0] = (byte) 0x80;
        int sectorEnd = (missingSector + 1) * 512 - (int) (Files.size(file) % 512);
        Arrays.fill(tail, Math.max(0, sectorEnd - 512), sectorEnd, (byte) 0);
        Files.write(file, tail, StandardOpenOption.APPEND);
    }
}
