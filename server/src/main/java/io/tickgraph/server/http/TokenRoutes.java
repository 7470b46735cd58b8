package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.AuditEntry;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.UserToken;
import io.tickgraph.protocol.state.UserToken.Grant;
import io.tickgraph.protocol.state.UserToken.Role;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Authenticator;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.TokenRequest;
import io.tickgraph.server.api.TokenStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creation, listing and revocation of users' tokens. */
final class TokenRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenRoutes.class);
    private static final String TOKENS_PATH = "/api/v1/tokens";
    private static final Pattern TOKEN_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,39}");
    private static final int MAX_TOKEN_COUNT = 1024;
    private static final int MAX_LIST_LENGTH = 16;

    private final ClusterGateway cluster;
    private final Authenticator authenticator;

    TokenRoutes(ClusterGateway cluster, Authenticator authenticator) {
        this.cluster = cluster;
        this.authenticator = authenticator;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.get(TOKENS_PATH, Access.READ, this::listTokens);
        routes.post(TOKENS_PATH, Access.ADMINISTRATOR, this::createToken);
        routes.delete(TOKENS_PATH + "/{token}", Access.ADMINISTRATOR, this::revokeToken);
    }

    private void listTokens(Context context) {
        Caller caller = Caller.getFrom(context);
        context.json(cluster.readState().access().tokens().stream()
                .filter(token -> caller.mayActFor(token.user()))
                .map(token -> TokenStatus.create(token, null))
                .toList());
    }

    private void createToken(Context context) throws IOException {
        String secret = Authenticator.generateToken();
        UserToken token = parseToken(Requests.parseBody(context, TokenRequest.class), authenticator.hashToken(secret));
        cluster.proposeFenced(
                Requests.findClientSequence(context),
                FenceKey.forToken(token.id()),
                state -> state.access().findToken(token.id()).equals(Optional.of(token)),
                state -> {
                    checkCapacity(state, token);
                    return new Command.PutToken(token, auditAction(context, "create token", token));
                });
        context.json(TokenStatus.create(token, secret));
    }

    private void revokeToken(Context context) {
        String tokenId = checkTokenId(context.pathParam("token"));
        checkTokenIsKnown(cluster.readState(), tokenId);
        cluster.proposeReversible(
                Requests.findClientSequence(context),
                FenceKey.forToken(tokenId),
                state -> state.access().findToken(tokenId).isEmpty(),
                state -> new Command.RevokeToken(
                        tokenId,
                        auditAction(
                                context,
                                "revoke token",
                                state.access().findToken(tokenId).orElseThrow())));
        context.status(HttpStatus.NO_CONTENT);
    }

    /** A mistyped id must not look like a revocation, but a revocation can be repeated. */
    private static void checkTokenIsKnown(ClusterState state, String tokenId) {
        if (state.access().findToken(tokenId).isEmpty()
                && state.auditLog().stream()
                        .noneMatch(entry ->
                                entry.runId() < 0 && entry.labels().name().equals(tokenId))) {
            throw new NotFoundResponse("No token has token_id '" + tokenId + "'");
        }
    }

    private static AuditEntry auditAction(Context context, String action, UserToken token) {
        AuditEntry entry =
                Caller.createAuditEntry(context, action, -1, new RunLabels(token.id(), token.user(), Priority.NORMAL));
        LOGGER.info(
                "user='{}' with tokenId={} at {} requests action='{}' for tokenId={} of user='{}'",
                entry.user(),
                entry.tokenId(),
                context.ip(),
                action,
                token.id(),
                token.user());
        return entry;
    }

    private static void checkCapacity(ClusterState state, UserToken token) {
        UserToken replaced = state.access().findToken(token.id()).orElse(null);
        if (replaced != null && !replaced.user().equals(token.user())) {
            throw new ConflictResponse("token_id '" + token.id() + "' belongs to the user '" + replaced.user() + "'");
        }
        if (replaced == null && state.access().tokens().size() >= MAX_TOKEN_COUNT) {
            throw new ConflictResponse("The cluster has " + MAX_TOKEN_COUNT + " tokens, the limit. Revoke some");
        }
    }

    private static UserToken parseToken(TokenRequest request, String hash) {
        String user = Requests.requireKey("user", request.user());
        RunLabels.checkText("user", user);
        if (user.isEmpty()
                || !user.equals(user.strip())
                || !StandardCharsets.UTF_8.newEncoder().canEncode(user)) {
            throw new InvalidInputException("user must be valid text that is not empty and has no surrounding spaces");
        }
        Role role = request.role() == null ? Role.USER : UserToken.parseName("role", request.role(), Role.values());
        List<Grant> grants = parseList("grants", request.grants()).stream()
                .map(name -> UserToken.parseName("Each grant", name, Grant.values()))
                .toList();
        List<String> prefixes = parseList("archive_prefixes", request.archivePrefixes()).stream()
                .map(prefix -> ArchiveRoutes.parseUrl(prefix).text())
                .toList();
        if (role != Role.USER && !(grants.isEmpty() && prefixes.isEmpty())) {
            throw new InvalidInputException("Only the role 'user' takes grants and archive prefixes, but role is '"
                    + UserToken.formatName(role) + "'");
        }
        String tokenId = Objects.requireNonNullElseGet(
                request.tokenId(), () -> UUID.randomUUID().toString());
        return new UserToken(checkTokenId(tokenId), hash, user, role, grants, prefixes, System.currentTimeMillis());
    }

    /** The message does not quote {@code tokenId}, which may be a token that was passed by mistake. */
    private static String checkTokenId(String tokenId) {
        if (tokenId.equals(Caller.CLUSTER.token().id())) {
            throw new InvalidInputException("token_id '" + tokenId + "' denotes the token in process-config.json");
        }
        if (!TOKEN_ID.matcher(tokenId).matches()) {
            throw new InvalidInputException("token_id must match " + TOKEN_ID + ". It is not the token itself");
        }
        return tokenId;
    }

    private static List<String> parseList(String key, @Nullable List<String> values) {
        if (values != null
                && (values.size() > MAX_LIST_LENGTH || values.stream().anyMatch(Objects::isNull))) {
            throw new InvalidInputException("'" + key + "' must be an array of up to " + MAX_LIST_LENGTH + " strings");
        }
        return values == null ? List.of() : values.stream().distinct().toList();
    }
}
