package io.tickgraph.api;

/** Lowers the wake probability of one recipient, for example by its immunity; see {@link RandomWake}. It must be pure. */
@FunctionalInterface
public interface WakeScale {
    /** Returns the factor for the signals that are delivered in {@code tick}, from the state before the update. */
    double computeScale(VertexState recipient, int tick);
}
