package io.tickgraph.api;

/**
 * Converts a broadcast into the signal of one edge. It must be pure: the engine decides where, when and how often it is
 * evaluated.
 */
@FunctionalInterface
public interface EdgeFunction {
    /** Sets the words of {@code signal}. Returns false to drop it: the recipient then neither sees it nor wakes. */
    boolean apply(EdgeSignal signal);
}
