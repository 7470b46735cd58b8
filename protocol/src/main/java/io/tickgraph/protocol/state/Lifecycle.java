package io.tickgraph.protocol.state;

import java.util.Optional;

/**
 * Where a run is between submission and deletion.
 *
 * @param phase never {@code PAUSED}, which {@link #getState} derives
 * @param isRetired whether the run has ended and no longer needs a coordinator, executors or replicas
 */
public record Lifecycle(
        RunState phase, String failure, boolean isPausedByUser, Optional<Stall> stall, boolean isRetired) {
    static final Lifecycle QUEUED = new Lifecycle(RunState.QUEUED, "", false, Optional.empty(), false);

    public RunState getState() {
        return !phase.isTerminal() && (isPausedByUser || stall.isPresent()) ? RunState.PAUSED : phase;
    }

    /** Returns why the run is paused or has failed; otherwise an empty string. */
    public String getReason() {
        if (phase.isTerminal()) {
            return failure;
        }
        return isPausedByUser ? "Paused by the user" : stall.map(Stall::reason).orElse("");
    }

    /** Returns whether the run has, or should have, a coordinator. */
    public boolean isLive() {
        return phase != RunState.QUEUED && !isRetired;
    }

    public boolean acceptsCommits() {
        return phase == RunState.RUNNING && !isPausedByUser;
    }

    Lifecycle withPhase(RunState newPhase) {
        return new Lifecycle(newPhase, failure, isPausedByUser, Optional.empty(), isRetired);
    }

    Lifecycle withUserPause(boolean isPaused) {
        return new Lifecycle(phase, failure, isPaused, stall, isRetired);
    }

    Lifecycle withStall(Optional<Stall> newStall) {
        return new Lifecycle(phase, failure, isPausedByUser, newStall, isRetired);
    }

    Lifecycle retire() {
        return new Lifecycle(phase, failure, false, Optional.empty(), true);
    }

    static Lifecycle createFailed(String reason) {
        return new Lifecycle(RunState.FAILED, reason, false, Optional.empty(), true);
    }
}
