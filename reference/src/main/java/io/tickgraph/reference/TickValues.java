package io.tickgraph.reference;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;

/** The triggers and aggregates that are visible in one tick. An inactive trigger has the activation tick -1. */
record TickValues(int tick, int[] activationTicks, long[] aggregates) implements TickView {
    @Override
    public int getTick() {
        return tick;
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return activationTicks[trigger.index()] >= 0;
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return aggregates[aggregate.index()];
    }
}
