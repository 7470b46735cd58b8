package io.tickgraph.server.raft;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection that carries one request at a time, as frames of length, CRC32C and payload. A server
 * sends keepalives until it replies, so that the client distinguishes a slow disk from a paused process.
 */
final class PeerConnection implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnection.class);
    private static final int KEEPALIVE = -1;
    private static final long KEEPALIVE_INTERVAL_MILLIS = 100;
    private static final int MAX_FRAME_BYTES = 1 << 30;
    private static final int WRITE_CHUNK_BYTES = 64 << 10;
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("raft-timer").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;
    private final ReentrantLock outputLock = new ReentrantLock();

    PeerConnection(Socket socket, DataInputStream input, DataOutputStream output) {
        this.socket = socket;
        this.input = input;
        this.output = output;
    }

    static Future<?> scheduleClose(Socket socket, Duration delay) {
        return TIMER.schedule(() -> closeQuietly(socket), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException exception) {
            LOGGER.debug("Cannot close {}", socket, exception);
        }
    }

    void writeFrame(byte[] payload) throws IOException {
        outputLock.lock();
        try {
            output.writeInt(payload.length);
            output.writeInt(computeChecksum(payload));
            for (int offset = 0; offset < payload.length; offset += WRITE_CHUNK_BYTES) {
                // Sockets have no write timeout, and a paused peer stops reading.
                Future<?> timer = scheduleClose(socket, WRITE_TIMEOUT);
                try {
                    output.write(payload, offset, Math.min(WRITE_CHUNK_BYTES, payload.length - offset));
                    output.flush();
                } finally {
                    timer.cancel(false);
                }
            }
        } finally {
            outputLock.unlock();
        }
    }

    /** Fails if no byte arrives for {@code idleTimeout}. */
    byte[] readFrame(Duration idleTimeout, Runnable onKeepalive) throws IOException {
        socket.setSoTimeout((int) idleTimeout.toMillis());
        int length = input.readInt();
        while (length == KEEPALIVE) {
            onKeepalive.run();
            length = input.readInt();
        }
        if (length < 0 || length > MAX_FRAME_BYTES) {
            throw new IOException("Frame length=" + length + " is outside 0.." + MAX_FRAME_BYTES);
        }
        int expectedChecksum = input.readInt();
        byte[] payload = input.readNBytes(length);
        if (payload.length != length || computeChecksum(payload) != expectedChecksum) {
            throw new IOException("Frame of length=" + length + " is truncated or corrupt");
        }
        return payload;
    }

    /** Sends keepalives until the result is cancelled. */
    Future<?> startKeepalives() {
        return TIMER.scheduleWithFixedDelay(
                this::writeKeepalive, KEEPALIVE_INTERVAL_MILLIS, KEEPALIVE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        closeQuietly(socket);
    }

    // Four bytes per interval fit in the socket buffer, so the shared timer thread does not block here.
    private void writeKeepalive() {
        if (outputLock.tryLock()) {
            try {
                output.writeInt(KEEPALIVE);
                output.flush();
            } catch (IOException exception) {
                close();
            } finally {
                outputLock.unlock();
            }
        }
    }

    private static int computeChecksum(byte[] payload) {
        var checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
