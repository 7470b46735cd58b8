package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.LogPosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateTransferTest {
    @TempDir
    Path directory;

    @Test
    void retainsTheBatchesThatAreCommittedDuringATransfer() {
        var leader = new AppliedState<>(new ValueListMachine(), LogPosition.NONE, () -> {}, Assertions::fail);
        byte[] batch = AppliedState.BATCH_CODEC.encode(new AppliedState.CommandBatch(List.of()));
        long transferredIndex = leader.startTransfer().lineage().lastIndex();
        int batchCount = 10_000;
        for (int index = 0; index < batchCount; index++) {
            leader.applyBatch(new LoggedBatch(index, 1, batch));
        }

        assertEquals(
                batchCount, leader.createUpdateAfter(transferredIndex).batches().size());
    }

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
