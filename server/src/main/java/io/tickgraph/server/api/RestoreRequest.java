package io.tickgraph.server.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks for a new run with the content of the archive at {@code url}.
 *
 * @param requestId chosen by the client, which repeats the request until the response has a run
 * @param readOnly whether an unfinished run is restored as {@code CANCELLED}, instead of continuing
 * @param name absent, that of the archived run
 * @param archive for the new run; it may be the one at {@code url}
 */
public record RestoreRequest(
        @Nullable String requestId,
        @Nullable String url,
        boolean readOnly,
        @Nullable String name,
        @Nullable String owner,
        @Nullable String priority,
        @Nullable ArchiveRequest archive) {}
