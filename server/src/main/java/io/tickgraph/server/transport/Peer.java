package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tickgraph.protocol.Message.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The queue and the connections to one address.
 *
 * <p>Both directions share one connection, so that TCP acknowledgements travel with data. Two processes often connect
 * to each other at once. The one with the lower address then selects the first authenticated connection and announces
 * it with a select frame; the other sends nothing before that frame, and closes its other connections after it.
 */
final class Peer implements Pacer.Link {
    private static final long MIN_CONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long MAX_QUEUED_BYTES =
            Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);

    /**
     * Bulk data waits behind all other traffic, while its readers repeat their requests, so a long queue consists of
     * duplicates. This holds the request windows of a reader's blob fetches and of six runs' checkpoint downloads.
     */
    private static final long MAX_QUEUED_BULK_BYTES = Math.min(24L << 20, MAX_QUEUED_BYTES);

    private static final long MAX_STALLED_BYTES = 4 << 20;
    private static final long STALL_NANOS = SECONDS.toNanos(2);
    private static final int MAX_WRITE_BYTES = 256 << 10;
    /** Copying this much less urgent data delays the next peer by about as much as a second system call would. */
    private static final int MAX_COALESCED_BYTES = 48 << 10;

    private final Transport transport;
    private final String address;
    private final boolean selectsConnection;
    private final Pacer pacer;
    private final SendQueue queue;
    private final UnacknowledgedChunks chunks = new UnacknowledgedChunks();
    private final Set<Connection> connections = new LinkedHashSet<>();
    /** Other spellings of the address, such as a host name for an IP address, valid until the next disconnect. */
    private final List<Peer> aliases = new ArrayList<>();

    private @Nullable Peer redirection;
    private @Nullable Connection selected;
    private boolean isConnectPending;
    private long connectAtNanos = System.nanoTime();
    private long progressNanos;
    private long pacingRequestAtNanos = System.nanoTime();

    Peer(Transport transport, Pacer pacer, String address) {
        this.pacer = pacer;
        queue = new SendQueue(pacer::getRun);
        this.transport = transport;
        this.address = address;
        selectsConnection = transport.getAddress().compareTo(address) <= 0;
    }

    String getAddress() {
        return address;
    }

    /** Returns the peer under the address that the process itself announces, as far as it is known. */
    Peer resolveAlias() {
        return redirection == null ? this : redirection;
    }

    long getQueuedBytes() {
        return queue.getQueuedBytes();
    }

    long getQueuedBytesForRun(long runId) {
        return queue.getQueuedBytesForRun(runId);
    }

    /** Returns whether a message of {@code priority}, of any size, is queued rather than dropped. */
    boolean hasCapacity(Priority priority, long runId) {
        if (priority == Priority.BULK && queue.getQueuedBytes(priority, runId) < MAX_STALLED_BYTES) {
            return true; // The duplicates of one run must not stop the checkpoint downloads of another.
        }
        long queuedBytes = queue.getQueuedBytes(priority);
        long limitBytes = priority == Priority.BULK ? MAX_QUEUED_BULK_BYTES : MAX_QUEUED_BYTES;
        return queuedBytes < MAX_STALLED_BYTES || (queuedBytes < limitBytes && computeStallNanos() < STALL_NANOS);
    }

    /** Messages that wait for the pacer's window do not indicate a stall, but a missing acknowledgement does. */
    private long computeStallNanos() {
        long nowNanos = System.nanoTime();
        return isWritable() ? chunks.computeWaitNanos(nowNanos) : nowNanos - progressNanos;
    }

    void enqueueMessage(Priority priority, long runId, List<ByteBuffer> segments) {
        if (queue.getQueuedBytes() == 0) {
            progressNanos = System.nanoTime();
        }
        queue.addMessage(priority, runId, segments);
        if (selected != null) {
            transport.requestFlush(this);
        } else if (connections.isEmpty() && !isConnectPending) {
            isConnectPending = true;
            transport.getLoop().schedule(connectAtNanos - System.nanoTime(), () -> transport.connectPeer(this));
        }
    }

    /** Ends a pending connect after name resolution, and returns whether a connection is still needed. */
    boolean finishPendingConnect() {
        isConnectPending = false;
        connectAtNanos = System.nanoTime() + MIN_CONNECT_INTERVAL_NANOS;
        return connections.isEmpty();
    }

    /** Asks the peer to pace its traffic, unless it has been asked recently. */
    void requestPacing() {
        long nowNanos = System.nanoTime();
        if (selected != null && nowNanos - pacingRequestAtNanos >= 0) {
            pacingRequestAtNanos = nowNanos + Pacer.REQUEST_INTERVAL_NANOS;
            queue.addControlFrame(Frames.Type.PACING_REQUEST, 0);
            transport.requestFlush(this);
        }
    }

    /** Paced data never fills the receive window of a paused peer, so the kernel's timeout does not apply to it. */
    void closeIfUnresponsive() {
        if (selected != null
                && chunks.computeWaitNanos(System.nanoTime())
                        > MILLISECONDS.toNanos(Sockets.UNACKNOWLEDGED_TIMEOUT_MILLIS)) {
            selected.close();
        }
    }

    void discardMessages(long runId) {
        if (queue.discardMessages(runId)) {
            transport.requestFlush(this);
        }
    }

    @Override
    public SendQueue getQueue() {
        return queue;
    }

    @Override
    public UnacknowledgedChunks getChunks() {
        return chunks;
    }

    @Override
    public boolean isWritable() {
        return selected != null && selected.isWritable();
    }

    boolean canWriteUnpacedFrames() {
        return isWritable() && queue.getUnpacedBytes(Priority.BULK) > 0;
    }

    /** Writes control messages and batches, and the other unpaced frames too if they are few. */
    void writeUrgentFrames() {
        long urgentBytes = queue.getUnpacedBytes(Priority.BATCH);
        if (urgentBytes > 0) {
            long totalBytes = queue.getUnpacedBytes(Priority.BULK);
            writeUnpacedFrames(totalBytes - urgentBytes <= MAX_COALESCED_BYTES ? totalBytes : urgentBytes);
        }
    }

    void writeUnpacedFrames() {
        writeUnpacedFrames(queue.getUnpacedBytes(Priority.BULK));
    }

    private void writeUnpacedFrames(long maxBytes) {
        if (maxBytes > 0) {
            writeFrames((int) Math.min(maxBytes, MAX_WRITE_BYTES), buffer -> pacer.writeUnpacedFrames(queue, buffer));
        }
    }

    @Override
    public void writeFrames(int maxBytes, Consumer<ByteBuf> writer) {
        if (selected != null && selected.isWritable()) {
            progressNanos = System.nanoTime();
            selected.writeFrames(maxBytes, writer);
        }
    }

    void addConnection(Connection connection) {
        connections.add(connection);
    }

    /** Makes this an alias of {@code actual}, whose address the process behind {@code connection} has announced. */
    void redirectTo(Peer actual, Connection connection) {
        connections.remove(connection);
        redirection = actual;
        actual.aliases.add(this);
        queue.transferMessages(actual.queue);
        transport.requestFlush(actual);
    }

    void handleAuthenticated(Connection connection) {
        if (!selectsConnection) {
            return;
        }
        if (selected == null) {
            selected = connection;
            connection.writeSelect();
            transport.requestFlush(this);
        } else if (connection.isOutbound() && !address.equals(transport.getAddress())) {
            // A process that reached itself through an alias holds both ends of one connection, and keeps it.
            connection.close();
        } else {
            // If the peer has lost the selected connection, this write resets it and the new one takes over.
            selected.writeSelect();
        }
    }

    void handleControlFrame(Connection connection, Frames.Type type, int argument) {
        if (type == Frames.Type.SELECT) {
            handleSelect(connection);
        } else if (connection.equals(selected)) {
            switch (type) {
                case ACKNOWLEDGEMENT_REQUEST -> queue.addControlFrame(Frames.Type.ACKNOWLEDGEMENT, argument);
                case ACKNOWLEDGEMENT -> pacer.handleAcknowledgement(this, argument);
                case PACING_REQUEST -> pacer.handlePacingRequest();
                default -> throw new IllegalArgumentException("Unexpected control frame of type=" + type);
            }
            transport.requestFlush(this);
        }
    }

    private void handleSelect(Connection connection) {
        if (selectsConnection || connection.equals(selected)) {
            return;
        }
        if (selected != null) {
            reportDisconnect();
        }
        selected = connection;
        connections.remove(connection);
        connections.forEach(Connection::close);
        connections.clear();
        connections.add(connection);
        transport.requestFlush(this);
    }

    void handleClosed(Connection connection) {
        if (connections.remove(connection) && (connection.equals(selected) || connections.isEmpty())) {
            selected = null;
            reportDisconnect();
            connections.stream().filter(Connection::isAuthenticated).findFirst().ifPresent(this::handleAuthenticated);
        }
    }

    /** Drops the queue, whose first messages may be partly written, and notifies the node. */
    void reportDisconnect() {
        queue.clear();
        chunks.clear();
        redirection = null;
        transport.deliverDisconnect(address);
        while (!aliases.isEmpty()) {
            aliases.removeLast().reportDisconnect();
        }
    }
}
