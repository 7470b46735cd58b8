package io.tickgraph.server.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a user's token.
 *
 * @param tokenId chosen by the client; a repeated request with the same id replaces the token whose response was lost
 */
public record TokenRequest(
        @Nullable String tokenId,
        @Nullable String user,
        @Nullable String role,
        @Nullable List<String> grants,
        @Nullable List<String> archivePrefixes) {}
