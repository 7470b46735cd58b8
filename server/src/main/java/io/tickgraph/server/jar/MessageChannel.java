package io.tickgraph.server.jar;

import io.tickgraph.storage.RecordCodec;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Length-prefixed messages on a blocking socket, for one thread at a time. */
final class MessageChannel<S, R> implements AutoCloseable {
    /** The size of the parts of a stream. With its header, a part fits in the buffers. */
    static final int CHUNK_BYTES = 192 << 10;

    private static final int BUFFER_BYTES = 256 << 10;

    private final SocketChannel socket;
    private final RecordCodec<S> sendCodec;
    private final RecordCodec<R> receiveCodec;
    private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer receiveBuffer =
            ByteBuffer.allocateDirect(BUFFER_BYTES).flip();

    /** The socket failed. No {@link IOException}, which a caller would attribute to the file that it transfers. */
    static final class DisconnectedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        DisconnectedException(IOException cause) {
            super(cause);
        }
    }

    MessageChannel(SocketChannel socket, RecordCodec<S> sendCodec, RecordCodec<R> receiveCodec) {
        this.socket = socket;
        this.sendCodec = sendCodec;
        this.receiveCodec = receiveCodec;
    }

    void sendMessage(S message) {
        List<ByteBuffer> segments = sendCodec.encodeSegments(message);
        sendBuffer.putLong(segments.stream().mapToLong(ByteBuffer::remaining).sum());
        for (ByteBuffer segment : segments) {
            while (segment.remaining() > sendBuffer.remaining()) {
                sendBuffer.put(takeBytes(segment, sendBuffer.remaining()));
                flushBuffer();
            }
            sendBuffer.put(segment);
        }
        flushBuffer();
    }

    R receiveMessage() {
        return receiveMessage(_ -> {});
    }

    /** Passes the message's size to {@code beforeAllocation}, which may wait or throw. */
    R receiveMessage(LongConsumer beforeAllocation) {
        long remainingBytes = readBytes(Long.BYTES).getLong();
        beforeAllocation.accept(remainingBytes);
        var segments = new ArrayList<ByteBuffer>();
        for (; remainingBytes > BUFFER_BYTES; remainingBytes -= BUFFER_BYTES) {
            segments.add(ByteBuffer.allocate(BUFFER_BYTES)
                    .put(readBytes(BUFFER_BYTES))
                    .flip());
        }
        segments.add(readBytes((int) remainingBytes));
        return receiveCodec.decodeSegments(segments.toArray(ByteBuffer[]::new));
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException exception) {
            throw new DisconnectedException(exception);
        }
    }

    private void flushBuffer() {
        try {
            for (sendBuffer.flip(); sendBuffer.hasRemaining(); ) {
                socket.write(sendBuffer);
            }
            sendBuffer.clear();
        } catch (IOException exception) {
            throw new DisconnectedException(exception);
        }
    }

    /** The result is valid until the next call. */
    private ByteBuffer readBytes(int sizeBytes) {
        if (receiveBuffer.remaining() < sizeBytes) {
            try {
                for (receiveBuffer.compact(); receiveBuffer.position() < sizeBytes; ) {
                    if (socket.read(receiveBuffer) < 0) {
                        throw new EOFException("The other process closed the connection");
                    }
                }
                receiveBuffer.flip();
            } catch (IOException exception) {
                throw new DisconnectedException(exception);
            }
        }
        return takeBytes(receiveBuffer, sizeBytes);
    }

    private static ByteBuffer takeBytes(ByteBuffer source, int sizeBytes) {
        ByteBuffer taken = source.slice(source.position(), sizeBytes);
        source.position(source.position() + sizeBytes);
        return taken;
    }
}
