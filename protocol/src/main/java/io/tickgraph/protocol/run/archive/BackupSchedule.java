package io.tickgraph.protocol.run.archive;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.TickTimings;
import java.util.function.LongPredicate;

/**
 * Selects the ticks of a run's backups, which bound the recomputation after the loss of all replicas; see
 * journal/backups.md. The barrier waits at such a tick until the state is captured, but never beyond a timeout.
 */
final class BackupSchedule {
    /** The least execution time between two backups. */
    private static final long MIN_INTERVAL_NANOS = 5 * SECOND_NANOS;

    /** Limits backups to 256 KiB per second of execution, 3% of the rate at which a coordinator fetches them. */
    private static final long INTERVAL_NANOS_PER_BYTE = SECOND_NANOS / (256 << 10);

    /** The barrier waits for at most {@link #MIN_INTERVAL_NANOS}, and this much for each byte. */
    private static final long MAX_WAIT_NANOS_PER_BYTE = INTERVAL_NANOS_PER_BYTE / 10;

    private static final long RETRY_DELAY_NANOS = SECOND_NANOS;
    private static final int NO_TICK = Integer.MIN_VALUE;

    private final long stateBytes;
    private final int firstCommittedTick;

    /** The run's execution time at the last attempt. That of an earlier epoch is estimated from the mean tick time. */
    private long lastExecutionNanos;

    private int tick = NO_TICK;
    private long remainingWaitNanos;
    private long lastUpdateNanos;

    BackupSchedule(RunRecord run) {
        stateBytes = run.getSpec().sumStateBytes();
        firstCommittedTick = run.getCommittedTick();
        TickTimings timings = run.activity().timings();
        int backupTick = run.archive().listBackups().stream()
                .mapToInt(Archive.Snapshot::getTick)
                .max()
                .orElse(-1);
        long earlierTickCount = Math.max(0, timings.tickCount() - (firstCommittedTick - backupTick));
        lastExecutionNanos = sumExecutionNanos(timings) / Math.max(1, timings.tickCount()) * earlierTickCount;
    }

    /** Returns whether the state after {@code completedTick} is still to be captured. */
    boolean isSelected(int completedTick) {
        return completedTick == tick;
    }

    /**
     * Selects the tick after {@code completedTick}, which may already be released, if a backup is due.
     *
     * @param outboxBytes the size of the last tick's signals, which a backup contains
     * @param canStoreBackup takes the estimated size of one copy
     */
    void selectTickIfDue(RunRecord run, int completedTick, long outboxBytes, LongPredicate canStoreBackup) {
        long sizeBytes = stateBytes + outboxBytes;
        long executionNanos = sumExecutionNanos(run.activity().timings());
        long intervalNanos = MIN_INTERVAL_NANOS + sizeBytes * INTERVAL_NANOS_PER_BYTE;
        // An epoch commits first, so that a run whose epochs end before any backup succeeds still advances.
        if (tick != NO_TICK
                || run.getCommittedTick() == firstCommittedTick
                || completedTick + 1 >= run.getSpec().finalTick()
                || executionNanos - lastExecutionNanos < intervalNanos) {
            return;
        }
        if (canStoreBackup.test(sizeBytes)) {
            tick = completedTick + 1;
            lastExecutionNanos = executionNanos;
            remainingWaitNanos = MIN_INTERVAL_NANOS + sizeBytes * MAX_WAIT_NANOS_PER_BYTE;
        } else {
            lastExecutionNanos = executionNanos - intervalNanos + RETRY_DELAY_NANOS;
        }
    }

    /** Abandons the selected tick once the barrier has waited at it for the timeout. */
    void checkTimeout(int completedTick, long nowNanos) {
        if (isSelected(completedTick)) {
            remainingWaitNanos -= nowNanos - lastUpdateNanos;
            if (remainingWaitNanos < 0) {
                clearSelection();
            }
        }
        lastUpdateNanos = nowNanos;
    }

    void clearSelection() {
        tick = NO_TICK;
    }

    private static long sumExecutionNanos(TickTimings timings) {
        return timings.exchangeNanos() + timings.computeNanos() + timings.encodeNanos() + timings.barrierNanos();
    }
}
