package io.tickgraph.server.transport;

import io.netty.buffer.ByteBuf;
import io.tickgraph.storage.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Reassembles the messages of one connection. It retains slices of the socket's buffers instead of merging them. */
final class FrameReader {
    /** The rest of a longer message is collected on the heap, which bounds a connection's direct memory. */
    private static final int MAX_RETAINED_BYTES = 8 << 20;

    private final Consumer<ByteBuffer[]> onMessage;
    private final Runnable onSelect;
    private final List<PartialMessage> messages =
            Stream.generate(PartialMessage::new).limit(Frames.PRIORITY_COUNT).toList();
    private final CRC32C checksum = new CRC32C();
    private long header;
    private int headerByteCount;
    private int remainingPayloadBytes;

    private static final class PartialMessage {
        final List<ByteBuffer> segments = new ArrayList<>();
        final List<ByteBuf> retainedBuffers = new ArrayList<>();
        long sizeBytes;

        void clear() {
            retainedBuffers.forEach(ByteBuf::release);
            retainedBuffers.clear();
            segments.clear();
            sizeBytes = 0;
        }
    }

    /** Creates a reader; the segments passed to {@code onMessage} are valid only during the call. */
    FrameReader(Consumer<ByteBuffer[]> onMessage, Runnable onSelect) {
        this.onMessage = onMessage;
        this.onSelect = onSelect;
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
        messages.forEach(PartialMessage::clear);
    }

    private int getPriorityIndex() {
        return Frames.getType(header) & ~Frames.LAST_FLAG;
    }

    private void startFrame() {
        if (header == Frames.encodeHeader(Frames.SELECT_TYPE, 0, 0)) {
            headerByteCount = 0;
            onSelect.run();
            return;
        }
        remainingPayloadBytes = Frames.getPayloadBytes(header);
        if (getPriorityIndex() >= Frames.PRIORITY_COUNT
                || remainingPayloadBytes == 0
                || remainingPayloadBytes > Frames.MAX_PAYLOAD_BYTES) {
            throw new MalformedDataException("Invalid frame header=" + Long.toHexString(header));
        }
        if (messages.get(getPriorityIndex()).sizeBytes + remainingPayloadBytes > Frames.MAX_MESSAGE_BYTES) {
            throw new MalformedDataException("A message exceeds " + Frames.MAX_MESSAGE_BYTES + " bytes");
        }
        checksum.reset();
    }

    private void readPayload(ByteBuf input) {
        PartialMessage message = messages.get(getPriorityIndex());
        int length = Math.min(remainingPayloadBytes, input.readableBytes());
        ByteBuffer segment = input.nioBuffer(input.readerIndex(), length);
        input.skipBytes(length);
        checksum.update(segment.duplicate());
        remainingPayloadBytes -= length;
        message.sizeBytes += length;
        if (remainingPayloadBytes == 0) {
            headerByteCount = 0;
            if (header
                    != Frames.encodeHeader(
                            Frames.getType(header), Frames.getPayloadBytes(header), checksum.getValue())) {
                throw new MalformedDataException("Checksum mismatch in frame header=" + Long.toHexString(header));
            }
        }
        if (remainingPayloadBytes == 0 && (Frames.getType(header) & Frames.LAST_FLAG) != 0) {
            message.segments.add(segment);
            onMessage.accept(message.segments.toArray(ByteBuffer[]::new));
            message.clear();
        } else if (message.sizeBytes > MAX_RETAINED_BYTES || length < input.capacity() / 8) {
            message.segments.add(ByteBuffer.allocate(length).put(segment).flip());
        } else {
            message.segments.add(segment);
            message.retainedBuffers.add(input.retain());
        }
    }
}
