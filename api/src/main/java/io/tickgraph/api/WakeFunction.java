package io.tickgraph.api;

/**
 * Computes the wake probability (see {@link RandomWake}) of a broadcast on one edge, for all ticks. It must be pure,
 * and must not call {@link Edge#drawLong}, which depends on the tick.
 */
@FunctionalInterface
public interface WakeFunction {
    /**
     * Returns a probability of at least 0.
     *
     * @param payload the first word of the broadcast's payload, or 0 if it has none
     */
    double computeProbability(Edge edge, long payload);
}
