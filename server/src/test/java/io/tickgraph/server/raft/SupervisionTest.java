package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pauses and stalled disks are not taken for failed members, and a bootstrap outlasts real failures. */
class SupervisionTest {
    @TempDir
    Path directory;

    @Test
    void pauseOfTheProcessExpiresNoTimeout() {
        var nanos = new AtomicLong();
        var timeout = new ObservedTimeout(Duration.ofSeconds(3), nanos::get);

        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        int pollCount = 0;
        while (!timeout.pollExpiry()) {
            nanos.addAndGet(Duration.ofMillis(100).toNanos());
            pollCount++;
        }

        assertEquals(25, pollCount);
    }

    @Test
    void blockedFileOperationOfRatisIsDetected() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
        var read = new FutureTask<>(() -> {
            FileUtils.newInputStream(pipe.toFile()).close();
            return true;
        });
        Thread.ofPlatform().daemon().start(read);

        TestCluster.waitUntil("the thread waits", DiskWaits::isAnyRatisThreadWaiting);
        Files.newOutputStream(pipe).close();

        assertTrue(read.get());
        TestCluster.waitUntil("no thread waits", () -> !DiskWaits.isAnyRatisThreadWaiting());
    }

    @Test
    void bootstrapElectsALeaderAfterHalfOfTheMembersWereLost() throws Exception {
        try (var cluster = new TestCluster(directory, 4)) {
            cluster.isolatedNames.addAll(List.of(cluster.getVoterNames()));
            cluster.start(cluster.getVoterNames());
            var bootstrap = new FutureTask<>(cluster::bootstrap);
            Thread.ofPlatform().daemon().start(bootstrap);
            for (String name : cluster.getVoterNames()) {
                TestCluster.waitUntil(name + " has a member", () -> hasMember(cluster, name));
            }
            Thread.sleep(500); // The last reply reaches the bootstrap, which would otherwise repeat its request.
            cluster.stop("A", "B");
            cluster.start("A", "B");

            cluster.isolatedNames.clear();

            assertTrue(bootstrap.get());
            cluster.commitValues("A", 1);
        }
    }

    @Test
    void bootstrapReplacesUnusedLogsThatAreTooFewForAQuorum() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 2)) {
            cluster.stop("A", "B");
            cluster.wipeDisk("B");
            cluster.start("A", "B");

            assertTrue(cluster.bootstrap());
            cluster.commitValues("A", 1);

            cluster.stop("A", "B");
            cluster.wipeDisk("B");
            Files.deleteIfExists(WitnessFile.getPath(cluster.getDirectory("A")));
            cluster.start("A", "B");
            assertFalse(cluster.bootstrap());
        }
    }

    @Test
    void interruptedDeletionOfAMemberIsCompleted() throws Exception {
        try (var cluster = new TestCluster(directory, 1)) {
            Path remainder = cluster.getDirectory("A").resolve(MemberIds.generateId("A") + ".deleted");
            Files.createFile(Files.createDirectories(remainder).resolve("log_0-1"));

            cluster.start("A");

            assertFalse(Files.exists(remainder));
        }
    }

    private static boolean hasMember(TestCluster cluster, String name) throws IOException {
        return !cluster.callVoter(name, new PeerRequest.GetStatus(Map.of()), PeerReply.Status.class)
                .memberIds()
                .isEmpty();
    }
}
