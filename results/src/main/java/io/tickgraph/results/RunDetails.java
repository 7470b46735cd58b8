package io.tickgraph.results;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What distinguishes two runs with equal results.
 *
 * @param runId null without a cluster
 * @param parentRunId null unless a cluster forked the run
 * @param submittedAt ISO 8601, in UTC
 */
public record RunDetails(
        @Nullable Long runId,
        @Nullable Long parentRunId,
        String name,
        String owner,
        String scenarioName,
        List<String> overrides,
        String submittedAt) {
    /** Describes a run that this process starts now. */
    public static RunDetails describeLocalRun(String name, String owner, String scenarioName, List<String> overrides) {
        return new RunDetails(null, null, name, owner, scenarioName, overrides, formatCurrentTime());
    }

    static String formatCurrentTime() {
        return Instant.now().truncatedTo(ChronoUnit.MILLIS).toString();
    }
}
