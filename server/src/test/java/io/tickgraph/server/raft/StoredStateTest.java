package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
    void readsStateOfStoppedMember(int valueCount) throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 1)) {
            cluster.commitValues("A", valueCount);
            Optional<List<Long>> expectedState = Optional.of(cluster.getLog("A").getLocalState());
            cluster.stop("A");
            Path memberDirectory = cluster.getDirectory("A");
            long clusterId = cluster.credentials.clusterId();
            assertEquals(
                    expectedState,
                    StoredState.readState(memberDirectory, clusterId, new ValueListMachine(), _ -> false));
            assertEquals(
                    Optional.empty(),
                    StoredState.readState(memberDirectory, clusterId, new ValueListMachine(), _ -> true));
        }
    }
}
