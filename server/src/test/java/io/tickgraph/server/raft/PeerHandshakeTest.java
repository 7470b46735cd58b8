package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.server.config.HostAndPort;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerHandshakeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate(List.of());

    // The advertised host only selects plaintext or TLS; the sockets are always on loopback.
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "coordinator.example"})
    void acceptsOnlyTheCredentialsOfItsCluster(String advertisedHost) throws Exception {
        var address = new HostAndPort(advertisedHost, 7402);
        assertTrue(isAccepted(address, CREDENTIALS, address));
        assertFalse(isAccepted(address, ClusterCredentials.generate(List.of()), address));
    }

    @Test
    void rejectsPlaintextOffLoopback() throws Exception {
        assertFalse(isAccepted(
                new HostAndPort("coordinator.example", 7402), CREDENTIALS, new HostAndPort("127.0.0.1", 7402)));
    }

    @Test
    void rejectsAProofForAnotherPort() throws Exception {
        assertFalse(isAccepted(new HostAndPort("127.0.0.1", 7402), CREDENTIALS, new HostAndPort("127.0.0.1", 7405)));
    }

    private static boolean isAccepted(
            HostAndPort serverAddress, ClusterCredentials clientCredentials, HostAndPort clientTarget)
            throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Boolean> server =
                    executor.submit(() -> exchangeFrame(listener.accept(), CREDENTIALS, serverAddress, false));
            Socket socket = SocketChannel.open(listener.getLocalSocketAddress()).socket();
            boolean isAccepted = exchangeFrame(socket, clientCredentials, clientTarget, true);
            assertEquals(isAccepted, server.get());
            return isAccepted;
        }
    }

    private static boolean exchangeFrame(
            Socket socket, ClusterCredentials credentials, HostAndPort address, boolean isClient) {
        try (socket) {
            PeerConnection connection = new PeerHandshake(credentials).authenticate(socket, address, isClient, TIMEOUT);
            connection.writeFrame(new byte[] {1, 2, 3});
            assertArrayEquals(new byte[] {1, 2, 3}, connection.readFrame(TIMEOUT, () -> {}));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
