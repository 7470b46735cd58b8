package io.tickgraph.server.jar;

import io.tickgraph.server.transport.ThreadScheduling;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The connections to one child process. Each is served by a thread with the priority and CPU of the worker's thread that
 * uses it, so a call switches threads on one CPU instead of waking another. Thread-safe.
 */
final class ConnectionPool implements AutoCloseable {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final DataOutputStream childInput;
    private final Path socketDirectory;
    private final List<Connection> idleConnections = new ArrayList<>();
    private final Set<Connection> busyConnections = new HashSet<>();
    private final Set<ServerSocketChannel> listeners = new HashSet<>();
    private boolean isClosed;

    static final class Connection {
        final MessageChannel<Request, Reply> channel;
        private final ThreadScheduling scheduling;
        private final int childThreadId;
        private int busyCheckCount;
        private long startCpuMillis;
        private boolean isOverdue;

        private Connection(MessageChannel<Request, Reply> channel, ThreadScheduling scheduling, int childThreadId) {
            this.channel = channel;
            this.scheduling = scheduling;
            this.childThreadId = childThreadId;
        }
    }

    /** {@code socketDirectory} is used if no socket can be created in the temporary directory. */
    ConnectionPool(OutputStream childInput, Path socketDirectory) {
        this.socketDirectory = socketDirectory;
        this.childInput = new DataOutputStream(childInput);
    }

    /**
     * @throws IOException if this machine cannot create a socket
     * @throws MessageChannel.DisconnectedException if the child does not connect
     */
    Connection acquireConnection(ThreadScheduling scheduling) throws IOException {
        synchronized (this) {
            // The thread that was used last has its buffers in the CPU's cache.
            for (int index = idleConnections.size() - 1; index >= 0; index--) {
                if (idleConnections.get(index).scheduling.equals(scheduling)) {
                    return markBusy(idleConnections.remove(index));
                }
            }
        }
        try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            Path path = bindSocket(listener);
            try {
                return markBusy(openConnection(listener, path, scheduling));
            } catch (IOException exception) {
                throw new MessageChannel.DisconnectedException(exception);
            } finally {
                Files.deleteIfExists(path);
            }
        }
    }

    /** {@code isReusable} is false if the call ended before its last reply. */
    synchronized void releaseConnection(Connection connection, boolean isReusable) {
        busyConnections.remove(connection);
        // An unprivileged process cannot raise a thread's priority again.
        if (isReusable && !connection.isOverdue && !isClosed) {
            idleConnections.add(connection);
        } else {
            connection.channel.close();
        }
    }

    /** Lowers the priority of each call that has used {@code maxCpuMillis}. Elapsed time would also grow on a busy machine. */
    synchronized void deprioritizeOverdueCalls(long maxCpuMillis) {
        for (Connection connection : busyConnections) {
            // Most calls end before their second check, and need no read under the lock.
            if (connection.isOverdue || ++connection.busyCheckCount < 2) {
                continue;
            }
            long cpuMillis = readCpuMillis(connection.childThreadId);
            if (connection.busyCheckCount == 2) {
                connection.startCpuMillis = cpuMillis;
            } else if (cpuMillis - connection.startCpuMillis >= maxCpuMillis) {
                connection.isOverdue = true;
                ThreadScheduling.DEPRIORITIZED.applyPriority(connection.childThreadId);
            }
        }
    }

    synchronized boolean hasChildThread(int threadId) {
        return Stream.concat(idleConnections.stream(), busyConnections.stream())
                .anyMatch(connection -> connection.childThreadId == threadId);
    }

    /** A call that transfers a stream is not overdue. */
    synchronized void recordProgress(Connection connection) {
        connection.busyCheckCount = 0;
    }

    /** Called once the child has exited, which ends the calls on the busy connections. */
    @Override
    public synchronized void close() {
        isClosed = true;
        idleConnections.forEach(connection -> connection.channel.close());
        idleConnections.clear();
        try {
            for (ServerSocketChannel listener : listeners) {
                listener.close();
            }
        } catch (IOException exception) {
            throw new MessageChannel.DisconnectedException(exception);
        }
    }

    /** Returns the user time of a thread, or 0 if it has ended or the system is not Linux. */
    private static long readCpuMillis(int threadId) {
        try {
            String stat = Files.readString(Path.of("/proc/" + threadId + "/task/" + threadId + "/stat"));
            return 10 * Long.parseLong(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[12]);
        } catch (IOException _) {
            return 0;
        }
    }

    private synchronized Connection markBusy(Connection connection) {
        recordProgress(connection);
        busyConnections.add(connection);
        return connection;
    }

    private synchronized void addListener(ServerSocketChannel listener) throws IOException {
        if (isClosed) {
            throw new IOException("The model process has exited");
        }
        listeners.removeIf(previous -> !previous.isOpen());
        listeners.add(listener);
    }

    /** The temporary directory comes first, because the path of a socket is limited to about 100 bytes. */
    private Path bindSocket(ServerSocketChannel listener) throws IOException {
        try {
            listener.bind(null);
        } catch (IOException temporaryFailure) {
            try {
                listener.bind(UnixDomainSocketAddress.of(socketDirectory.resolve("socket-" + RANDOM.nextInt(1 << 30))));
            } catch (IOException exception) {
                throw new IOException(
                        "Cannot create a socket in the temporary directory (" + temporaryFailure.getMessage()
                                + ") or in " + socketDirectory + " (" + exception.getMessage() + ")",
                        exception);
            }
        }
        return ((UnixDomainSocketAddress) listener.getLocalAddress()).getPath();
    }

    /** The socket file exists only until the child has connected, and the token proves that it was the child. */
    private Connection openConnection(ServerSocketChannel listener, Path path, ThreadScheduling scheduling)
            throws IOException {
        addListener(listener);
        long token = RANDOM.nextLong();
        synchronized (childInput) {
            childInput.writeUTF(path.toString());
            childInput.writeLong(token);
            childInput.writeInt(scheduling.niceIncrement());
            childInput.writeInt(scheduling.cpu());
            childInput.flush();
        }
        var channel = new MessageChannel<>(listener.accept(), Request.CODEC, Reply.CODEC);
        try {
            if (channel.receiveMessage() instanceof Reply.Connected connected && connected.token() == token) {
                // The thread may have inherited the priority of a deprioritized process.
                scheduling.applyPriority(connected.threadId());
                return new Connection(channel, scheduling, connected.threadId());
            }
            throw new IOException("Another process connected to " + path);
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }
}
