package io.tickgraph.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.ServiceUnavailableResponse;
import io.javalin.http.UnauthorizedResponse;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.server.security.ClusterCredentials;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;

/** Generates bearer tokens, and finds the {@link Caller} of one. Thread-safe. */
public final class Authenticator {
    private static final String BEARER_PREFIX = "Bearer ";

    /** Lets a scanner recognize a leaked token, and this class refuse other text without a quorum. */
    private static final String TOKEN_PREFIX = "tickgraph_";

    private static final int TOKEN_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ClusterCredentials credentials;
    private final Supplier<ClusterState> readState;
    private final Supplier<ClusterState> getLocalState;

    /** {@code readState} is linearizable, so that a revocation holds on every coordinator once it is confirmed. */
    public Authenticator(
            ClusterCredentials credentials, Supplier<ClusterState> readState, Supplier<ClusterState> getLocalState) {
        this.credentials = credentials;
        this.readState = readState;
        this.getLocalState = getLocalState;
    }

    public static String generateToken() {
        byte[] secret = new byte[TOKEN_BYTES];
        RANDOM.nextBytes(secret);
        return TOKEN_PREFIX + HexFormat.of().formatHex(secret);
    }

    /** The hash is keyed, so that a copy of the cluster, which has other credentials, accepts no token of its original. */
    public String hashToken(String token) {
        return HexFormat.of().formatHex(credentials.computeProof(("user-token:" + token).getBytes(UTF_8)));
    }

    /** With {@code acceptsLocalState}, a coordinator without a quorum accepts the tokens that it knows. */
    Caller authenticateRequest(Context context, boolean acceptsLocalState) {
        String authorization = context.header(Header.AUTHORIZATION);
        String token =
                authorization != null && authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                        ? authorization.substring(BEARER_PREFIX.length())
                        : "";
        if (credentials.matchesApiToken(token)) {
            return Caller.CLUSTER;
        }
        Optional<Caller> caller =
                token.startsWith(TOKEN_PREFIX) ? findCaller(token, acceptsLocalState) : Optional.empty();
        return caller.orElseThrow(() -> {
            context.header(Header.WWW_AUTHENTICATE, "Bearer");
            return new UnauthorizedResponse("The bearer token is missing, revoked, or not a token of this cluster");
        });
    }

    private Optional<Caller> findCaller(String token, boolean acceptsLocalState) {
        try {
            return findCaller(token, readState.get());
        } catch (ServiceUnavailableResponse noQuorum) {
            if (!acceptsLocalState) {
                throw noQuorum;
            }
            return Optional.of(findCaller(token, getLocalState.get()).orElseThrow(() -> noQuorum));
        }
    }

    private Optional<Caller> findCaller(String token, ClusterState state) {
        byte[] hash = hashToken(token).getBytes(UTF_8);
        return state.access().tokens().stream()
                .filter(stored -> MessageDigest.isEqual(hash, stored.hash().getBytes(UTF_8)))
                .findFirst()
                .map(Caller::new);
    }
}
