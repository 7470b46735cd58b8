package io.tickgraph.server.transport;

import io.netty.channel.Channel;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.ThrottledLogger;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Routes a node's messages over connections that are opened on demand. Runs on the node's event loop. */
final class Transport {

    private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 4096;
    /** Each byte also costs event-loop time, garbage collection and disk writes, which no thread priority can defer. */
    private static final long LIMIT_BYTES_PER_CORE_SECOND = 8_000_000;

    private final ThrottledLogger logger =
            new ThrottledLogger(LoggerFactory.getLogger(Transport.class), System::nanoTime);
    private final NodeLoop loop;
    private final RecordCodec<Message> codec;
    private final ClusterCredentials credentials;
    private final Sockets sockets;
    private final Channel listener;
    private final String address;
    private final long limitBytesPerSecond;
    private final Map<String, Peer> peers = new HashMap<>();
    private final Pacer pacer = new Pacer(System::nanoTime);
    private final Set<Peer> unflushedPeers = new LinkedHashSet<>();
    private final SequencedSet<Connection> unauthenticated = new LinkedHashSet<>();
    private @Nullable Node node;
    private boolean isFlushScheduled;
    private OptionalLong flushDeadlineNanos = OptionalLong.empty();

    /** Binds the listening socket, which accepts connections after {@link #start}. */
    Transport(NodeLoop loop, NodeRuntime.Options options, RecordCodec<Message> codec, Sockets sockets)
            throws IOException {
        this.loop = loop;
        this.codec = codec;
        this.sockets = sockets;
        credentials = options.credentials();
        limitBytesPerSecond = LIMIT_BYTES_PER_CORE_SECOND * options.computeThreadCount();
        listener = sockets.bindListener(options, this::acceptConnection);
        address = options.host() + ":" + ((InetSocketAddress) listener.localAddress()).getPort();
    }

    void start(Node receiver) {
        node = receiver;
        listener.config().setAutoRead(true);
    }

    String getAddress() {
        return address;
    }

    NodeLoop getLoop() {
        return loop;
    }

    Peer getPeer(String peerAddress) {
        return peers.computeIfAbsent(peerAddress, key -> new Peer(this, pacer, key));
    }

    Handshake createHandshake(boolean isInitiator) {
        return new Handshake(credentials, address, isInitiator);
    }

    void sendMessage(String peerAddress, Message message) {
        Peer peer = getPeer(peerAddress).resolveAlias();
        if (peer.getAddress().equals(address)) {
            loop.execute(() -> getNode().handleMessage(address, message));
        } else if (peer.hasCapacity(message.getPriority(), message.getRunId())) {
            pacer.recordMessage(message);
            peer.enqueueMessage(message.getPriority(), message.getRunId(), codec.encodeSegments(message));
        } else {
            logWarning(peerAddress, "dropping messages, because queuedBytes=" + peer.getQueuedBytes());
        }
    }

    long getQueuedBytesForRun(String peerAddress, long runId) {
        return getPeer(peerAddress).resolveAlias().getQueuedBytesForRun(runId);
    }

    void setRateLimitedRuns(Set<Long> runIds) {
        pacer.setRateLimit(runIds, limitBytesPerSecond);
    }

    void discardMessages(long runId) {
        peers.values().forEach(peer -> peer.discardMessages(runId));
    }

    void deliverMessage(Peer sender, ByteBuffer[] segments) {
        Message message = codec.decodeSegments(segments);
        if (pacer.recordMessage(message)) {
            sender.requestPacing();
        }
        loop.runGuarded(() -> getNode().handleMessage(sender.getAddress(), message));
    }

    void deliverDisconnect(String peerAddress) {
        loop.execute(() -> getNode().handleDisconnect(peerAddress));
    }

    void connectPeer(Peer peer) {
        var _ = sockets.resolveAddress(peer.getAddress())
                .whenComplete((resolved, failure) -> loop.execute(() -> {
                    if (!peer.finishPendingConnect()) {
                        return;
                    }
                    if (failure != null) {
                        logWarning(peer.getAddress(), String.valueOf(failure.getCause()));
                        peer.reportDisconnect();
                        return;
                    }
                    boolean opened = sockets.openConnection(resolved, channel -> {
                        var connection = new Connection(this, channel, peer);
                        peer.addConnection(connection);
                        return connection;
                    });
                    if (!opened) {
                        logWarning(peer.getAddress(), "cannot create a socket; check the limit on open files");
                        peer.reportDisconnect();
                    }
                }));
    }

    /** Flushes after the events that are already pending, so that their messages share system calls. */
    void requestFlush(Peer peer) {
        unflushedPeers.add(peer);
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.execute(this::flushPeers);
        }
    }

    void removeUnauthenticated(Connection connection) {
        unauthenticated.remove(connection);
    }

    /** Logs a connection's failure, unless it is a reset or timeout, which the node sees as a disconnect. */
    void reportFailure(String remoteAddress, Throwable cause) {
        if (cause instanceof Error) {
            loop.halt("The connection to address=" + remoteAddress + " failed", cause);
        } else if (!(cause instanceof IOException) || cause instanceof SSLHandshakeException) {
            logWarning(remoteAddress, cause.toString());
        }
    }

    private void logWarning(String remoteAddress, String reason) {
        logger.logWarning("Connection with address={}: {}", remoteAddress, reason);
    }

    private void flushPeers() {
        isFlushScheduled = true;
        pacer.classifyTraffic();
        List<Peer> flushed = List.copyOf(unflushedPeers);
        flushed.forEach(Peer::writeUrgentFrames);
        flushed.forEach(Peer::writeUnpacedFrames);
        boolean canContinue = pacer.writeChunks(flushed);
        unflushedPeers.removeIf(peer -> !peer.isWritable() || peer.getQueuedBytes() == 0);
        canContinue |= unflushedPeers.stream().anyMatch(Peer::canWriteUnpacedFrames);
        isFlushScheduled = false;
        if (canContinue || !unflushedPeers.isEmpty()) {
            scheduleFlush(canContinue ? 0 : pacer.computePollDelayNanos());
        }
    }

    /** Unlike a task, a timer runs only after the loop has polled its sockets, so writes cannot starve reads. */
    private void scheduleFlush(long delayNanos) {
        var deadline = OptionalLong.of(System.nanoTime() + delayNanos);
        if (flushDeadlineNanos.isEmpty() || deadline.getAsLong() - flushDeadlineNanos.getAsLong() < 0) {
            flushDeadlineNanos = deadline;
            loop.schedule(delayNanos, () -> {
                if (flushDeadlineNanos.equals(deadline)) {
                    flushDeadlineNanos = OptionalLong.empty();
                    List.copyOf(unflushedPeers).forEach(Peer::closeIfUnresponsive);
                    flushPeers();
                }
            });
        }
    }

    private Connection acceptConnection(Channel channel) {
        if (unauthenticated.size() >= MAX_UNAUTHENTICATED_CONNECTIONS) {
            unauthenticated.removeFirst().close();
        }
        var connection = new Connection(this, channel, null);
        unauthenticated.add(connection);
        return connection;
    }

    private Node getNode() {
        return Objects.requireNonNull(node, "A message was sent before NodeRuntime.start");
    }
}
