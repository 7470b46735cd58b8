package io.tickgraph.systemtests;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards the connections to one loopback address to the same port of another, and resets them on request. */
final class TcpProxy implements AutoCloseable {
    static final String LISTEN_HOST = "127.0.0.2";
    static final String TARGET_HOST = "127.0.0.3";

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.ofLiteral(LISTEN_HOST));
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile boolean isRefusing;

    TcpProxy() throws IOException {
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    boolean hasConnections() {
        return !sockets.isEmpty();
    }

    /** Closes all connections and, while {@code refusesNewConnections} holds, each new one. */
    void resetConnections(boolean refusesNewConnections) throws IOException {
        isRefusing = refusesNewConnections;
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        resetConnections(true);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.ofPlatform().daemon().start(() -> forwardConnection(client));
            }
        } catch (IOException listenerClosed) {
            // The proxy was closed.
        }
    }

    private void forwardConnection(Socket client) {
        sockets.add(client);
        try (client;
                var server = new Socket(InetAddress.ofLiteral(TARGET_HOST), getPort())) {
            if (!isRefusing) {
                Thread.ofPlatform().daemon().start(() -> copyBytes(server, client));
                copyBytes(client, server);
            }
        } catch (IOException targetNotListening) {
            // The client sees a closed connection and retries.
        } finally {
            sockets.remove(client);
        }
    }

    private static void copyBytes(Socket source, Socket target) {
        try (source;
                target) {
            target.setTcpNoDelay(true);
            source.getInputStream().transferTo(target.getOutputStream());
        } catch (IOException connectionReset) {
            // Closing both sockets passes the reset on.
        }
    }
}
