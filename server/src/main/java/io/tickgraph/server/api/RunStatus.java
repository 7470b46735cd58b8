package io.tickgraph.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tickgraph.protocol.state.RunState;
import java.util.List;
import java.util.Objects;

/**
 * The state of a run.
 *
 * @param reason why the run is queued or paused, or has failed; otherwise empty
 * @param committedTick -1 before tick 0
 * @param verifiedTick the last committed tick through which every tick was executed twice with one result, or -1
 * @param coordinator the process that coordinates the run, or last did; empty while it is queued
 * @param replicaCount the copies of each shard; below 3 if the cluster has, or had when the run ended, fewer machines
 * @param forkTick the last tick that a fork shares with its parent; -1 in any other run
 * @param firstSuspectTick the first committed tick that another execution did not reproduce, or -1
 * @param parentRunId the run that was forked, which may have been deleted; -1 if there is none or it is unknown
 * @param queuePosition counted from 1; -1 unless the run is queued
 * @param scenarioName as in {@link io.tickgraph.protocol.state.ScenarioSource}, like {@code overrides}
 * @param restoredFrom the URL of the archive from which the run was restored; otherwise empty
 */
public record RunStatus(
        long runId,
        RunState state,
        String reason,
        int committedTick,
        int verifiedTick,
        int finalTick,
        String coordinator,
        String requestId,
        String graphId,
        int shardCount,
        int replicaCount,
        int forkTick,
        String submittedAt,
        int firstSuspectTick,
        long parentRunId,
        String name,
        String owner,
        String priority,
        int queuePosition,
        String scenarioName,
        List<String> overrides,
        List<ArchiveStatus> archives,
        String restoredFrom) {
    public RunStatus {
        // A coordinator of release 0.3.0 or an earlier one does not send them.
        archives = Objects.requireNonNullElse(archives, List.of());
        restoredFrom = Objects.requireNonNullElse(restoredFrom, "");
    }

    /** Returns the error message for a client that knows an earlier run by {@code runId}. */
    public static String describeReusedId(long runId) {
        return "The id " + runId + " now belongs to another run, because the cluster was restored from a copy or"
                + " created again. Submit the run again.";
    }

    public RunStatus withReason(String value) {
        return new RunStatus(
                runId,
                state,
                value,
                committedTick,
                verifiedTick,
                finalTick,
                coordinator,
                requestId,
                graphId,
                shardCount,
                replicaCount,
                forkTick,
                submittedAt,
                firstSuspectTick,
                parentRunId,
                name,
                owner,
                priority,
                queuePosition,
                scenarioName,
                overrides,
                archives,
                restoredFrom);
    }

    /** Returns the number of committed ticks after {@code verifiedTick}. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public int getUnverifiedTickCount() {
        return committedTick - verifiedTick;
    }

    /** Returns the last tick in any of the run's archives, or -1. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public int getArchivedTick() {
        return archives.stream().mapToInt(ArchiveStatus::archivedTick).max().orElse(-1);
    }

    public boolean hasSuspectTicks() {
        return firstSuspectTick >= 0;
    }

    /** Returns whether the run has completed and all of its results may be used. */
    public boolean hasSucceeded() {
        return state == RunState.COMPLETED && !hasSuspectTicks();
    }
}
