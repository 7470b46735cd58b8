package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StoredStateTest {
    @TempDir
    private Path directory;

    /** The larger count causes a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void readsStateOfStoppedMemberOnlyIfItHasJoined(int valueCount) throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 1)) {
            cluster.commitValues("A", valueCount);
            List<Long> expectedState = cluster.getLog("A").getLocalState();
            Path memberDirectory = cluster.getDirectory("A").resolve(cluster.waitUntilVoting("A"));
            cluster.stop("A");
            assertEquals(List.of(expectedState), readStates(cluster, _ -> false));
            assertEquals(List.of(), readStates(cluster, _ -> true));

            // Under a new id, the directory equals that of a member that is still copying the log.
            Files.move(memberDirectory, memberDirectory.resolveSibling(MemberIds.generateId("A")));
            assertEquals(List.of(), readStates(cluster, _ -> false));
        }
    }

    @Test
    void ignoresReplacedMemberThatWasNotDeleted() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("B", 3);
            String replacedId = cluster.waitUntilVoting("A");
            cluster.stop("A");
            cluster.backUpDisk("A");
            cluster.commitValues("B", 3);
            cluster.wipeDisk("A");
            cluster.start("A");
            var request = new PeerRequest.GetStatus(Map.of());
            TestCluster.waitUntil(
                    "A has stored its admission",
                    () -> cluster.callVoter("A", request, PeerReply.Status.class)
                            .isVoting());
            cluster.stop("A");
            Files.move(
                    directory.resolve("A.backup/commit-log").resolve(replacedId),
                    cluster.getDirectory("A").resolve(replacedId));

            assertEquals(List.of(List.of(0L, 1L, 2L, 3L, 4L, 5L)), readStates(cluster, _ -> false));
            assertEquals(
                    List.of(),
                    readStates(cluster, command -> ByteBuffer.wrap(command).getLong() == 5));
        }
    }

    private static List<List<Long>> readStates(TestCluster cluster, Predicate<byte[]> isExcluded) throws IOException {
        return StoredState.readStates(
                cluster.getDirectory("A"), cluster.credentials.clusterId(), new ValueListMachine(), isExcluded);
    }
}
