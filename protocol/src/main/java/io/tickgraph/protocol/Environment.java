package io.tickgraph.protocol;

import java.util.Set;

/**
 * The effects available to a state machine. Production and simulation implement it, so both run the same protocol code.
 *
 * <p>Every method is called on the process's event loop and returns without blocking. Every callback runs later on that
 * loop, never inside the call that registered it.
 */
public interface Environment extends TaskSubmitter {
    /** Returns monotonic time with an arbitrary origin. Tasks may call it too. */
    long getNanos();

    default ProtocolSettings getSettings() {
        return ProtocolSettings.DEFAULTS;
    }

    /** Blocks the calling task, to pace its writes. Never called on the event loop. */
    default void pauseTask(long durationNanos) {}

    /** Returns the part of this virtual machine's recent demand for CPU time that its host has withheld. */
    default double measureStolenFraction() {
        return 0;
    }

    /** Returns wall-clock time, which may jump. For display only. */
    long getEpochMillis();

    void schedule(long delayNanos, Runnable callback);

    /** Runs {@code callback} repeatedly, {@code intervalNanos} after its previous run. */
    default void scheduleRepeatedly(long intervalNanos, Runnable callback) {
        schedule(intervalNanos, () -> {
            callback.run();
            scheduleRepeatedly(intervalNanos, callback);
        });
    }

    /**
     * Sends {@code message} to the process that listens at {@code address} ({@code host:port}), which may be this one.
     * The message may be lost, delayed or duplicated, but never altered.
     */
    void send(String address, Message message);

    /** Returns the bytes accepted for {@code address} and not yet written to its socket. */
    long getQueuedBytes(String address);

    /** Like {@link #getQueuedBytes}, without the messages that the batches and log records of {@code runId} overtake. */
    default long getQueuedBytesForRun(String address, long runId) {
        return getQueuedBytes(address);
    }

    /** Drops the queued batches, log records and checkpoint chunks of {@code runId}. */
    default void discardMessages(long runId) {}

    /** Until the next call, the compute tasks of {@code runIds} are pre-empted by others, and their heavy traffic is rate-limited. */
    default void setDeprioritizedRuns(Set<Long> runIds) {}

    /** Returns lanes whose tasks may block indefinitely without occupying another's threads. Idle threads end by themselves. */
    default TaskSubmitter createSeparateLanes() {
        return this;
    }

    /** Terminates the process, because continuing could violate a guarantee. */
    void halt(String reason);

    /** The kinds of task, each with its own threads or priority. */
    enum Lane {
        /** Ticks. One thread per core; {@link CpuShare} and {@link TickTask} determine the order. */
        COMPUTE,
        /** Replays that no tick waits for. One thread per core, at the priority of {@link #BACKGROUND}. */
        BACKGROUND_COMPUTE,

        /** Work that nothing waits for, at a priority so low that it mostly runs between ticks. */
        BACKGROUND,
        /** Checks of memory that a later commit waits for. At the priority of {@link #BACKGROUND}, whose threads may all be paced. */
        MEMORY_CHECK,
        /** Log appends and their fsync. */
        LOG,
        /** Other blocking disk work: checkpoints, blobs, log reads. */
        DISK
    }
}
