package io.tickgraph.api;

/**
 * An edge function whose signals get their wake probability from a {@link WakeFunction}. An engine may retain those
 * probabilities while a broadcast repeats, and apply {@code function} only for the vertices that it may have to update.
 * {@link SignalType.Builder#withEdgeFunction(EdgeFunction, WakeFunction)} creates it.
 */
public record StaticWakeEdgeFunction(EdgeFunction function, WakeFunction wakeFunction, boolean hasPayload)
        implements EdgeFunction {
    @Override
    public boolean apply(EdgeSignal signal) {
        if (!function.apply(signal)) {
            return false;
        }
        signal.setWakeProbability(wakeFunction.computeProbability(signal, hasPayload ? signal.getPayload(0) : 0));
        return true;
    }
}
