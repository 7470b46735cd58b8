package io.tickgraph.server.api;

import io.tickgraph.api.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Asks for an update of a run's archive.
 *
 * @param url an absolute path, or {@code s3://BUCKET/PREFIX}
 * @param intervalSeconds between later updates, or 0 for none. Absent, an existing archive keeps its interval, and that of a new run
 *     gets {@link #DEFAULT_INTERVAL_SECONDS}
 */
public record ArchiveRequest(@Nullable String url, @Nullable Integer intervalSeconds) {
    public static final int DEFAULT_INTERVAL_SECONDS = 60;

    public ArchiveRequest {
        if (intervalSeconds != null && intervalSeconds < 0) {
            throw new InvalidInputException("interval_seconds=" + intervalSeconds + " must be at least 0");
        }
    }
}
