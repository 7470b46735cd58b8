package io.tickgraph.server.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import javax.net.ssl.SSLException;

/** Creates the handlers for mutual TLS 1.3, on BoringSSL. */
final class TlsHandlers {
    private final SslContext serverContext;
    private final SslContext clientContext;

    TlsHandlers(ClusterCredentials credentials) {
        var key = credentials.getProcessKey();
        var certificate = credentials.getProcessCertificate();
        serverContext =
                buildContext(SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE), credentials);
        clientContext = buildContext(
                SslContextBuilder.forClient().keyManager(key, certificate).endpointIdentificationAlgorithm("HTTPS"),
                credentials);
    }

    SslHandler createHandler(ByteBufAllocator allocator, boolean isInitiator) {
        SslHandler handler = isInitiator
                ? clientContext.newHandler(allocator, ClusterCredentials.PEER_HOST_NAME, -1)
                : serverContext.newHandler(allocator);
        handler.setHandshakeTimeoutMillis(0); // The connection's own timeout covers both handshakes.
        return handler;
    }

    private static SslContext buildContext(SslContextBuilder builder, ClusterCredentials credentials) {
        try {
            return builder.sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .keyStoreType(Tls.KEY_STORE_TYPE)
                    .trustManager(credentials.getCaCertificate())
                    .build();
        } catch (SSLException exception) {
            throw new IllegalStateException("Cannot create the transport's TLS context", exception);
        }
    }
}
