package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.state.Progress;
import java.util.List;

/**
 * Selects the ticks whose reports wait for early frames. That wait lengthens a tick unless every shard then has such
 * frames, so requests back off after failures. See journal/run-ahead.md.
 */
public final class RunAheadPolicy {
    private static final int MAX_BACKOFF_TICKS = 255;

    private final int lastAheadTick;
    private int backoffTicks;
    private long nextRequestTick;

    /**
     * The second attempt after a fault does not run ahead up to the fault's tick, so that it reports the first tick that
     * fails.
     */
    public RunAheadPolicy(boolean isAllowed, int finalTick, List<Progress.Discard> discards) {
        lastAheadTick = isAllowed ? finalTick : -1;
        nextRequestTick = discards.isEmpty() ? 0 : discards.getLast().faultTick();
    }

    /** The early frames that follow {@code tick} allow the release of {@code tick + 2}. */
    boolean requestsEarlyFrames(int tick) {
        return tick >= nextRequestTick && tick + 2L <= lastAheadTick;
    }

    /** Records whether the request in the release of {@code tick} has produced all early frames. */
    void recordOutcome(int tick, boolean isSuccess) {
        backoffTicks = isSuccess ? 0 : Math.min(MAX_BACKOFF_TICKS, 2 * backoffTicks + 1);
        nextRequestTick = (long) tick + backoffTicks;
    }
}
