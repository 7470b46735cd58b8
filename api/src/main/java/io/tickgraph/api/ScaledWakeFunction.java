package io.tickgraph.api;

import java.util.function.LongToDoubleFunction;

/**
 * The product of a function of the edge and a few bits of the payload, and a factor of the whole payload. An engine can then
 * tabulate {@code base} although nearly every sender has a payload of its own.
 *
 * @param baseMask the bits of the payload that {@code base} receives
 * @param factor a pure function of the payload's first word that is at least 0
 */
public record ScaledWakeFunction(WakeFunction base, long baseMask, LongToDoubleFunction factor)
        implements WakeFunction {
    @Override
    public double computeProbability(Edge edge, long payload) {
        return base.computeProbability(edge, payload & baseMask) * factor.applyAsDouble(payload);
    }
}
