package io.tickgraph.engine.signal;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.Trigger;

/** An argument that shows whether an edge function depends on its edge, for one payload in the sending tick. */
final class UnknownSignal extends UnknownEdge implements EdgeSignal {
    private final EdgeEvaluator evaluator;
    private final long[] payload;
    private double wakeProbability = Double.NaN;

    UnknownSignal(EdgeEvaluator evaluator, long[] payload) {
        this.evaluator = evaluator;
        this.payload = payload;
    }

    double getWakeProbability() {
        return wakeProbability;
    }

    @Override
    public long getPayload(int wordIndex) {
        return payload[wordIndex];
    }

    @Override
    public void setWord(int wordIndex, long value) {
        evaluator.bounds[wordIndex].checkWord(value);
    }

    @Override
    public void setWakeProbability(double probability) {
        var _ = RandomWake.convertToUnits(probability); // Rejects an invalid value.
        wakeProbability = probability;
    }

    @Override
    public int getTick() {
        return evaluator.getSendingTick().getTick();
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return evaluator.getSendingTick().isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return evaluator.getSendingTick().getAggregate(aggregate);
    }
}
