package io.tickgraph.protocol.state;

import io.tickgraph.storage.StoredTag;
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
        OptionalInt firstSuspectTick,
        Suspension suspension) {
    static final Lifecycle QUEUED =
            new Lifecycle(RunState.QUEUED, "", false, Optional.empty(), false, OptionalInt.empty(), Suspension.NONE);

    /** What an admitted run has given up for other runs. */
    public enum Suspension {
        @StoredTag(1)
        NONE,
        /** The run keeps its replicas on disk, and replays their logs when it resumes. */
        @StoredTag(2)
        EXECUTORS,
        /** The run holds nothing, and recomputes its committed ticks from the latest snapshot when it resumes. */
        @StoredTag(3)
        REPLICAS
    }

    public boolean isSuspended() {
        return suspension != Suspension.NONE;
    }

    /** Returns whether the run has failed, which may also happen after it has completed or was cancelled. */
    public boolean hasFailure() {
        return !failure.isEmpty();
    }

    /** Returns whether unsealed output rows are regenerated without a request. A failure does not invalidate the committed ticks. */
    public boolean recomputesOutputs() {
        return firstSuspectTick.isEmpty();
    }

    public RunState getState() {
        if (isSuspended() && !phase.isTerminal() && !isPausedByUser) {
            return RunState.QUEUED;
        }
        return !phase.isTerminal() && (isPausedByUser || stall.isPresent()) ? RunState.PAUSED : phase;
    }

    /** Returns why the run has failed or is paused; otherwise an empty string. */
    public String getReason() {
        if (hasFailure()) {
            return failure;
        }
        if (firstSuspectTick.isPresent()) {
            return "A recomputation of tick " + firstSuspectTick.getAsInt() + " differs from the committed result.";
        }
        return phase.isTerminal() ? "" : isPausedByUser ? "Paused by the user" : getStallReason();
    }

    /** Returns the shortage that stops the run, or keeps an ended one from storing its results; otherwise an empty string. */
    public String getStallReason() {
        return stall.map(Stall::reason).orElse("");
    }

    /** Returns whether the run has, or should have, a coordinator. */
    public boolean isLive() {
        return phase != RunState.QUEUED && !isRetired;
    }

    /** Returns whether the run has a reservation of memory and disk. */
    public boolean isActive() {
        return isLive() && !isSuspended();
    }

    /** Returns whether the committed {@code tick} may be wrong. */
    public boolean isSuspect(int tick) {
        return firstSuspectTick.isPresent() && tick >= firstSuspectTick.getAsInt();
    }

    public boolean acceptsCommits() {
        return phase == RunState.RUNNING && !isPausedByUser && !isSuspended();
    }

    Lifecycle withPhase(RunState newPhase) {
        return new Lifecycle(
                newPhase, failure, isPausedByUser, Optional.empty(), isRetired, firstSuspectTick, suspension);
    }

    Lifecycle withUserPause(boolean isPaused) {
        return new Lifecycle(phase, failure, isPaused, stall, isRetired, firstSuspectTick, suspension);
    }

    Lifecycle withStall(Optional<Stall> newStall) {
        return new Lifecycle(phase, failure, isPausedByUser, newStall, isRetired, firstSuspectTick, suspension);
    }

    Lifecycle withSuspension(Suspension newSuspension) {
        return new Lifecycle(
                phase, failure, isPausedByUser, Optional.empty(), isRetired, firstSuspectTick, newSuspension);
    }

    Lifecycle markRetired() {
        return new Lifecycle(phase, failure, false, Optional.empty(), true, firstSuspectTick, Suspension.NONE);
    }

    Lifecycle withSuspectTick(int tick) {
        return new Lifecycle(
                phase,
                failure,
                isPausedByUser,
                stall,
                isRetired,
                OptionalInt.of(Math.min(tick, firstSuspectTick.orElse(tick))),
                suspension);
    }

    /** A terminal phase never changes, because a client may have seen it. */
    Lifecycle withFailure(String reason) {
        return new Lifecycle(
                phase.isTerminal() ? phase : RunState.FAILED,
                reason,
                false,
                Optional.empty(),
                true,
                firstSuspectTick,
                Suspension.NONE);
    }
}
