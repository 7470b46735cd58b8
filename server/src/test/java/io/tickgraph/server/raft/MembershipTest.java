package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
    @TempDir
    Path directory;

    @Test
    void restartedVoterJoinsUnderANewId() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            for (String name : cluster.getVoterNames()) {
                String oldId = cluster.waitUntilVoting(name);
                cluster.commitValues(name, 20);
                cluster.stop(name);
                cluster.start(name);
                assertNotEquals(oldId, cluster.waitUntilVoting(name));
            }
            cluster.assertAllValuesPresent(cluster.getVoterNames());
        }
    }

    @Test
    void abandonedReplacementDoesNotBlockTheNextOne() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            String leader = cluster.waitForLeader();
            String follower = leader.equals("A") ? "B" : "A";
            String oldId = cluster.waitUntilVoting(follower);
            cluster.stop(follower);
            var request = new PeerRequest.ReplaceVoter(
                    LogPosition.NONE, MemberIds.generateId(follower), cluster.getAddress(follower), 0);
            cluster.callVoter(leader, request, PeerReply.Accepted.class);
            cluster.start(follower);
            // The commits keep the leader busy.
            TestCluster.waitUntil("the old member is deleted", () -> {
                cluster.commitValues(leader, 1);
                return !Files.exists(cluster.getDirectory(follower).resolve(oldId));
            });
            assertNotEquals(oldId, cluster.waitUntilVoting(follower));
        }
    }

    @Test
    void newMemberThatMissedItsAdmissionIsPartOfTheQuorum() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("B", 100);
            String oldId = cluster.waitUntilVoting("A");
            cluster.dropsAdmissions = true;
            cluster.stop("A");
            cluster.commitValues("B", 1);
            cluster.start("A");
            TestCluster.waitUntil("the others replace " + oldId, () -> {
                List<String> voterIds = cluster.fetchVoterIds(cluster.waitForLeader());
                return !voterIds.isEmpty() && !voterIds.contains(oldId);
            });

            cluster.stop(cluster.getVoterNames());
            cluster.dropsAdmissions = false;
            cluster.start("A", "C", "D");

            cluster.commitValues("A", 1);
            cluster.assertAllValuesPresent("A", "C", "D");
        }
    }

    @Test
    void voterKeepsItsIdIfTheQuorumNeedsIt() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 5);
            String oldId = cluster.waitUntilVoting("B");
            cluster.stop("A", "B");
            cluster.start("B");
            assertEquals(oldId, cluster.waitUntilVoting("B"));
            cluster.assertAllValuesPresent("B");
        }
    }

    @Test
    void replacementAtAnotherAddressBecomesAVoter() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 50);
            cluster.stop("D");
            cluster.wipeDisk("D");
            cluster.assignNewAddress("D");
            cluster.start("D");
            cluster.waitUntilVoting("D");
            String leader = cluster.waitForLeader();
            cluster.stop(leader.equals("D") ? "A" : leader);
            cluster.commitValues("D", 5);
            cluster.assertAllValuesPresent("D");
        }
    }

    @Test
    void replacedMachineDoesNotTakeTheVoteOfItsStoppedReplacement() throws Exception {
        try (var cluster = new TestCluster(directory, 4)) {
            HostAndPort formerAddress = cluster.getAddress("D");
            cluster.assignNewAddress("D");
            cluster.configRevision = 1;
            cluster.start(cluster.getVoterNames());
            assertTrue(cluster.bootstrap());
            cluster.stop("D");
            var request = new PeerRequest.ReplaceVoter(LogPosition.NONE, MemberIds.generateId("D"), formerAddress, 0);

            // The request is repeated if the leader changes meanwhile.
            TestCluster.waitUntil(
                    "the leader refuses the request",
                    () -> assertThrows(
                                    IOException.class,
                                    () -> cluster.callVoter(cluster.waitForLeader(), request, PeerReply.Accepted.class))
                            .toString()
                            .contains("has been replaced"));

            // An older configuration with the current address is still accepted.
            cluster.configRevision = 0;
            cluster.start("D");
            cluster.waitUntilVoting("D");
        }
    }

    @Test
    void sixVotersTolerateTwoFailures() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 6)) {
            cluster.stop("A", "B");
            cluster.commitValues("C", 5);
            cluster.wipeDisk("A");
            cluster.wipeDisk("B");
            cluster.start("A", "B");
            cluster.waitUntilVoting("A");
            cluster.waitUntilVoting("B");
            cluster.stop("C", "D");
            cluster.assertAllValuesPresent("A", "B");
        }
    }

    @Test
    void singleVoterRestartsFromSnapshotAndLog() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 1)) {
            cluster.commitValues("A", 50);
            cluster.stop("A");
            cluster.start("A");
            cluster.assertAllValuesPresent("A");
        }
    }

    @Test
    void votesSlowerThanTheElectionTimeoutStillElectALeader() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.start("observer");
            cluster.voteDelay = RatisProperties.MAX_ELECTION_TIMEOUT.plusMillis(100);
            cluster.stop(cluster.waitForLeader());
            cluster.commitValues("observer", 1);
            cluster.assertAllValuesPresent("observer");
        }
    }
}
