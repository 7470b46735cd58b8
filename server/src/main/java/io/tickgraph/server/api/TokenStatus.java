package io.tickgraph.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tickgraph.protocol.state.UserToken;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user's token.
 *
 * @param token present only in the response to its creation
 */
public record TokenStatus(
        String tokenId,
        String user,
        String role,
        List<String> grants,
        List<String> archivePrefixes,
        String createdAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String token) {
    public static TokenStatus create(UserToken stored, @Nullable String token) {
        return new TokenStatus(
                stored.id(),
                stored.user(),
                UserToken.formatName(stored.role()),
                stored.grants().stream().map(UserToken::formatName).toList(),
                stored.archivePrefixes(),
                Instant.ofEpochMilli(stored.epochMillis()).toString(),
                token);
    }

    @Override
    public String toString() {
        return "TokenStatus[tokenId=" + tokenId + ", user=" + user + "]";
    }
}
