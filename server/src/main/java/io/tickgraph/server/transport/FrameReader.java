package io.tickgraph.server.transport;

import io.netty.buffer.ByteBuf;
import io.tickgraph.storage.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reassembles the messages of one connection. It retains slices of the socket's buffers instead of merging them. */
final class FrameReader {
    /** Further parts of incomplete messages are collected on the heap, which bounds a connection's direct memory. */
    private static final int MAX_RETAINED_BYTES = 16 << 20;

    private final Consumer<ByteBuffer[]> onMessage;
    private final ControlHandler controlHandler;
    private final List<PartialMessage> messagesByStream = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();
    private long header;
    private int headerByteCount;
    private int remainingPayloadBytes;
    private long retainedBytes;

    interface ControlHandler {
        void handleControlFrame(Frames.Type type, int argument);
    }

    private final class PartialMessage {
        final List<ByteBuffer> segments = new ArrayList<>();
        final List<ByteBuf> retainedBuffers = new ArrayList<>();
        long sizeBytes;

        @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares contents.
        void addSegment(ByteBuffer segment, ByteBuf input) {
            if (!retainedBuffers.isEmpty() && retainedBuffers.getLast() == input) {
                segments.add(segment);
            } else if (retainedBytes >= MAX_RETAINED_BYTES || segment.remaining() < input.capacity() / 8) {
                segments.add(
                        ByteBuffer.allocate(segment.remaining()).put(segment).flip());
            } else {
                segments.add(segment);
                retainedBuffers.add(input.retain());
                retainedBytes += input.capacity();
            }
        }

        void clear() {
            for (ByteBuf buffer : retainedBuffers) {
                retainedBytes -= buffer.capacity();
                buffer.release();
            }
            retainedBuffers.clear();
            segments.clear();
            sizeBytes = 0;
        }
    }

    /** Creates a reader; the segments passed to {@code onMessage} are valid only during the call. */
    FrameReader(Consumer<ByteBuffer[]> onMessage, ControlHandler controlHandler) {
        this.onMessage = onMessage;
        this.controlHandler = controlHandler;
    }

    /** Consumes {@code input}, which the caller still releases, or throws {@link MalformedDataException}. */
    void readFrames(ByteBuf input) {
        while (input.isReadable()) {
            if (headerByteCount == Frames.HEADER_BYTES) {
                readPayload(input);
            } else {
                header = (header << 8) | input.readUnsignedByte();
                if (++headerByteCount == Frames.HEADER_BYTES) {
                    startFrame();
                }
            }
        }
    }

    void releaseBuffers() {
        messagesByStream.forEach(PartialMessage::clear);
    }

    private void startFrame() {
        Frames.Type type = Frames.getType(header);
        if (type != Frames.Type.PARTIAL_DATA && type != Frames.Type.FINAL_DATA) {
            readControlFrame(type, Frames.getArgument(header));
            return;
        }
        remainingPayloadBytes = Frames.getPayloadBytes(header);
        if (remainingPayloadBytes == 0 || remainingPayloadBytes > Frames.MAX_PAYLOAD_BYTES) {
            throw createHeaderException();
        }
        int streamIndex = Frames.getStreamIndex(header);
        while (messagesByStream.size() <= streamIndex) {
            messagesByStream.add(new PartialMessage());
        }
        if (messagesByStream.get(streamIndex).sizeBytes + remainingPayloadBytes > Frames.MAX_MESSAGE_BYTES) {
            throw new MalformedDataException("A message exceeds " + Frames.MAX_MESSAGE_BYTES + " bytes");
        }
        checksum.reset();
    }

    private void readControlFrame(Frames.Type type, int argument) {
        if (type == Frames.Type.INVALID
                || !Frames.hasChecksum(header, 0)
                || (type == Frames.Type.ABORT && argument >= messagesByStream.size())) {
            throw createHeaderException();
        }
        headerByteCount = 0;
        if (type == Frames.Type.ABORT) {
            messagesByStream.get(argument).clear();
        } else {
            controlHandler.handleControlFrame(type, argument);
        }
    }

    private void readPayload(ByteBuf input) {
        PartialMessage message = messagesByStream.get(Frames.getStreamIndex(header));
        int length = Math.min(remainingPayloadBytes, input.readableBytes());
        ByteBuffer segment = input.nioBuffer(input.readerIndex(), length);
        input.skipBytes(length);
        checksum.update(segment.duplicate());
        remainingPayloadBytes -= length;
        message.sizeBytes += length;
        if (remainingPayloadBytes == 0) {
            headerByteCount = 0;
            if (!Frames.hasChecksum(header, checksum.getValue())) {
                throw new MalformedDataException("Checksum mismatch in frame header=" + Long.toHexString(header));
            }
        }
        if (remainingPayloadBytes == 0 && Frames.getType(header) == Frames.Type.FINAL_DATA) {
            message.segments.add(segment);
            onMessage.accept(message.segments.toArray(ByteBuffer[]::new));
            message.clear();
        } else {
            message.addSegment(segment, input);
        }
    }

    private MalformedDataException createHeaderException() {
        return new MalformedDataException("Invalid frame header=" + Long.toHexString(header));
    }
}
