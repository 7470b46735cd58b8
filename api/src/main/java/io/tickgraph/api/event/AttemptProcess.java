package io.tickgraph.api.event;

import io.tickgraph.api.Field;
import io.tickgraph.api.RandomStream;

/**
 * The random process of transmission attempts, which docs/transmission-methods.md specifies. Every outgoing edge of a
 * contagious vertex has a standard exponential <b>threshold</b> in every tick, and transmits if its hazard is higher.
 *
 * @param episode with the state, identifies a stay in that state among all those of a vertex
 * @param contagiousSince the first tick of the vertex's latest contagious period
 * @param contagiousFlags by state, 1 if it is contagious and otherwise 0
 */
public record AttemptProcess(RandomStream stream, Field episode, Field contagiousSince, long[] contagiousFlags) {
    /** A contagious period is divided into windows of this many ticks, of which the last may be shorter. */
    public static final int WINDOW_TICKS = 32;

    /** The thresholds below this value come from one Poisson process per edge and window, and the others from a draw per tick. */
    public static final double POISSON_LIMIT = 0.25;

    /** Returns the key of all random values of one window. */
    public long computeWindowKey(long vertexId, int episodeNumber, int state, int windowIndex) {
        return RandomStream.drawWithKey(stream.draw(vertexId, episodeNumber, state), windowIndex);
    }
}
