package io.tickgraph.engine.reference;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import java.util.List;

/** The run-wide values. They change only between the parallel phases of a tick. */
final class Globals implements TickView {
    private final ModelDefinition model;
    private final long[] counters;
    private final List<TriggerState> triggers;
    private long[] aggregates;
    private int tick = -1;

    Globals(ModelDefinition model) {
        this.model = model;
        counters = new long[model.counters().size()];
        triggers = model.triggers().stream()
                .map(trigger -> new TriggerState(trigger.rule()))
                .toList();
        aggregates = reduceAggregates(model, List.of());
    }

    /** Advances to the next tick and evaluates the triggers. Returns whether one of them wakes all vertices. */
    boolean startTick() {
        tick++;
        boolean wakesAll = false;
        for (TriggerState trigger : triggers) {
            wakesAll |= trigger.evaluateRule(tick, counters);
        }
        return wakesAll;
    }

    void finishTick(List<TickEffects> effects) {
        for (Counter counter : model.counters()) {
            long delta = effects.stream()
                    .mapToLong(effect -> effect.getCounterDelta(counter))
                    .sum();
            counters[counter.index()] = delta + (counter.gauge() ? counters[counter.index()] : 0);
        }
        aggregates = reduceAggregates(model, effects);
    }

    long[] copyCounters() {
        return counters.clone();
    }

    long getCounter(Counter counter) {
        return counters[counter.index()];
    }

    int getActivationTick(Trigger trigger) {
        return triggers.get(trigger.index()).getActivationTick();
    }

    @Override
    public int getTick() {
        return tick;
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return getActivationTick(trigger) >= 0;
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return aggregates[aggregate.index()];
    }

    private static long[] reduceAggregates(ModelDefinition model, List<TickEffects> effects) {
        return model.aggregates().stream()
                .mapToLong(aggregate -> effects.stream()
                        .mapToLong(effect -> effect.getContribution(aggregate))
                        .reduce(aggregate.reduction().getIdentity(), aggregate.reduction()::apply))
                .toArray();
    }
}
