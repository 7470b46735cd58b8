package io.tickgraph.server.raft;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** With {@code isNeededForQuorum}, the current voter starts its stored member instead of replacing it. */
    @ParameterizedTest(name = "isNeededForQuorum={0}")
    @ValueSource(booleans = {false, true})
    void currentVoterKeepsItsLogBesideAHistoryThatHasOvertakenIt(boolean isNeededForQuorum) throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            cluster.stop("observer");
            cluster.restoreDisk("B");
            cluster.restoreDisk("D");
            cluster.start("B", "C", "D");
            for (long value = 1000; value < 1150; value++) {
                long newValue = value;
                TestCluster.waitUntil(
                        "a commit", () -> cluster.propose("B", newValue).isPresent());
            }
            List<Path> snapshots = cluster.findFiles("A", "snapshot.");
            if (isNeededForQuorum) {
                cluster.stop("B", "C", "D");
                cluster.start("B", "C", "A");
                cluster.assertUnavailable("B");
                cluster.stop("A", "B", "C");
            } else {
                cluster.start("A");
                TestCluster.waitUntil("the leader halts", () -> !cluster.haltReasons.isEmpty());
                assertEquals(Optional.empty(), cluster.read("A"));
                cluster.stop("A", "B", "C", "D");
            }
            cluster.haltReasons.clear();

            assertTrue(snapshots.stream().allMatch(Files::exists), "snapshots=" + snapshots);
        }
    }

    /** Expected to fail: see journal/bugs/known-k1-two-outdated-coordinators.md. */
    @Test
    void outdatedVotersWithoutAWitnessLoseNoCommit() throws Exception {
        try (var cluster = createClusterWithLaggingC()) {
            cluster.stop("observer");
            cluster.restoreDisk("B");
            cluster.restoreDisk("D");
            cluster.start("B", "C", "D");
            cluster.waitForLeader();

            expectFailure(AssertionError.class, "state of B", () -> cluster.assertAllValuesPresent("B"));
        }
    }

    @Test
    void bootstrapRefusesExchangedDirectories() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 2)) {
            cluster.stop("A", "B");
            Files.move(directory.resolve("A"), directory.resolve("moved"));
            Files.move(directory.resolve("B"), directory.resolve("A"));
            Files.move(directory.resolve("moved"), directory.resolve("B"));
            cluster.start("A", "B");

            String message = String.valueOf(
                    assertThrows(IOException.class, cluster::bootstrap).getMessage());

            assertTrue(message.contains("has the data directory of"), message);
        }
    }

    @Test
    void bootstrapRefusesAVoterThatHasSeenCommits() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 1)) {
            cluster.commitValues("A", 1);
            cluster.stop("A");
            FileUtils.deleteFully(cluster.getDirectory("A"));
            cluster.start("A");

            assertThrows(IOException.class, cluster::bootstrap);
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
