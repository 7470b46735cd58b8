package io.tickgraph.protocol.state;

/**
 * The position and speed of a run, as its coordinator measured them.
 *
 * @param epochMillis when {@code tick} passed the barrier
 * @param nanosPerTick the recent time from barrier to barrier, without interruptions
 */
public record Pace(int tick, long epochMillis, long nanosPerTick) {
    /** Returns how much later than this pace predicts the run reached the tick of {@code later}, and at least 0. */
    long computeDelayMillis(Pace later) {
        long expectedMillis = Math.round((later.tick - tick) * (nanosPerTick / 1e6));
        return Math.max(0, later.epochMillis - epochMillis - expectedMillis);
    }
}
