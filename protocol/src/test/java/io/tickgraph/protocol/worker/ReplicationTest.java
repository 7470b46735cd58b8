package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Delivers, repeats, reorders and loses single messages between a source and its follower. */
class ReplicationTest {
    private ReplicaNode source;
    private ReplicaNode target;

    @BeforeEach
    void openNodes(@TempDir Path root) throws IOException {
        source = new ReplicaNode(root, ReplicaNode.SOURCE);
        target = new ReplicaNode(root, ReplicaNode.FOLLOWER);
    }

    @AfterEach
    void closeNodes() {
        source.close();
        target.close();
    }

    @Test
    void restartsSubscriptionOnceAfterReorderedRecords() {
        subscribeFollower();
        PeerMessage.Records first = sendTicks(0, 1);
        PeerMessage.Records second = sendTicks(2, 3);
        List.of(second, second, first, first).forEach(target.follower::handleRecords);
        assertLastTick(1);
        assertEquals(1, deliverSubscriptions());
        deliverRecords();
        assertLastTick(3);
    }

    @Test
    void repeatsLostRecordsOnlyAfterTheirTimeout() {
        subscribeFollower();
        sendTicks(0, 1);
        target.environment.runFor(200);
        deliverSubscriptions();
        deliverRecords();
        assertLastTick(-1);
        source.environment.runFor(600);
        target.environment.runFor(200);
        deliverSubscriptions();
        deliverRecords();
        assertLastTick(1);
    }

    @Test
    void repeatsNoRecordsThatMayStillBeQueued() {
        subscribeFollower();
        sendTicks(0, 1);
        source.environment.queuedBytes = 500_000;
        source.environment.runFor(600);
        target.environment.runFor(200);
        assertEquals(1, deliverSubscriptions());
        deliverRecords();
        assertLastTick(-1);
    }

    @Test
    void waitsForSpaceInSendQueue() {
        subscribeFollower();
        source.environment.queuedBytes = 64 << 20;
        source.appendTicks(0, 1);
        source.environment.runFor(1000);
        deliverRecords();
        assertLastTick(-1);
        source.environment.queuedBytes = 0;
        source.environment.runFor(200);
        deliverRecords();
        assertLastTick(1);
    }

    @Test
    void dropsForkedReplicaOnlyOnceItsTickIsCommitted() {
        source.appendTicks(0, 1);
        target.appendRecord(LogPosition.INITIAL, new LogPosition(0, 5));
        subscribeFollower();
        assertEquals(List.of(), source.environment.sentMessages);
        source.commitTick(0);
        subscribeFollower();
        PeerMessage.RejectCursor rejection =
                source.environment.takeMessages(PeerMessage.RejectCursor.class).getFirst();
        target.follower.handleRejection("former source", rejection);
        assertEquals(0, target.replica.getLastPosition().tick());
        target.follower.handleRejection(ReplicaNode.SOURCE, rejection);
        subscribeFollower();
        deliverRecords();
        target.follower.handleRejection(ReplicaNode.SOURCE, rejection);
        assertLastTick(1);
    }

    @Test
    void catchesUpByCheckpointAndStoredLogDespiteLostAndRepeatedChunks() throws IOException {
        offerCheckpoint();
        assertEquals(1, takeChunks().size());
        target.environment.runFor(500);
        for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
            PeerMessage.Chunk chunk = takeChunks().getFirst();
            target.downloader.handleChunk(ReplicaNode.SOURCE, chunk);
            target.downloader.handleChunk(ReplicaNode.SOURCE, chunk);
        }
        target.environment.runFor(0);
        assertLastTick(3);
        subscribeFollower();
        deliverRecords();
        assertLastTick(5);
    }

    @Test
    void installsNoCheckpointWithDamagedChunk() throws IOException {
        offerCheckpoint();
        for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
            PeerMessage.Chunk chunk = takeChunks().getFirst();
            chunk.data()[1000] ^= (byte) (chunkIndex % 2);
            target.downloader.handleChunk(ReplicaNode.SOURCE, chunk);
        }
        target.environment.runFor(0);
        assertLastTick(-1);
        assertEquals(List.of(), target.listFiles());
    }

    @Test
    void discardsSupersededDownloadWhileItStoresChunk() throws IOException {
        offerCheckpoint();
        target.downloader.handleChunk(ReplicaNode.SOURCE, takeChunks().getFirst());
        source.installCheckpoint(5);
        deliverOffers();
        for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
            target.downloader.handleChunk(ReplicaNode.SOURCE, takeChunks().getFirst());
        }
        target.environment.runFor(0);
        assertLastTick(5);
        assertEquals(List.of("checkpoint-0"), target.listFiles());
    }

    /** An absent member has the role {@code STORAGE} too, and must not take a turn from the standby's replacement. */
    @ParameterizedTest
    @CsvSource({"STORAGE, 2", "STANDBY, 3"})
    void skipsOneFollowerOfCheckpointUnlessShardHasStandby(Role role, int expectedOfferCount) throws IOException {
        var cursor = new PeerMessage.Cursor(ReplicaNode.SHARD, LogPosition.INITIAL, -1, true);
        for (String address : source.replaceFollowers(role, Role.STORAGE, Role.STORAGE)) {
            source.sender.handleSubscribe(address, new PeerMessage.Subscribe(source.run.generation(), List.of(cursor)));
        }
        source.appendTicks(0, 5);
        source.commitTick(5);
        source.environment.runFor(100);
        source.installCheckpoint(3);
        source.environment.runFor(100);
        assertEquals(
                expectedOfferCount,
                source.environment
                        .takeMessages(PeerMessage.CheckpointOffer.class)
                        .size());
    }

    /** Leaves the source with a checkpoint at tick 3, and with ticks 4 and 5 on disk only. */
    private void offerCheckpoint() throws IOException {
        source.appendTicks(0, 5);
        source.commitTick(5);
        source.installCheckpoint(3);
        source.environment.runFor(100);
        source.store.evictRecords(ReplicaNode.SHARD);
        subscribeFollower();
        deliverOffers();
    }

    private void deliverOffers() {
        source.environment.runFor(0);
        source.environment
                .takeMessages(PeerMessage.CheckpointOffer.class)
                .forEach(offer -> target.downloader.handleOffer(ReplicaNode.SOURCE, offer));
    }

    private List<PeerMessage.Chunk> takeChunks() {
        target.environment.runFor(10);
        target.environment
                .takeMessages(PeerMessage.ChunkRequest.class)
                .forEach(request -> source.server.handleRequest(ReplicaNode.FOLLOWER, request));
        source.environment.runFor(40);
        return source.environment.takeMessages(PeerMessage.Chunk.class);
    }

    private PeerMessage.Records sendTicks(int firstTick, int lastTick) {
        source.appendTicks(firstTick, lastTick);
        source.sender.sendPendingRecords();
        return source.environment.takeMessages(PeerMessage.Records.class).getFirst();
    }

    private void subscribeFollower() {
        target.follower.subscribeShards(List.of(ReplicaNode.SHARD), true);
        deliverSubscriptions();
    }

    private int deliverSubscriptions() {
        List<PeerMessage.Subscribe> subscriptions = target.environment.takeMessages(PeerMessage.Subscribe.class);
        subscriptions.forEach(subscribe -> source.sender.handleSubscribe(ReplicaNode.FOLLOWER, subscribe));
        return subscriptions.size();
    }

    private void deliverRecords() {
        source.environment.runFor(0);
        source.environment.takeMessages(PeerMessage.Records.class).forEach(target.follower::handleRecords);
    }

    private void assertLastTick(int expectedTick) {
        assertEquals(ReplicaNode.getPosition(expectedTick), target.replica.getLastPosition());
    }
}
