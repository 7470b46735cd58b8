package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens at a voter's Raft port, with one thread per connection. Only coordinators connect to it. */
final class PeerServer implements AutoCloseable {
    static final RecordCodec<PeerRequest> REQUEST_CODEC = RecordCodec.create(PeerRequest.class);
    static final RecordCodec<PeerReply> REPLY_CODEC = RecordCodec.create(PeerReply.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerServer.class);
    private static final int MAX_PENDING_HANDSHAKES = 128;
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

    private final PeerHandshake handshake;
    private final HostAndPort address;
    private final Handler handler;
    private final ServerSocket listener = new ServerSocket();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Semaphore handshakePermits = new Semaphore(MAX_PENDING_HANDSHAKES);
    /** Held until the reply is sent, so that the heap has one encoded state however slow the network is. */
    private final ReentrantLock stateTransferLock = new ReentrantLock(true);

    private final Thread acceptThread;

    /** Answers requests; may block. An exception is sent to the client as a {@link PeerReply.Failure}. */
    @FunctionalInterface
    interface Handler {
        PeerReply handleRequest(PeerRequest request) throws IOException, InterruptedException;
    }

    PeerServer(PeerHandshake handshake, String bindHost, HostAndPort address, Handler handler) throws IOException {
        this.handshake = handshake;
        this.address = address;
        this.handler = handler;
        try {
            listener.bind(new InetSocketAddress(bindHost, address.port()), MAX_PENDING_HANDSHAKES);
        } catch (IOException exception) {
            listener.close();
            throw new IOException(
                    "Cannot listen at " + new HostAndPort(bindHost, address.port()) + ": " + exception.getMessage(),
                    exception);
        }
        acceptThread = Thread.ofPlatform().name("raft-accept").daemon().start(this::acceptConnections);
    }

    @Override
    public void close() {
        PeerConnection.closeQuietly(listener);
        try {
            acceptThread.join(); // The port is released only when accept returns.
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        sockets.forEach(PeerConnection::closeQuietly);
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                if (handshakePermits.tryAcquire()) {
                    sockets.add(socket);
                    Thread.ofPlatform().name("raft-connection").daemon().start(() -> serveConnection(socket));
                } else {
                    socket.close();
                }
            } catch (IOException exception) {
                if (!listener.isClosed()) {
                    LOGGER.warn("Cannot accept a connection at {}: {}", address, exception.toString());
                    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
                }
            }
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            PeerConnection connection;
            try {
                connection = handshake.authenticate(socket, address, false, HANDSHAKE_TIMEOUT);
            } finally {
                handshakePermits.release();
            }
            while (!listener.isClosed()) {
                answerRequest(connection, connection.readFrame(IDLE_TIMEOUT, () -> {}));
            }
        } catch (IOException | InterruptedException exception) {
            LOGGER.debug("Closed the connection from {}", socket.getRemoteSocketAddress(), exception);
        } finally {
            sockets.remove(socket);
        }
    }

    private void answerRequest(PeerConnection connection, byte[] frame) throws IOException, InterruptedException {
        Future<?> keepalives = connection.startKeepalives();
        try {
            byte[] reply;
            try {
                PeerRequest request = REQUEST_CODEC.decode(frame);
                if (request instanceof PeerRequest.GetState) {
                    stateTransferLock.lockInterruptibly();
                }
                reply = REPLY_CODEC.encode(handler.handleRequest(request));
            } catch (IOException exception) {
                reply = REPLY_CODEC.encode(new PeerReply.Failure(String.valueOf(exception.getMessage())));
            } catch (RuntimeException exception) {
                LOGGER.warn("A Raft request failed", exception);
                reply = REPLY_CODEC.encode(new PeerReply.Failure(exception.toString()));
            } finally {
                keepalives.cancel(false);
            }
            connection.writeFrame(reply);
        } finally {
            if (stateTransferLock.isHeldByCurrentThread()) {
                stateTransferLock.unlock();
            }
        }
    }
}
