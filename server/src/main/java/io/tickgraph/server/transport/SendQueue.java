package io.tickgraph.server.transport;

import io.netty.buffer.ByteBuf;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Message.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * The encoded messages that wait for one peer, in one stream per run and traffic class. Their large arrays are copied once,
 * into the socket's buffer. The {@link Pacer} selects the stream to write.
 */
final class SendQueue {
    private final LongFunction<RunTraffic> runs;
    private final Queue<Long> controlFrames = new ArrayDeque<>();

    /** Only the streams that have messages. */
    private final List<Stream> streams = new ArrayList<>();

    private final BitSet streamIndexes = new BitSet();
    private final CRC32C checksum = new CRC32C();

    /** The messages of one flow for this peer, which arrive in order. */
    static final class Stream {
        final RunTraffic.Flow flow;

        /** The {@link Pacer}'s number of the last write. */
        long lastWriteIndex;

        private final int index;
        private final Queue<QueuedMessage> messages = new ArrayDeque<>(2);
        private long queuedBytes;

        private Stream(RunTraffic.Flow flow, int index) {
            this.flow = flow;
            this.index = index;
        }

        long getQueuedBytes() {
            return queuedBytes;
        }

        private void addQueuedBytes(long sizeBytes) {
            queuedBytes += sizeBytes;
            flow.queuedBytes += sizeBytes;
        }
    }

    private static final class QueuedMessage {
        final List<ByteBuffer> segments;
        int segmentIndex;
        long remainingBytes;
        boolean isStarted;

        QueuedMessage(List<ByteBuffer> segments) {
            this.segments = segments;
            for (ByteBuffer segment : segments) {
                remainingBytes += segment.remaining();
            }
        }

        /** Returns the size of the rest in frames of the maximum length. */
        long computeFramedBytes() {
            return remainingBytes + Frames.HEADER_BYTES * Math.ceilDiv(remainingBytes, Frames.MAX_PAYLOAD_BYTES);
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
            isStarted = true;
        }
    }

    SendQueue(LongFunction<RunTraffic> runs) {
        this.runs = runs;
    }

    List<Stream> getStreams() {
        return streams;
    }

    /** Returns the size of all queued frames, headers included. */
    long getQueuedBytes() {
        return sumQueuedBytes(_ -> true) + getControlBytes();
    }

    long getQueuedBytes(Priority priority) {
        return sumQueuedBytes(flow -> flow.priority == priority);
    }

    long getQueuedBytes(Priority priority, long runId) {
        return sumQueuedBytes(flow -> flow.priority == priority && flow.run.runId == runId);
    }

    /** Returns {@link #getQueuedBytes()} without bulk data and the flows of other runs, which this run overtakes. */
    long getQueuedBytesForRun(long runId) {
        return sumQueuedBytes(
                flow -> flow.priority == Priority.TICK || (flow.priority != Priority.BULK && flow.run.runId == runId));
    }

    /** Returns the size of the unpaced frames of the classes up to {@code lastPriority}. */
    long getUnpacedBytes(Priority lastPriority) {
        return sumQueuedBytes(flow -> !flow.isPaced() && flow.priority.compareTo(lastPriority) <= 0)
                + getControlBytes();
    }

    void addControlFrame(Frames.Type type, int argument) {
        controlFrames.add(Frames.encodeControlFrame(type, argument));
    }

    void addMessage(Priority priority, long runId, List<ByteBuffer> segments) {
        var message = new QueuedMessage(segments);
        if (message.remainingBytes > Frames.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("A message of sizeBytes=" + message.remainingBytes
                    + " exceeds the limit of " + Frames.MAX_MESSAGE_BYTES);
        }
        Stream stream = getStream(runs.apply(priority == Priority.TICK ? Message.NO_RUN_ID : runId)
                .getFlow(priority));
        stream.messages.add(message);
        stream.addQueuedBytes(message.computeFramedBytes());
    }

    void writeControlFrames(ByteBuf target) {
        while (!controlFrames.isEmpty() && target.writableBytes() >= Frames.HEADER_BYTES) {
            long frame = controlFrames.remove();
            target.writeLong(frame);
            if (Frames.getType(frame) == Frames.Type.ABORT) {
                streamIndexes.clear(Frames.getArgument(frame));
            }
        }
    }

    /** Moves at most {@code maxBytes} of frames from {@code stream} to {@code target}. */
    void writeStream(Stream stream, ByteBuf target, int maxBytes) {
        int endIndex = target.writerIndex() + maxBytes;
        while (!stream.messages.isEmpty() && endIndex - target.writerIndex() > Frames.HEADER_BYTES) {
            writeFrame(stream, target, endIndex - target.writerIndex());
        }
    }

    /** Drops the streams of {@code runId}, and returns whether there were any. */
    boolean discardMessages(long runId) {
        List<Stream> discarded = streams.stream()
                .filter(stream -> stream.flow.run.runId == runId)
                .toList();
        for (Stream stream : discarded) {
            removeStream(stream);
            if (stream.messages.element().isStarted) {
                // A paced chunk may overtake the control frame, so the index stays reserved until that is written.
                streamIndexes.set(stream.index);
                addControlFrame(Frames.Type.ABORT, stream.index);
            }
        }
        return !discarded.isEmpty();
    }

    /** Moves all messages, none of which may be partly written, to the end of {@code target}. */
    void transferMessages(SendQueue target) {
        for (Stream stream : streams) {
            stream.messages.forEach(
                    message -> target.addMessage(stream.flow.priority, stream.flow.run.runId, message.segments));
        }
        clear();
    }

    void clear() {
        List.copyOf(streams).forEach(this::removeStream);
        controlFrames.clear();
        streamIndexes.clear();
    }

    private long getControlBytes() {
        return (long) Frames.HEADER_BYTES * controlFrames.size();
    }

    private long sumQueuedBytes(Predicate<RunTraffic.Flow> filter) {
        long sizeBytes = 0;
        for (Stream stream : streams) {
            sizeBytes += filter.test(stream.flow) ? stream.queuedBytes : 0;
        }
        return sizeBytes;
    }

    private Stream getStream(RunTraffic.Flow flow) {
        for (Stream stream : streams) {
            if (stream.flow.equals(flow)) {
                return stream;
            }
        }
        streams.add(new Stream(flow, streamIndexes.nextClearBit(0)));
        streamIndexes.set(streams.getLast().index);
        return streams.getLast();
    }

    private void removeStream(Stream stream) {
        stream.addQueuedBytes(-stream.queuedBytes);
        streams.remove(stream);
        streamIndexes.clear(stream.index);
    }

    void writeFrame(Stream stream, ByteBuf target, int maxFrameBytes) {
        QueuedMessage message = stream.messages.element();
        long previousBytes = message.computeFramedBytes();
        int payloadBytes = (int) Math.min(
                message.remainingBytes, Math.min(Frames.MAX_PAYLOAD_BYTES, maxFrameBytes - Frames.HEADER_BYTES));
        int headerIndex = target.writerIndex();
        message.transferBytes(target.writeLong(0), payloadBytes);
        checksum.reset();
        checksum.update(target.nioBuffer(headerIndex + Frames.HEADER_BYTES, payloadBytes));
        boolean isFinal = message.remainingBytes == 0;
        target.setLong(
                headerIndex,
                Frames.encodeDataHeader(
                        isFinal ? Frames.Type.FINAL_DATA : Frames.Type.PARTIAL_DATA,
                        stream.index,
                        payloadBytes,
                        checksum.getValue()));
        stream.addQueuedBytes(message.computeFramedBytes() - previousBytes);
        if (isFinal) {
            stream.messages.remove();
        }
        if (stream.messages.isEmpty()) {
            removeStream(stream);
        }
    }
}
