package io.tickgraph.api;

/**
 * Converts a broadcast into the signal of one edge. It must be pure: the engine decides where, when and how often it is
 * evaluated.
 *
 * <p>A signal <b>fails</b> if the function throws for it, as a word outside its bounds does. That fails the run in the
 * tick of delivery, with two exceptions, which are the same in every engine and after every restore:
 *
 * <ul>
 *   <li>{@link SignalType#wakingOnly} drops the signal.
 *   <li>The type has a {@linkplain SignalType#findWakeFunction wake function}, its signals do not wake the recipient in
 *       that tick, and the recipient does not read them or they are {@linkplain RandomWake#dropsUnlessWoken dropped}.
 *       A failed signal has the wake function's probability, or 1 if
 *       that function fails too.
 * </ul>
 */
@FunctionalInterface
public interface EdgeFunction {
    /** Sets the words of {@code signal}. Returns false to drop it: the recipient then neither sees it nor wakes. */
    boolean apply(EdgeSignal signal);
}
