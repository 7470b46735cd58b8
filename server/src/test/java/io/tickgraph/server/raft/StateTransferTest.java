package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateTransferTest {
    @TempDir
    Path directory;

    @Test
    void transferThatOutlastsTheRequestTimeoutIsNotRepeated() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 1)) {
            cluster.commitValues("A", 2 * TestCluster.SNAPSHOT_INTERVAL_ENTRIES);
            // After a restart, the leader lacks the batches that its snapshot replaces.
            cluster.stop("A");
            cluster.start("A");
            cluster.commitValues("A", 1);
            cluster.stateTransferDelay = Duration.ofSeconds(3);

            cluster.start("observer");
            cluster.assertAllValuesPresent("observer");

            assertEquals(1, cluster.stateTransferCount.get());
        }
    }
}
