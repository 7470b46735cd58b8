package io.tickgraph.engine.signal;

import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;

/** How the signals of a type reach their recipients. It never changes a result (journal/incremental-signals.md). */
enum DeliveryStrategy {
    /** Every signal is added to an empty inbox in every tick. */
    PUSH,

    /** Counts and sums are kept between ticks, and only the broadcasts that start, stop or change are visited. */
    SUM,

    /** A bound on the wake probability is kept as in {@link #SUM}, and a recipient's signals are evaluated on demand. */
    PULL;

    static DeliveryStrategy selectStrategy(SignalType type) {
        if (type.perEdge()) {
            return PUSH;
        }
        if (type.edgeFunction() != null) {
            return type.findWakeFunction() == null ? PUSH : PULL;
        }
        if (!type.combined()) {
            return type.randomWake() == null ? PUSH : PULL;
        }
        return type.combiners().stream().allMatch(combiner -> combiner.reduction() == Reduction.SUM) ? SUM : PUSH;
    }
}
