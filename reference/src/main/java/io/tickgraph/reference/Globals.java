package io.tickgraph.reference;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Counters, aggregates and triggers. They change only between the parallel phases of a tick. */
final class Globals {
    private final ModelDefinition model;
    private final long[] counters;
    private final ThresholdLatch[] latches;
    private final GroupLatches[] groupLatches;
    private List<BitSet> selectedVertices = List.of();
    private TickValues previousTickValues;
    private TickValues tickValues;
    private long[] nextAggregates;

    /** Creates the state after {@code lastTick} in which no trigger is active and nothing has been counted. */
    Globals(ModelDefinition model, int lastTick) {
        this.model = model;
        counters = new long[model.counters().size()];
        latches = new ThresholdLatch[model.triggers().size()];
        Arrays.setAll(latches, _ -> new ThresholdLatch());
        int[] activationTicks = new int[latches.length];
        Arrays.fill(activationTicks, -1);
        nextAggregates = reduceAggregates(model, List.of());
        tickValues = new TickValues(lastTick, activationTicks, nextAggregates.clone());
        previousTickValues = tickValues;
        groupLatches = new GroupLatches[model.groupTriggers().size()];
        Arrays.setAll(groupLatches, _ -> new GroupLatches());
    }

    /** Returns the globals of {@code forkModel}, which inherit these by name. */
    Globals createFork(ModelDefinition forkModel) {
        var fork = new Globals(forkModel, tickValues.tick());
        matchNames(
                model.counters(),
                forkModel.counters(),
                Counter::name,
                (from, to) -> fork.counters[to] = counters[from]);
        matchNames(model.aggregates(), forkModel.aggregates(), Aggregate::name, (from, to) -> {
            fork.tickValues.aggregates()[to] = tickValues.aggregates()[from];
            fork.nextAggregates[to] = nextAggregates[from];
        });
        matchNames(model.triggers(), forkModel.triggers(), Trigger::name, (from, to) -> {
            fork.tickValues.activationTicks()[to] = tickValues.activationTicks()[from];
            fork.latches[to] = latches[from];
        });
        matchNames(
                model.groupTriggers(),
                forkModel.groupTriggers(),
                GroupTrigger::name,
                (from, to) -> fork.groupLatches[to] = groupLatches[from]);
        return fork;
    }

    /** Advances to the next tick and evaluates the triggers. Returns whether one of them wakes all vertices. */
    boolean startTick() {
        int tick = tickValues.tick() + 1;
        int[] activationTicks = tickValues.activationTicks().clone();
        boolean wakesAll = false;
        for (Trigger trigger : model.triggers()) {
            boolean wasActive = tickValues.isActive(trigger);
            boolean active = evaluateRule(trigger.rule(), latches[trigger.index()], tick);
            if (active != wasActive) {
                activationTicks[trigger.index()] = active ? tick : -1;
            }
            wakesAll |= switch (trigger.rule().wake()) {
                case NEVER -> false;
                case ON_ACTIVATION -> active && !wasActive;
                case ON_CHANGE -> active != wasActive;
                case WHILE_ACTIVE -> active;
            };
        }
        model.groupTriggers().forEach(trigger -> getGroups(trigger).startTick(trigger.threshold(), tick));
        previousTickValues = tickValues;
        tickValues = new TickValues(tick, activationTicks, nextAggregates);
        return wakesAll;
    }

    void finishTick(List<TickEffects> effects) {
        for (Counter counter : model.counters()) {
            long delta = effects.stream()
                    .mapToLong(effect -> effect.getCounterDelta(counter))
                    .sum();
            counters[counter.index()] = delta + (counter.gauge() ? counters[counter.index()] : 0);
        }
        nextAggregates = reduceAggregates(model, effects);
        model.groupTriggers().forEach(trigger -> getGroups(trigger).finishTick(trigger.threshold(), tickValues.tick()));
    }

    TickValues getTickValues() {
        return tickValues;
    }

    boolean wasActive(Trigger trigger) {
        return previousTickValues.isActive(trigger);
    }

    GroupLatches getGroups(GroupTrigger trigger) {
        return groupLatches[trigger.index()];
    }

    /** Returns the vertices that are selected for this tick, by selection. */
    List<BitSet> getSelectedVertices() {
        return selectedVertices;
    }

    void setSelectedVertices(List<BitSet> vertices) {
        selectedVertices = vertices;
    }

    long[] copyCounters() {
        return counters.clone();
    }

    long getCounter(Counter counter) {
        return counters[counter.index()];
    }

    private boolean evaluateRule(TriggerRule rule, ThresholdLatch latch, int tick) {
        if (tick < rule.firstTick()) {
            return false;
        }
        Threshold threshold = rule.threshold();
        boolean thresholdHolds = threshold == null || (tick > 0 && latch.updateLatch(threshold, tick, counters));
        return thresholdHolds && tick <= rule.lastTick() && rule.phases().contains(tick % rule.periodTicks());
    }

    private static long[] reduceAggregates(ModelDefinition model, List<TickEffects> effects) {
        return model.aggregates().stream()
                .mapToLong(aggregate -> effects.stream()
                        .mapToLong(effect -> effect.getContribution(aggregate))
                        .reduce(aggregate.reduction().getIdentity(), aggregate.reduction()::apply))
                .toArray();
    }

    /** Passes the index in the parent and the index in the fork of each declaration that both have. */
    private static <T> void matchNames(
            List<T> inParent, List<T> inFork, Function<T, String> getName, BiConsumer<Integer, Integer> action) {
        List<String> parentNames = inParent.stream().map(getName).toList();
        for (int forkIndex = 0; forkIndex < inFork.size(); forkIndex++) {
            int parentIndex = parentNames.indexOf(getName.apply(inFork.get(forkIndex)));
            if (parentIndex >= 0) {
                action.accept(parentIndex, forkIndex);
            }
        }
    }
}
