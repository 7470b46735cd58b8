package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates both ends of a Raft connection: mutual TLS off loopback, then always an HMAC challenge. The challenge
 * includes the server's port, so a local process that listens at a stopped voter's port cannot relay it to another.
 */
final class PeerHandshake {
    /** "TGRAFT" and the protocol version. */
    private static final long MAGIC = 0x5447_5241_4654_0002L;

    private static final int NONCE_BYTES = 16;
    private static final int PROOF_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ClusterCredentials credentials;
    private @Nullable SSLContext tlsContext;

    PeerHandshake(ClusterCredentials credentials) {
        this.credentials = credentials;
    }

    /** Runs one side of the handshake on a connected socket, which the caller closes after a failure. */
    PeerConnection authenticate(Socket socket, HostAndPort serverAddress, boolean isClient, Duration timeout)
            throws IOException {
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        Socket stream = Tls.isRequiredFor(serverAddress.host()) ? wrapInTls(socket, isClient) : socket;
        Future<?> timer = PeerConnection.scheduleClose(socket, timeout);
        try {
            var input = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
            var output = new DataOutputStream(new BufferedOutputStream(stream.getOutputStream()));
            byte[] ownNonce = new byte[NONCE_BYTES];
            RANDOM.nextBytes(ownNonce);
            output.writeLong(MAGIC);
            output.write(ownNonce);
            output.flush();
            if (input.readLong() != MAGIC) {
                throw new IOException("The peer does not use this version of the Raft protocol");
            }
            byte[] peerNonce = new byte[NONCE_BYTES];
            input.readFully(peerNonce);
            int port = serverAddress.port();
            output.write(credentials.computeProof(createChallenge(port, isClient, ownNonce, peerNonce)));
            output.flush();
            byte[] peerProof = new byte[PROOF_BYTES];
            input.readFully(peerProof);
            if (!credentials.verifyProof(createChallenge(port, !isClient, peerNonce, ownNonce), peerProof)) {
                throw new IOException("The peer lacks the credentials of clusterId=" + credentials.clusterId());
            }
            return new PeerConnection(socket, input, output);
        } finally {
            timer.cancel(false);
        }
    }

    private static byte[] createChallenge(int port, boolean isClientProof, byte[] proverNonce, byte[] verifierNonce) {
        return ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES + 2 * NONCE_BYTES)
                .putLong(MAGIC)
                .putInt(port)
                .putInt(isClientProof ? 1 : 0)
                .put(proverNonce)
                .put(verifierNonce)
                .array();
    }

    private synchronized Socket wrapInTls(Socket socket, boolean isClient) throws IOException {
        if (tlsContext == null) {
            tlsContext = Tls.createProcessContext(credentials);
        }
        var tlsSocket = (SSLSocket) tlsContext
                .getSocketFactory()
                .createSocket(socket, ClusterCredentials.PEER_HOST_NAME, socket.getPort(), true);
        tlsSocket.setUseClientMode(isClient);
        tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
        tlsSocket.setNeedClientAuth(true);
        return tlsSocket;
    }
}
