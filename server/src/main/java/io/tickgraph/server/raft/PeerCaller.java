package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.time.Duration;

/** Sends blocking requests to voters. Thread-safe. An interrupt aborts a call with an {@link IOException}. */
@FunctionalInterface
interface PeerCaller {
    Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

    /** Fails if the voter sends neither a reply nor a keepalive for {@code idleTimeout}. */
    PeerReply sendRequest(HostAndPort address, PeerRequest request, Duration idleTimeout, Runnable onKeepalive)
            throws IOException;

    default <R extends PeerReply> R call(HostAndPort address, PeerRequest request, Class<R> replyType)
            throws IOException {
        return replyType.cast(sendRequest(address, request, IDLE_TIMEOUT, () -> {}));
    }
}
