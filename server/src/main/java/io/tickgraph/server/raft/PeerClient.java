package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/** A {@link PeerCaller} with a pool of connections per voter. A {@link PeerReply.Failure} becomes an exception. */
final class PeerClient implements PeerCaller, AutoCloseable {
    /** The slowest supported link, 1 Mbit/s. A large request gets the time to leave the socket buffer at this rate. */
    private static final int MIN_BYTES_PER_MILLI = 125;

    private final PeerHandshake handshake;
    private final Map<HostAndPort, Deque<PeerConnection>> idleConnections = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    PeerClient(PeerHandshake handshake) {
        this.handshake = handshake;
    }

    @Override
    public PeerReply sendRequest(HostAndPort address, PeerRequest request, Duration idleTimeout, Runnable onKeepalive)
            throws IOException {
        byte[] frame = PeerServer.REQUEST_CODEC.encode(request);
        Deque<PeerConnection> pool = idleConnections.computeIfAbsent(address, _ -> new ConcurrentLinkedDeque<>());
        PeerConnection pooledConnection = pool.pollFirst();
        PeerConnection connection = pooledConnection != null ? pooledConnection : openConnection(address, idleTimeout);
        byte[] replyFrame;
        try {
            connection.writeFrame(frame);
            replyFrame = connection.readFrame(idleTimeout.plusMillis(frame.length / MIN_BYTES_PER_MILLI), onKeepalive);
        } catch (IOException exception) {
            connection.close();
            if (Thread.currentThread().isInterrupted()) {
                throw exception;
            }
            closeConnections(pool);
            if (pooledConnection == null || exception instanceof SocketTimeoutException) {
                throw exception;
            }
            // The voter may have restarted since the connection was last used.
            return sendRequest(address, request, idleTimeout, onKeepalive);
        }
        pool.addFirst(connection);
        if (isClosed) {
            closeConnections(pool);
        }
        PeerReply reply = PeerServer.REPLY_CODEC.decode(replyFrame);
        if (reply instanceof PeerReply.Failure(String message)) {
            throw new IOException(message);
        }
        return reply;
    }

    @Override
    public void close() {
        isClosed = true;
        idleConnections.values().forEach(PeerClient::closeConnections);
    }

    private PeerConnection openConnection(HostAndPort address, Duration timeout) throws IOException {
        // Unlike a plain socket, a channel's socket is interruptible. Ratis stops its threads by interrupt.
        Socket socket = SocketChannel.open().socket();
        try {
            socket.connect(new InetSocketAddress(address.host(), address.port()), (int) timeout.toMillis());
            return handshake.authenticate(socket, address, true, timeout.multipliedBy(2));
        } catch (IOException exception) {
            socket.close();
            throw exception;
        }
    }

    private static void closeConnections(Deque<PeerConnection> pool) {
        for (PeerConnection connection = pool.pollFirst(); connection != null; connection = pool.pollFirst()) {
            connection.close();
        }
    }
}
