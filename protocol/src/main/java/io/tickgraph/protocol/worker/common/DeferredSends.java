package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.Environment;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds log records and checkpoint chunks until this worker has passed on the frames of a tick, so that no frame waits
 * behind them in the network. See journal/background-traffic.md.
 */
public final class DeferredSends {
    private final Environment environment;
    private final List<Runnable> sends = new ArrayList<>();
    private long flushCount;

    public DeferredSends(Environment environment) {
        this.environment = environment;
    }

    /** Runs {@code send} at the next flush, which a timer forces if ticks are slow or have stopped. */
    public void deferSend(Runnable send) {
        sends.add(send);
        if (sends.size() == 1) {
            long expectedFlushCount = flushCount;
            environment.schedule(environment.getSettings().worker().maxDeferralNanos(), () -> {
                if (flushCount == expectedFlushCount) {
                    flushSends();
                }
            });
        }
    }

    public void flushSends() {
        flushCount++;
        List<Runnable> due = List.copyOf(sends);
        sends.clear();
        due.forEach(Runnable::run);
    }
}
