package io.tickgraph.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;

/**
 * One archive of a run.
 *
 * @param archivedTick -1 while it has no tick
 * @param archivedAt when the run was in the state that the archive has; empty before the first update
 * @param intervalSeconds 0 if it is updated only on request
 * @param pending whether a request or the end of the run awaits its update
 * @param error why the last update failed; otherwise empty
 */
public record ArchiveStatus(
        String url, int archivedTick, String archivedAt, int intervalSeconds, boolean pending, String error) {
    /** Returns the time since {@code archivedAt}, or -1. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public long getAgeSeconds() {
        return archivedAt.isEmpty()
                ? -1
                : Math.max(
                        0,
                        Duration.between(Instant.parse(archivedAt), Instant.now())
                                .toSeconds());
    }
}
