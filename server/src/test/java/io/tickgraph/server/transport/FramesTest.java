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

class FramesTest {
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

    @Test
    void logRecordsOvertakeTheBatchesOfAnotherRun() {
        var queue = new SendQueue();
        queue.addMessage(
                Priority.BATCH, 1, Payload.CODEC.encodeSegments(Payload.generate(Priority.BATCH, 0, 5_000_000)));
        assertEquals(0, queue.getQueuedBytesForRun(2));
        queue.addMessage(Priority.LOG, 2, Payload.CODEC.encodeSegments(Payload.generate(Priority.LOG, 1, 100)));
        ByteBuf buffer = Unpooled.buffer(2 * Frames.MAX_PAYLOAD_BYTES);
        queue.writeFrames(buffer);
        readStream(ByteBufUtil.getBytes(buffer), 1000);
        assertEquals(
                List.of(Priority.LOG), received.stream().map(Payload::priority).toList());
        assertEquals(queue.getQueuedBytes(), queue.getQueuedBytesForRun(1));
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

    private byte[] generateStream(int messageCount, int maxMessageBytes) {
        return generateStream(messageCount, maxMessageBytes, 1);
    }

    private byte[] generateStream(int messageCount, int maxMessageBytes, int runCount) {
        var queue = new SendQueue();
        var stream = new ByteArrayOutputStream();
        ByteBuf buffer = Unpooled.buffer(Frames.HEADER_BYTES + Frames.MAX_PAYLOAD_BYTES);
        for (int sequence = 0; sequence < messageCount || queue.getQueuedBytes() > 0; sequence++) {
            if (sequence < messageCount) {
                Priority priority = List.of(Priority.values()).get(random.nextInt(Frames.PRIORITY_COUNT));
                queue.addMessage(
                        priority,
                        1 + sequence % runCount,
                        Payload.CODEC.encodeSegments(
                                Payload.generate(priority, sequence, random.nextInt(maxMessageBytes))));
            }
            queue.writeFrames(buffer.clear());
            stream.writeBytes(ByteBufUtil.getBytes(buffer));
        }
        return stream.toByteArray();
    }

    private void readStream(byte[] stream, int maxReadBytes) {
        received.clear();
        var reader =
                new FrameReader(segments -> received.add((Payload) Payload.CODEC.decodeSegments(segments)), () -> {});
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
