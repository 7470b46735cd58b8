package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tickgraph.protocol.Message.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One process sends to its peers through a simulated link with a FIFO queue. */
class PacerTest {
    private static final long STEP_NANOS = MICROSECONDS.toNanos(100);
    private static final byte[] MEGABYTE = new byte[1_000_000];

    private long nowNanos;
    private final Pacer pacer = new Pacer(() -> nowNanos);
    private final ByteBuf buffer = Unpooled.buffer(1 << 20);
    private List<SimulatedPeer> peers = createPeers(4);
    private long bytesPerSecond = 12_500_000;
    private long roundTripNanos = MICROSECONDS.toNanos(500);
    private long linkIdleAtNanos;
    private long maxQueueDelayNanos;

    private record Acknowledgement(int sequenceNumber, long arrivalNanos) {}

    private final class SimulatedPeer implements Pacer.Link {
        final SendQueue queue = new SendQueue(pacer::getRun);
        final UnacknowledgedChunks chunks = new UnacknowledgedChunks();
        final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
        boolean isPaused;

        @Override
        public SendQueue getQueue() {
            return queue;
        }

        @Override
        public UnacknowledgedChunks getChunks() {
            return chunks;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void writeFrames(int maxBytes, Consumer<ByteBuf> writer) {
            writer.accept(buffer.clear());
            assertTrue(buffer.readableBytes() <= maxBytes);
            linkIdleAtNanos = Math.max(nowNanos, linkIdleAtNanos) + SECONDS.toNanos(maxBytes) / bytesPerSecond;
            maxQueueDelayNanos = Math.max(maxQueueDelayNanos, linkIdleAtNanos - nowNanos);
            long request = buffer.getLong(buffer.writerIndex() - Frames.HEADER_BYTES);
            assertEquals(Frames.Type.ACKNOWLEDGEMENT_REQUEST, Frames.getType(request));
            acknowledgements.add(new Acknowledgement(Frames.getArgument(request), linkIdleAtNanos + roundTripNanos));
        }

        void deliverAcknowledgements() {
            while (!isPaused
                    && !acknowledgements.isEmpty()
                    && acknowledgements.element().arrivalNanos() <= nowNanos) {
                pacer.handleAcknowledgement(this, acknowledgements.remove().sequenceNumber());
            }
        }
    }

    @ParameterizedTest(name = "megabits={0} roundTripMicros={1} peerCount={2}")
    @CsvSource({"100, 500, 2", "100, 500, 31", "1000, 500, 31", "100, 80000, 4"})
    void fillsTheLinkWithAShortQueue(long megabits, long roundTripMicros, int peerCount) {
        bytesPerSecond = megabits * 125_000;
        roundTripNanos = MICROSECONDS.toNanos(roundTripMicros);
        peers = createPeers(peerCount);
        addBacklog(1, peers, 500);
        addBacklog(2, peers, 500);
        advanceSeconds(3);
        maxQueueDelayNanos = 0;
        assertUtilization();
        // The window changes by up to a quarter before the effect is measured.
        assertTrue(
                maxQueueDelayNanos < 3 * Pacer.TARGET_DELAY_NANOS + roundTripNanos / 4,
                "maxQueueDelayNanos=" + maxQueueDelayNanos);
    }

    @Test
    void runsGetEqualSharesWhateverTheirPeerCounts() {
        addBacklog(1, peers, 100);
        addBacklog(2, peers.subList(0, 1), 400);
        advanceSeconds(2);
        assertEquals(0, (double) (getQueuedBytes(1) - getQueuedBytes(2)), 100_000);
        long[] queuedBytes = peers.stream()
                .mapToLong(peer -> peer.queue.getQueuedBytesForRun(1))
                .toArray();
        assertEquals(0, (double) (queuedBytes[0] - queuedBytes[3]), 100_000);
    }

    @Test
    void pausedPeerDoesNotBlockTheOthers() {
        addBacklog(1, peers, 100);
        addBacklog(2, peers, 100);
        advanceSeconds(1);
        peers.getFirst().isPaused = true;
        advanceSeconds(2);
        assertUtilization();
    }

    @Test
    void adaptsToALongerRoute() {
        addBacklog(1, peers, 100);
        addBacklog(2, peers, 100);
        advanceSeconds(1);
        roundTripNanos = MILLISECONDS.toNanos(30);
        advanceSeconds(15);
        assertUtilization();
    }

    @Test
    void singleRunIsPacedOnlyWhileAReceiverRequestsIt() {
        addBacklog(1, peers, 100);
        advanceSeconds(1);
        assertFalse(isPaced(1, Priority.BATCH));
        pacer.handlePacingRequest();
        advanceSeconds(1);
        assertTrue(isPaced(1, Priority.BATCH));
        advanceSeconds(3);
        assertFalse(isPaced(1, Priority.BATCH));
    }

    @Test
    void lightRunIsNotPacedAndEndsPacingWhenItStops() {
        addBacklog(1, peers, 100);
        Payload lightMessage = Payload.generate(Priority.BATCH, 2, 0, 10);
        pacer.recordMessage(lightMessage);
        advanceSeconds(1);
        assertTrue(isPaced(1, Priority.BATCH));
        assertFalse(isPaced(2, Priority.BATCH));
        assertTrue(pacer.recordMessage(lightMessage));
        advanceSeconds(4);
        assertFalse(isPaced(1, Priority.BATCH));
    }

    @Test
    void limitedRunsShareOneRateAndLeaveTheLinkToOthers() {
        addBacklog(3, peers, 100);
        addBacklog(4, peers, 100);
        long startBytes = getQueuedBytes(3);
        pacer.setRateLimit(Set.of(3L, 4L), 500_000);
        nowNanos += SECONDS.toNanos(60);
        advanceSeconds(2);
        assertEquals(500_000, (double) (startBytes - getQueuedBytes(3)), 50_000);
        assertEquals(500_000, (double) (startBytes - getQueuedBytes(4)), 50_000);
        assertTrue(pacer.computePollDelayNanos() < Pacer.POLL_INTERVAL_NANOS);

        addBacklog(1, peers, 100);
        advanceSeconds(1);
        assertUtilization();
        assertEquals(1_000_000, (double) (startBytes - getQueuedBytes(3)), 100_000);
    }

    @Test
    void checkpointOfLimitedRunDoesNotWaitForItsBatches() {
        addBacklog(1, peers, 100);
        addBacklog(2, peers, 100);
        pacer.setRateLimit(Set.of(1L, 2L), 500_000);
        peers.getFirst().queue.addMessage(Priority.BULK, 1, List.of(ByteBuffer.wrap(MEGABYTE)));
        advanceSeconds(1);
        assertEquals(0, peers.getFirst().queue.getQueuedBytes(Priority.BULK));
    }

    @Test
    void runFillsTheLinkAfterItsLimitIsLifted() {
        addBacklog(1, peers, 100);
        addBacklog(2, peers, 100);
        pacer.setRateLimit(Set.of(1L, 2L), 500_000);
        advanceSeconds(1);
        pacer.setRateLimit(Set.of(), 500_000);
        assertUtilization();
    }

    private List<SimulatedPeer> createPeers(int peerCount) {
        return Stream.generate(SimulatedPeer::new).limit(peerCount).toList();
    }

    private static void addBacklog(long runId, List<SimulatedPeer> receivers, int megabytesPerPeer) {
        for (SimulatedPeer peer : receivers) {
            for (int index = 0; index < megabytesPerPeer; index++) {
                peer.queue.addMessage(Priority.BATCH, runId, List.of(ByteBuffer.wrap(MEGABYTE)));
            }
        }
    }

    private void advanceSeconds(int seconds) {
        for (long endNanos = nowNanos + SECONDS.toNanos(seconds); nowNanos < endNanos; nowNanos += STEP_NANOS) {
            peers.forEach(SimulatedPeer::deliverAcknowledgements);
            pacer.classifyTraffic();
            pacer.writeChunks(peers);
        }
    }

    private void assertUtilization() {
        long startBytes = getQueuedBytes(1) + getQueuedBytes(2);
        advanceSeconds(1);
        assertEquals(1, (double) (startBytes - getQueuedBytes(1) - getQueuedBytes(2)) / bytesPerSecond, 0.1);
    }

    private long getQueuedBytes(long runId) {
        return pacer.getRun(runId).getFlow(Priority.BATCH).queuedBytes;
    }

    private boolean isPaced(long runId, Priority priority) {
        return pacer.getRun(runId).getFlow(priority).isPaced();
    }
}
