package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.worker.replica.PinnedRecords;
import io.tickgraph.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaStoreTest {
    @TempDir
    private Path root;

    private ReplicaNode node;

    @BeforeEach
    void openNode() throws IOException {
        node = new ReplicaNode(root, ReplicaNode.SOURCE);
    }

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void refusesRepeatedSkippedAndForkedRecords() {
        node.appendTicks(0, 1);
        assertFalse(node.appendRecord(getPosition(0), getPosition(1)));
        assertFalse(node.appendRecord(getPosition(2), getPosition(3)));
        assertFalse(node.appendRecord(new LogPosition(1, 5), getPosition(2)));
        assertEquals(getPosition(1), node.replica.getLastPosition());
    }

    @Test
    void contradictsPositionInTickThatShardSleptThrough() {
        node.appendTicks(0, 0);
        node.appendRecord(getPosition(0), getPosition(9));
        assertTrue(node.replica.contradicts(getPosition(4)));
        assertFalse(node.replica.contradicts(getPosition(0)));
        assertFalse(node.replica.contradicts(getPosition(10)));
    }

    @Test
    void reportsOnlyWrittenRecordsAsDurable() throws IOException {
        appendDurably(0, 2);
        node.appendTicks(3, 4);
        assertEquals(2, node.getDurableTick());
        assertEquals(getPosition(1), node.store.getDurablePosition(0, 1));
        restartNode();
        assertEquals(getPosition(2), node.replica.getLastPosition());
    }

    @Test
    void continuesInNewSegmentAfterFailedWrite() throws IOException {
        appendDurably(0, 0);
        Files.delete(node.resolveFile("log-0"));
        appendDurably(1, 1);
        assertEquals(0, node.getDurableTick());
        assertNotEquals("", node.store.getLog().getStorageError());
        node.environment.runFor(1000);
        assertEquals(List.of("log-1"), node.listFiles());
        assertEquals("", node.store.getLog().getStorageError());
    }

    @Test
    void recoversOnlyRecordsBeforeDamagedOne() throws IOException {
        appendDurably(0, 4);
        byte[] segment = Files.readAllBytes(node.resolveFile("log-0"));
        segment[segment.length / 2] ^= 1;
        Files.write(node.resolveFile("log-0"), segment);
        restartNode();
        assertEquals(getPosition(1), node.replica.getLastPosition());
    }

    @Test
    void recoversNoRecordOfDiscardedTail() throws IOException {
        appendDurably(0, 5);
        restartNode(new Progress.Discard(2, 4));
        assertEquals(getPosition(2), node.replica.getLastPosition());
        appendDurably(3, 3);
        restartNode(new Progress.Discard(2, 4));
        assertEquals(getPosition(3), node.replica.getLastPosition());
    }

    @Test
    void deletesSegmentOnlyAfterCheckpointAndLastReader() throws Exception {
        appendDurably(0, 2);
        node.environment.runFor(3000);
        appendDurably(3, 4);
        node.commitTick(4);
        node.store.evictRecords(0);
        PinnedRecords pinned = node.store.pinRecords(0, -1, 1, Long.MAX_VALUE);
        node.installCheckpoint(3);
        node.environment.runFor(0);

        assertEquals(
                getPosition(0),
                pinned.readers().getFirst().call().decodeHeader().position());
        pinned.release().run();
        node.environment.runFor(0);
        assertEquals(List.of("checkpoint-0", "log-1"), node.listFiles());
        restartNode();
        assertEquals(getPosition(3), node.replica.getCheckpoint());
        assertEquals(4, node.getDurableTick());
    }

    @Test
    void keepsNewerOfTwoConcurrentCheckpoints() throws IOException {
        node.appendTicks(0, 5);
        node.installCheckpoint(4);
        node.installCheckpoint(2);
        restartNode();
        assertEquals(getPosition(4), node.replica.getCheckpoint());
    }

    @Test
    void dropsCheckpointWhoseInstallationWasInProgress() throws IOException {
        node.installCheckpoint(4);
        node.store.dropReplica(0);
        node.environment.runFor(0);
        assertEquals(LogPosition.INITIAL, node.replica.getLastPosition());
        assertEquals(List.of(), node.listFiles());
    }

    private static LogPosition getPosition(int tick) {
        return ReplicaNode.getPosition(tick);
    }

    private void appendDurably(int firstTick, int lastTick) {
        node.appendTicks(firstTick, lastTick);
        node.environment.runFor(100);
    }

    private void restartNode(Progress.Discard... discards) throws IOException {
        node.close();
        node = new ReplicaNode(root, ReplicaNode.SOURCE, discards);
    }
}
