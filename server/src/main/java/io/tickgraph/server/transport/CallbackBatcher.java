package io.tickgraph.server.transport;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import java.util.ArrayList;
import java.util.List;

/**
 * Hands the callbacks of compute tasks to the event loop in batches. A wake-up preempts a compute thread, and costs a tenth of a
 * short task; see journal/sparse-ticks.md. Thread-safe.
 */
final class CallbackBatcher {
    /** The next task may block, or wait for the heap that a callback releases. */
    private static final long MAX_DELAY_NANOS = 2 * MILLISECOND_NANOS;

    private final NodeLoop loop;
    private List<Runnable> callbacks = new ArrayList<>();
    private boolean isWakeupPending;
    private boolean isTimerSet;

    CallbackBatcher(NodeLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code callback} after the earlier ones. With {@code canWait}, that is at the next call without it, or after a timeout. */
    void addCallback(Runnable callback, boolean canWait) {
        boolean needsWakeup;
        boolean needsTimer;
        synchronized (this) {
            callbacks.add(callback);
            needsWakeup = !canWait && !isWakeupPending;
            needsTimer = canWait && !isWakeupPending && !isTimerSet;
            isWakeupPending |= needsWakeup;
            isTimerSet |= needsTimer;
        }
        if (needsWakeup) {
            loop.execute(() -> runCallbacks(false));
        } else if (needsTimer) {
            loop.execute(() -> loop.schedule(MAX_DELAY_NANOS, () -> runCallbacks(true)));
        }
    }

    private void runCallbacks(boolean isTimeout) {
        List<Runnable> batch;
        synchronized (this) {
            batch = callbacks;
            callbacks = new ArrayList<>();
            isWakeupPending &= isTimeout;
            isTimerSet &= !isTimeout;
        }
        batch.forEach(loop::runGuarded);
    }
}
