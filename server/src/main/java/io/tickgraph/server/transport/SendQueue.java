package io.tickgraph.server.transport;

import io.netty.buffer.ByteBuf;
import io.tickgraph.protocol.Message.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The encoded messages that wait for one peer. Their large arrays are copied once, into the socket's buffer. */
final class SendQueue {
    private final List<Queue<QueuedMessage>> queues = Stream.<Queue<QueuedMessage>>generate(ArrayDeque::new)
            .limit(Frames.PRIORITY_COUNT)
            .toList();
    private final long[] queuedBytes = new long[Frames.PRIORITY_COUNT];
    private final CRC32C checksum = new CRC32C();

    private static final class QueuedMessage {
        final List<ByteBuffer> segments;
        int segmentIndex;
        long remainingBytes;

        QueuedMessage(List<ByteBuffer> segments) {
            this.segments = segments;
            for (ByteBuffer segment : segments) {
                remainingBytes += segment.remaining();
            }
        }

        void transferBytes(ByteBuf target, int sizeBytes) {
            int endIndex = target.writerIndex() + sizeBytes;
            while (target.writerIndex() < endIndex) {
                ByteBuffer segment = segments.get(segmentIndex);
                int length = Math.min(segment.remaining(), endIndex - target.writerIndex());
                target.writeBytes(segment.array(), segment.arrayOffset() + segment.position(), length);
                if (!segment.position(segment.position() + length).hasRemaining()) {
                    segmentIndex++;
                }
            }
            remainingBytes -= sizeBytes;
        }
    }

    /** Returns the size of all queued frames, headers included. */
    long getQueuedBytes() {
        long totalBytes = 0;
        for (long sizeBytes : queuedBytes) {
            totalBytes += sizeBytes;
        }
        return totalBytes;
    }

    long getQueuedBytes(Priority priority) {
        return queuedBytes[getIndex(priority)];
    }

    void addMessage(Priority priority, List<ByteBuffer> segments) {
        var message = new QueuedMessage(segments);
        long sizeBytes = message.remainingBytes;
        if (sizeBytes > Frames.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "A message of sizeBytes=" + sizeBytes + " exceeds the limit of " + Frames.MAX_MESSAGE_BYTES);
        }
        queues.get(getIndex(priority)).add(message);
        queuedBytes[getIndex(priority)] +=
                sizeBytes + Frames.HEADER_BYTES * Math.ceilDiv(sizeBytes, Frames.MAX_PAYLOAD_BYTES);
    }

    /** Moves frames to {@code target}, most urgent first, until the next one exceeds its capacity. */
    void writeFrames(ByteBuf target) {
        for (int index = 0; index < Frames.PRIORITY_COUNT; index++) {
            Queue<QueuedMessage> queue = queues.get(index);
            while (!queue.isEmpty()) {
                QueuedMessage message = queue.element();
                int payloadBytes = (int) Math.min(message.remainingBytes, Frames.MAX_PAYLOAD_BYTES);
                if (target.writableBytes() < Frames.HEADER_BYTES + payloadBytes) {
                    return;
                }
                int headerIndex = target.writerIndex();
                message.transferBytes(target.writeLong(0), payloadBytes);
                checksum.reset();
                checksum.update(target.nioBuffer(headerIndex + Frames.HEADER_BYTES, payloadBytes));
                boolean isLastFrame = message.remainingBytes == 0;
                target.setLong(
                        headerIndex,
                        Frames.encodeHeader(
                                isLastFrame ? index | Frames.LAST_FLAG : index, payloadBytes, checksum.getValue()));
                queuedBytes[index] -= Frames.HEADER_BYTES + payloadBytes;
                if (isLastFrame) {
                    queue.remove();
                }
            }
        }
    }

    /** Moves all messages, none of which may be partly written, to the end of {@code target}. */
    void transferMessages(SendQueue target) {
        for (int index = 0; index < Frames.PRIORITY_COUNT; index++) {
            target.queues.get(index).addAll(queues.get(index));
            target.queuedBytes[index] += queuedBytes[index];
        }
        clear();
    }

    void clear() {
        queues.forEach(Queue::clear);
        Arrays.fill(queuedBytes, 0);
    }

    private static int getIndex(Priority priority) {
        return switch (priority) {
            case TICK -> 0;
            case BATCH -> 1;
            case LOG -> 2;
            case BULK -> 3;
        };
    }
}
