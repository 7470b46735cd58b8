package io.tickgraph.protocol.run.health;

import io.tickgraph.protocol.state.FaultyMachines;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The failure detector's judgement of one worker.
 *
 * @param availabilityChangeNanos when {@link #isAvailable} last changed, or else when the worker was first polled
 * @param lastOutageNanos when the worker last ceased to be available
 */
public record WorkerHealth(
        Liveness liveness, long availabilityChangeNanos, Set<Impairment> impairments, OptionalLong lastOutageNanos) {
    public WorkerHealth(Liveness liveness, long availabilityChangeNanos, Set<Impairment> impairments) {
        this(liveness, availabilityChangeNanos, impairments, OptionalLong.empty());
    }

    /** Silence leads from {@code RESPONSIVE} through {@code SUSPECT} to {@code FAILED}; a status leads back. */
    public enum Liveness {
        /** Has never answered this coordinator. */
        UNKNOWN,
        RESPONSIVE,
        /** A poll is overdue. The worker still counts as available, but its takeover is being prepared. */
        SUSPECT,
        FAILED
    }

    /** Why a worker that answers cannot do all of its work. */
    public enum Impairment {
        /** It has refused an executor. */
        MEMORY,
        /** Its disk has failed, or is far slower than the others. */
        DISK,
        /** It cannot exchange messages with other workers. */
        NETWORK,
        /** It cannot start or reach the process of the run's model. */
        EXECUTOR,
        DRAINED,
        /** The model has thrown on its machine, so the next attempt should use others. */
        MODEL_EXCEPTION,
        /** It may miscalculate, so its primaries need a standby. See {@link FaultyMachines}. */
        UNTRUSTED,
        /** It miscalculates, and gets no executor even as a last resort. */
        MISCALCULATION
    }

    public boolean isAvailable() {
        return (liveness == Liveness.RESPONSIVE || isSuspect()) && !impairments.contains(Impairment.NETWORK);
    }

    public boolean isSuspect() {
        return liveness == Liveness.SUSPECT;
    }

    public boolean hasImpairment(Impairment impairment) {
        return impairments.contains(impairment);
    }

    /** Returns whether the worker should hold nothing if others can. */
    public boolean isAvoided() {
        return hasImpairment(Impairment.DRAINED)
                || hasImpairment(Impairment.DISK)
                || hasImpairment(Impairment.EXECUTOR)
                || hasImpairment(Impairment.MODEL_EXCEPTION)
                || hasImpairment(Impairment.MISCALCULATION);
    }

    public boolean isUntrusted() {
        return hasImpairment(Impairment.UNTRUSTED);
    }

    public boolean isHealthy() {
        return isAvailable() && !isAvoided();
    }

    public boolean isAbsentFor(long durationNanos, long nowNanos) {
        return !isAvailable() && nowNanos - availabilityChangeNanos > durationNanos;
    }

    WorkerHealth changeTo(Liveness newLiveness, Set<Impairment> newImpairments, long nowNanos) {
        var changed = new WorkerHealth(newLiveness, availabilityChangeNanos, newImpairments, lastOutageNanos);
        return changed.isAvailable() == isAvailable()
                ? changed
                : new WorkerHealth(
                        newLiveness,
                        nowNanos,
                        newImpairments,
                        isAvailable() ? OptionalLong.of(nowNanos) : lastOutageNanos);
    }
}
