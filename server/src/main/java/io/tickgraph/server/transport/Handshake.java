package io.tickgraph.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.storage.MalformedDataException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One side of the mutual authentication that precedes all frames, with or without TLS.
 *
 * <p>Each side sends a hello message of fixed size (magic number, protocol version, nonce, its address), then an HMAC of its
 * role and both hello messages. An unauthenticated peer thus controls no allocation.
 */
final class Handshake {
    static final int MAX_ADDRESS_BYTES = 264;
    private static final int MAGIC = 0x54474E50;
    private static final int PROTOCOL_VERSION = ClusterStateMachine.FORMAT_VERSION;
    private static final int NONCE_BYTES = 16;
    private static final int ADDRESS_OFFSET = 2 * Integer.BYTES + NONCE_BYTES;
    private static final int HELLO_BYTES = ADDRESS_OFFSET + MAX_ADDRESS_BYTES;
    private static final int PROOF_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ClusterCredentials credentials;
    private final boolean isInitiator;
    private final ByteBuffer localHello = ByteBuffer.allocate(HELLO_BYTES);
    private final ByteBuffer remoteHello = ByteBuffer.allocate(HELLO_BYTES);
    private final ByteBuffer remoteProof = ByteBuffer.allocate(PROOF_BYTES);

    Handshake(ClusterCredentials credentials, String localAddress, boolean isInitiator) {
        this.credentials = credentials;
        this.isInitiator = isInitiator;
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        localHello.putInt(MAGIC).putInt(PROTOCOL_VERSION).put(nonce).put(localAddress.getBytes(UTF_8));
    }

    byte[] getHelloMessage() {
        return localHello.array();
    }

    /**
     * Consumes the handshake's part of {@code input} and passes any response to {@code output}.
     *
     * @return the address of the peer, once it is authenticated
     * @throws MalformedDataException if the peer has another protocol or other credentials
     */
    Optional<String> readBytes(ByteBuf input, Consumer<byte[]> output) {
        if (remoteHello.hasRemaining()) {
            if (!fillBuffer(remoteHello, input)) {
                return Optional.empty();
            }
            if (remoteHello.getLong(0) != localHello.getLong(0)) {
                throw new MalformedDataException(
                        "The peer does not use version " + PROTOCOL_VERSION + " of the tickgraph transport protocol");
            }
            output.accept(
                    credentials.computeProof(createChallenge(isInitiator, localHello.array(), remoteHello.array())));
        }
        if (!fillBuffer(remoteProof, input)) {
            return Optional.empty();
        }
        if (!credentials.verifyProof(
                createChallenge(!isInitiator, remoteHello.array(), localHello.array()), remoteProof.array())) {
            throw new MalformedDataException("The peer does not have the credentials of this cluster");
        }
        return Optional.of(new String(remoteHello.array(), ADDRESS_OFFSET, MAX_ADDRESS_BYTES, UTF_8).trim());
    }

    private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
        while (target.hasRemaining() && input.isReadable()) {
            target.put(input.readByte());
        }
        return !target.hasRemaining();
    }

    private static byte[] createChallenge(boolean proverIsInitiator, byte[] proverHello, byte[] verifierHello) {
        return ByteBuffer.allocate(1 + 2 * HELLO_BYTES)
                .put((byte) (proverIsInitiator ? 1 : 0))
                .put(proverHello)
                .put(verifierHello)
                .array();
    }
}
