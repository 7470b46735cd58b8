package io.tickgraph.server.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tickgraph.protocol.Message.Priority;
import io.tickgraph.storage.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FramesTest {
    private final Pacer pacer = new Pacer(() -> 0);
    private final Random random = new Random(1);
    private final List<Payload> received = new ArrayList<>();

    @Test
    void reassemblesInterleavedMessagesFromArbitraryReads() {
        for (int maxReadBytes : new int[] {3, 100, 5000, 300_000}) {
            readStream(generateStream(30, Math.min(200_000, 1000 * maxReadBytes)), maxReadBytes);
            assertEquals(30, received.size());
            assertTrue(received.stream().allMatch(Payload::isIntact));
            for (Priority priority : Priority.values()) {
                var sequences = received.stream()
                        .filter(payload -> payload.priority() == priority)
                        .map(Payload::sequence)
                        .toList();
                assertEquals(sequences.stream().sorted().toList(), sequences);
            }
        }
    }

    @Test
    void keepsTheOrderOfEachRunAndClass() {
        byte[] stream = generateStream(200, 300_000, 3);
        readStream(stream, stream.length);
        assertEquals(200, received.stream().filter(Payload::isIntact).count());
        received.stream()
                .collect(Collectors.groupingBy(
                        payload -> payload.priority() + " " + payload.sequence() % 3,
                        Collectors.mapping(Payload::sequence, Collectors.toList())))
                .values()
                .forEach(sequences -> assertEquals(sequences.stream().sorted().toList(), sequences));
    }

    @ParameterizedTest
    @EnumSource(names = {"BATCH", "LOG"})
    void smallMessageOvertakesPartlyWrittenBatchesOfAnotherRun(Priority priority) {
        var queue = new SendQueue(pacer::getRun);
        ByteBuf buffer = Unpooled.buffer(3 * Frames.MAX_PAYLOAD_BYTES);
        addMessage(queue, Payload.generate(Priority.BATCH, 1, 0, 5_000_000));
        queue.writeStream(queue.getStreams().getFirst(), buffer, 1000);
        assertEquals(0, queue.getQueuedBytesForRun(2));
        addMessage(queue, Payload.generate(priority, 2, 1, 100));
        pacer.classifyTraffic();
        pacer.writeUnpacedFrames(queue, buffer);
        readStream(ByteBufUtil.getBytes(buffer), 1000);
        assertEquals(List.of(2L), received.stream().map(Payload::runId).toList());
        assertEquals(queue.getQueuedBytes(), queue.getQueuedBytesForRun(1));
    }

    @Test
    void discardsPartlyWrittenMessageAndReusesItsStreamIndex() {
        var queue = new SendQueue(pacer::getRun);
        ByteBuf buffer = Unpooled.buffer(1 << 20);
        addMessage(queue, Payload.generate(Priority.BATCH, 1, 0, 200_000));
        addMessage(queue, Payload.generate(Priority.LOG, 1, 1, 200_000));
        queue.writeStream(queue.getStreams().getFirst(), buffer, 1000);
        assertTrue(queue.discardMessages(1));
        assertEquals(0, queue.getQueuedBytesForRun(1));

        // This message starts before the frame that aborts the discarded one.
        addMessage(queue, Payload.generate(Priority.BATCH, 2, 2, 200_000));
        queue.writeStream(queue.getStreams().getFirst(), buffer, 1000);
        pacer.writeUnpacedFrames(queue, buffer);
        addMessage(queue, Payload.generate(Priority.BATCH, 2, 3, 200_000));
        pacer.writeUnpacedFrames(queue, buffer);
        readStream(ByteBufUtil.getBytes(buffer), 1000);
        assertEquals(
                List.of(2, 3),
                received.stream()
                        .filter(Payload::isIntact)
                        .map(Payload::sequence)
                        .toList());
        assertEquals(0, queue.getQueuedBytes());
    }

    @Test
    void neverDeliversAlteredMessage() {
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 5000; iteration++) {
            byte[] stream = generateStream(4, iteration % 50 == 0 ? 150_000 : 20);
            stream[random.nextInt(stream.length)] ^= (byte) random.nextInt(1, 256);
            try {
                readStream(stream, stream.length);
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
            assertTrue(received.size() < 4 && received.stream().allMatch(Payload::isIntact), "iteration=" + iteration);
        }
        // In the other cases a length has grown, and the reader waits for the rest of that frame.
        assertTrue(rejectedCount > 4000, "rejectedCount=" + rejectedCount);
    }

    private static void addMessage(SendQueue queue, Payload payload) {
        queue.addMessage(payload.priority(), payload.runId(), Payload.CODEC.encodeSegments(payload));
    }

    private byte[] generateStream(int messageCount, int maxMessageBytes) {
        return generateStream(messageCount, maxMessageBytes, 1);
    }

    private byte[] generateStream(int messageCount, int maxMessageBytes, int runCount) {
        var queue = new SendQueue(pacer::getRun);
        var stream = new ByteArrayOutputStream();
        ByteBuf buffer = Unpooled.buffer(Frames.HEADER_BYTES + Frames.MAX_PAYLOAD_BYTES);
        for (int sequence = 0; sequence < messageCount || queue.getQueuedBytes() > 0; sequence++) {
            if (sequence < messageCount) {
                Priority priority = List.of(Priority.values()).get(random.nextInt(Priority.values().length));
                addMessage(
                        queue,
                        Payload.generate(priority, 1 + sequence % runCount, sequence, random.nextInt(maxMessageBytes)));
            }
            pacer.writeUnpacedFrames(queue, buffer.clear());
            stream.writeBytes(ByteBufUtil.getBytes(buffer));
        }
        return stream.toByteArray();
    }

    private void readStream(byte[] stream, int maxReadBytes) {
        received.clear();
        var reader = new FrameReader(
                segments -> received.add((Payload) Payload.CODEC.decodeSegments(segments)), (_, _) -> {});
        List<ByteBuf> buffers = new ArrayList<>();
        try {
            for (int offset = 0;
                    offset < stream.length;
                    offset += buffers.getLast().writerIndex()) {
                buffers.add(Unpooled.copiedBuffer(
                        stream, offset, Math.min(stream.length - offset, 1 + random.nextInt(maxReadBytes))));
                reader.readFrames(buffers.getLast());
            }
        } finally {
            reader.releaseBuffers();
            buffers.forEach(buffer -> assertTrue(buffer.release(), "The reader still retains a buffer"));
        }
    }
}
