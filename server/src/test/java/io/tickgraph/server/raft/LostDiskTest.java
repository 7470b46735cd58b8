package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Coordinators that return with an outdated, empty or corrupt disk lose no acknowledged entry. */
class LostDiskTest {
    @TempDir
    Path directory;

    /** Commits 100 values on all voters, backs up B and D, commits 100 more without C, and stops the voters. */
    private TestCluster createClusterWithLaggingC() throws Exception {
        var cluster = TestCluster.createRunning(directory, 4);
        cluster.start("observer");
        cluster.commitValues("A", 100);
        cluster.stop("A", "B", "C", "D");
        cluster.backUpDisk("B");
        cluster.backUpDisk("D");
        // Each of the three is needed for a quorum, so the backups keep their current member ids.
        cluster.start("A", "B", "D");
        cluster.commitValues("A", 100);
        cluster.assertAllValuesPresent("observer");
        cluster.stop("A", "B", "D");
        cluster.isolatedNames.add("observer");
        return cluster;
    }

    @Test
    void outdatedAndLaggingVotersElectNoLeader() throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            cluster.restoreDisk("B");
            cluster.start("B", "C");
            cluster.assertUnavailable("B");
            cluster.start("D");
            cluster.assertAllValuesPresent("B", "C", "D");
            cluster.commitValues("B", 1);
        }
    }

    @Test
    void emptyDiskDoesNotVote() throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            cluster.wipeDisk("B");
            cluster.start("B", "C", "D");
            cluster.assertUnavailable("C");
            cluster.start("A");
            cluster.assertAllValuesPresent("A", "B", "C", "D");
            cluster.waitUntilVoting("B");
            cluster.stop("A");
            cluster.commitValues("B", 1);
        }
    }

    @Test
    void severalEmptyDisksStartNoNewHistory() throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            for (String name : List.of("B", "C", "D")) {
                cluster.wipeDisk(name);
            }
            cluster.start("A", "B", "C", "D");
            assertFalse(cluster.bootstrap());
            cluster.assertUnavailable("B");
            assertFalse(cluster.findFiles("A", "log_").isEmpty());
        }
    }

    @Test
    void emptyDisksCreateNoClusterWithoutBootstrap() throws Exception {
        try (var cluster = new TestCluster(directory, 4)) {
            cluster.start("A", "B", "C", "D");
            cluster.assertUnavailable("A");
        }
    }

    @Test
    void twoOutdatedDisksAreDetectedByAWitness() throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            cluster.restoreDisk("B");
            cluster.restoreDisk("D");
            cluster.isolatedNames.remove("observer");
            cluster.start("B", "C", "D");
            TestCluster.waitUntil("the leader halts", () -> !cluster.haltReasons.isEmpty());
            assertTrue(cluster.haltReasons.getFirst().contains("outdated data directories"));
            assertEquals(Optional.empty(), cluster.read("observer"));
            cluster.stop("observer", "B", "C", "D");
            cluster.haltReasons.clear();
        }
    }

    @Test
    void clusterRestartsWithOneDiskMissing() throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            cluster.start("B", "C", "D");
            cluster.commitValues("C", 1);
            cluster.assertAllValuesPresent("B", "C", "D");
        }
    }

    @ParameterizedTest(name = "{0} {1}")
    @CsvSource({"corrupt,snapshot.", "delete,snapshot.", "corrupt,log_"})
    void damagedDiskDoesNotVoteAndIsRepaired(String damage, String fileNamePrefix) throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            List<Path> files = cluster.findFiles("B", fileNamePrefix);
            assertFalse(files.isEmpty());
            for (Path file : files) {
                if (damage.equals("delete")) {
                    Files.delete(file);
                } else {
                    byte[] content = Files.readAllBytes(file);
                    content[30] ^= 1;
                    Files.write(file, content);
                }
            }
            cluster.start("B", "C", "D");
            cluster.assertUnavailable("D");
            cluster.start("A");
            cluster.waitUntilVoting("B");
            cluster.assertAllValuesPresent("A", "B", "C", "D");
        }
    }

    @Test
    void runningVoterReplacesItsDeletedLog() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 5);
            String leader = cluster.waitForLeader();
            String oldId = cluster.waitUntilVoting(leader);
            FileUtils.deleteFully(cluster.getDirectory(leader).resolve(oldId));
            cluster.commitValues(leader, 5);
            assertNotEquals(oldId, cluster.waitUntilVoting(leader));
            cluster.assertAllValuesPresent("A", "B", "C", "D");
        }
    }
}
