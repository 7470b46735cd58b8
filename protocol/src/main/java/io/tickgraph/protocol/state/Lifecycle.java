package io.tickgraph.protocol.state;

import java.util.Optional;
import java.util.OptionalInt;

/**
 * Where a run is between submission and deletion.
 *
 * @param phase never {@code PAUSED}, which {@link #getState} derives
 * @param isRetired whether the run has ended and no longer needs a coordinator, executors or replicas
 * @param firstSuspectTick the first committed tick that another execution did not reproduce
 */
public record Lifecycle(
        RunState phase,
        String failure,
        boolean isPausedByUser,
        Optional<Stall> stall,
        boolean isRetired,
        OptionalInt firstSuspectTick) {
    static final Lifecycle QUEUED =
            new Lifecycle(RunState.QUEUED, "", false, Optional.empty(), false, OptionalInt.empty());

    public RunState getState() {
        return !phase.isTerminal() && (isPausedByUser || stall.isPresent()) ? RunState.PAUSED : phase;
    }

    /** Returns why the run has failed, is paused, or cannot store its last snapshot; otherwise an empty string. */
    public String getReason() {
        if (!failure.isEmpty()) {
            return failure;
        }
        return isPausedByUser && !phase.isTerminal()
                ? "Paused by the user"
                : stall.map(Stall::reason).orElse("");
    }

    /** Returns whether the run has, or should have, a coordinator. */
    public boolean isLive() {
        return phase != RunState.QUEUED && !isRetired;
    }

    /** Returns whether the committed {@code tick} may be wrong. */
    public boolean isSuspect(int tick) {
        return firstSuspectTick.isPresent() && tick >= firstSuspectTick.getAsInt();
    }

    public boolean acceptsCommits() {
        return phase == RunState.RUNNING && !isPausedByUser;
    }

    Lifecycle withPhase(RunState newPhase) {
        return new Lifecycle(newPhase, failure, isPausedByUser, Optional.empty(), isRetired, firstSuspectTick);
    }

    Lifecycle withUserPause(boolean isPaused) {
        return new Lifecycle(phase, failure, isPaused, stall, isRetired, firstSuspectTick);
    }

    Lifecycle withStall(Optional<Stall> newStall) {
        return new Lifecycle(phase, failure, isPausedByUser, newStall, isRetired, firstSuspectTick);
    }

    Lifecycle markRetired() {
        return new Lifecycle(phase, failure, false, Optional.empty(), true, firstSuspectTick);
    }

    Lifecycle withSuspectTick(int tick) {
        return new Lifecycle(
                phase,
                failure,
                isPausedByUser,
                stall,
                isRetired,
                OptionalInt.of(Math.min(tick, firstSuspectTick.orElse(tick))));
    }

    Lifecycle withFailure(String reason) {
        return new Lifecycle(RunState.FAILED, reason, false, Optional.empty(), true, firstSuspectTick);
    }
}
