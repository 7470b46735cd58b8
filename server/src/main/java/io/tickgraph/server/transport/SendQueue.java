package io.tickgraph.server.transport;

import io.netty.buffer.ByteBuf;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Message.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The encoded messages that wait for one peer. Their large arrays are copied once, into the socket's buffer. Control messages
 * go first and bulk data last. Between them, the runs get equal numbers of bytes, each for its batches before its log records.
 */
final class SendQueue {
    private static final int TICK_INDEX = 0;
    private static final int BULK_INDEX = 3;

    private final Flow sharedFlow = new Flow(Message.NO_RUN_ID);

    /** Only the flows that have messages. */
    private final Map<Long, Flow> flowsByRun = new LinkedHashMap<>();

    /** The receiver assembles one message per class at a time. */
    private final @Nullable QueuedMessage[] partialMessages = new QueuedMessage[Frames.PRIORITY_COUNT];

    private final long[] queuedBytes = new long[Frames.PRIORITY_COUNT];
    private final CRC32C checksum = new CRC32C();

    private static final class Flow {
        final long runId;
        final List<Queue<QueuedMessage>> queues =
                List.of(new ArrayDeque<>(2), new ArrayDeque<>(2), new ArrayDeque<>(2), new ArrayDeque<>(2));
        long queuedBytes;

        /** Starts from the lowest value among the other flows. */
        long writtenBytes;

        Flow(long runId) {
            this.runId = runId;
        }

        @Nullable
        QueuedMessage findMostUrgent() {
            for (Queue<QueuedMessage> queue : queues) {
                if (!queue.isEmpty()) {
                    return queue.element();
                }
            }
            return null;
        }
    }

    private static final class QueuedMessage {
        final Flow flow;
        final Priority priority;
        final List<ByteBuffer> segments;
        int segmentIndex;
        long remainingBytes;

        QueuedMessage(Flow flow, Priority priority, List<ByteBuffer> segments) {
            this.flow = flow;
            this.priority = priority;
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

    /** Returns {@link #getQueuedBytes()} without bulk data and the flows of other runs, which this run overtakes. */
    long getQueuedBytesForRun(long runId) {
        Flow flow = flowsByRun.get(runId);
        return queuedBytes[TICK_INDEX] + (flow == null ? 0 : flow.queuedBytes);
    }

    void addMessage(Priority priority, long runId, List<ByteBuffer> segments) {
        int index = getIndex(priority);
        Flow flow = index == TICK_INDEX || index == BULK_INDEX ? sharedFlow : flowsByRun.get(runId);
        boolean isNewFlow = flow == null;
        var message = new QueuedMessage(flow == null ? new Flow(runId) : flow, priority, segments);
        long sizeBytes = message.remainingBytes;
        if (sizeBytes > Frames.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "A message of sizeBytes=" + sizeBytes + " exceeds the limit of " + Frames.MAX_MESSAGE_BYTES);
        }
        if (isNewFlow) {
            message.flow.writtenBytes = selectFlow().writtenBytes;
            flowsByRun.put(runId, message.flow);
        }
        long framedBytes = sizeBytes + Frames.HEADER_BYTES * Math.ceilDiv(sizeBytes, Frames.MAX_PAYLOAD_BYTES);
        message.flow.queues.get(index).add(message);
        message.flow.queuedBytes += framedBytes;
        queuedBytes[index] += framedBytes;
    }

    /** Moves frames to {@code target} until the next one exceeds its capacity. */
    void writeFrames(ByteBuf target) {
        for (QueuedMessage message = selectMessage(); message != null; message = selectMessage()) {
            int index = getIndex(message.priority);
            int payloadBytes = (int) Math.min(message.remainingBytes, Frames.MAX_PAYLOAD_BYTES);
            int frameBytes = Frames.HEADER_BYTES + payloadBytes;
            if (target.writableBytes() < frameBytes) {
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
            Flow flow = message.flow;
            queuedBytes[index] -= frameBytes;
            flow.queuedBytes -= frameBytes;
            flow.writtenBytes += frameBytes;
            partialMessages[index] = isLastFrame ? null : message;
            if (isLastFrame) {
                flow.queues.get(index).remove();
                if (flow.findMostUrgent() == null) {
                    flowsByRun.remove(flow.runId, flow);
                }
            }
        }
    }

    /** Moves all messages, none of which may be partly written, to the end of {@code target}. */
    void transferMessages(SendQueue target) {
        Stream.concat(Stream.of(sharedFlow), flowsByRun.values().stream())
                .flatMap(flow -> flow.queues.stream().flatMap(Queue::stream))
                .forEach(message -> target.addMessage(message.priority, message.flow.runId, message.segments));
        clear();
    }

    void clear() {
        sharedFlow.queues.forEach(Queue::clear);
        sharedFlow.queuedBytes = 0;
        flowsByRun.clear();
        Arrays.fill(partialMessages, null);
        Arrays.fill(queuedBytes, 0);
    }

    private @Nullable QueuedMessage selectMessage() {
        QueuedMessage message =
                (sharedFlow.queues.get(TICK_INDEX).isEmpty() ? selectFlow() : sharedFlow).findMostUrgent();
        QueuedMessage partial = message == null ? null : partialMessages[getIndex(message.priority)];
        return partial == null ? message : partial;
    }

    /** Returns the run's flow that has written least, or the shared flow if no run has one. */
    private Flow selectFlow() {
        Flow selected = null;
        for (Flow flow : flowsByRun.values()) {
            if (selected == null || flow.writtenBytes < selected.writtenBytes) {
                selected = flow;
            }
        }
        return selected == null ? sharedFlow : selected;
    }

    private static int getIndex(Priority priority) {
        return switch (priority) {
            case TICK -> TICK_INDEX;
            case BATCH -> 1;
            case LOG -> 2;
            case BULK -> BULK_INDEX;
        };
    }
}
