package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectDouble;
import static io.tickgraph.engine.randommodel.RandomModel.selectElement;
import static io.tickgraph.engine.randommodel.RandomModel.selectInt;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The counters, aggregates, triggers and group triggers of a {@link RandomModel}. A fork matches them by name. */
final class RandomGlobals {
    private static final int[] GROUPS = {0, 1, 63, 64, 5000, GroupTrigger.GROUP_COUNT - 1};

    private final long vertexCount;
    private final Counter updates;
    private final Counter level;
    private final List<Counter> counters = new ArrayList<>();
    private final List<Aggregate> aggregates;
    private final List<Trigger> triggers;
    private final List<GroupTrigger> groupTriggers;

    RandomGlobals(ModelBuilder builder, RandomModel model) {
        vertexCount = builder.getGraph().vertexCount();
        counters.addAll(declareSubset(model, "counter", 2, name -> builder.addCounter(name)));
        updates = builder.addCounter("updates");
        level = builder.addGauge("level");
        counters.add(level);
        aggregates = declareSubset(
                model,
                "aggregate",
                5,
                name -> builder.addAggregate(
                        name, selectElement(model.createFixedRandom(name), List.of(Reduction.values()))));
        triggers = declareSubset(
                model, "trigger", 4, name -> builder.addTrigger(name, createRule(model.createOptionRandom(name))));
        groupTriggers = declareSubset(
                model,
                "group_trigger",
                2,
                name -> builder.addGroupTrigger(name, createGroupThreshold(model.createOptionRandom(name))));
    }

    /** Declares up to {@code maxCount} names in random order, so a fork adds, removes and moves declarations. */
    static <T> List<T> declareSubset(RandomModel model, String prefix, int maxCount, Function<String, T> declaration) {
        SplittableRandom random = model.createOptionRandom(prefix);
        var names = new ArrayList<>(
                IntStream.range(0, maxCount).mapToObj(index -> prefix + index).toList());
        Collections.shuffle(names, random);
        return names.stream()
                .limit(random.nextInt(maxCount + 1))
                .map(declaration)
                .toList();
    }

    private TriggerRule createRule(SplittableRandom random) {
        TriggerRule rule = TriggerRule.ALWAYS.withWake(
                random.nextInt(4) == 0
                        ? TriggerRule.Wake.WHILE_ACTIVE
                        : selectElement(random, List.of(TriggerRule.Wake.values())));
        if (random.nextBoolean()) {
            int firstTick = random.nextInt(30);
            rule = rule.withTicks(firstTick, firstTick + selectInt(random, 0, 3, 15, 1000));
        }
        if (random.nextInt(3) == 0) {
            int periodTicks = random.nextInt(2, 9);
            rule = rule.withSchedule(
                    periodTicks,
                    IntStream.range(0, periodTicks)
                            .filter(_ -> random.nextInt(3) > 0)
                            .boxed()
                            .toList());
        }
        return random.nextInt(3) == 0 ? rule.withThreshold(createThreshold(random)) : rule;
    }

    private Threshold createThreshold(SplittableRandom random) {
        List<Counter> terms = selectElement(random, List.of(List.of(updates), List.of(level), List.of(level, updates)));
        long onLevel = (long) (vertexCount * random.nextDouble());
        long offLevel = selectElement(random, List.of(onLevel, onLevel / 2, Long.MIN_VALUE, Long.MAX_VALUE));
        return random.nextInt(3) == 0
                ? Threshold.of(terms, onLevel, offLevel)
                : new Threshold(
                        terms, onLevel, offLevel, random.nextInt(4), random.nextInt(1, 6), selectInt(random, 1, 2, 99));
    }

    private GroupThreshold createGroupThreshold(SplittableRandom random) {
        int windowTicks = selectInt(random, 1, 2, 7);
        double perCount = selectDouble(random, 0, 10);
        double onLevel = windowTicks * random.nextDouble() * (perCount > 0 ? perCount : vertexCount / 20.0);
        return new GroupThreshold(
                selectInt(random, 0, 0, 3, 20),
                windowTicks,
                perCount,
                onLevel,
                selectDouble(random, onLevel, onLevel / 2, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY),
                random.nextInt(3),
                random.nextInt(1, 4),
                selectInt(random, 1, 3, 99));
    }

    /** Returns the counters that all generations have. */
    List<Counter> listCommonCounters() {
        return List.of(level, updates);
    }

    /** Returns whether a trigger wakes all vertices in this tick for another reason than remaining active. */
    boolean hasWakingTransition(Vertex vertex) {
        return triggers.stream().anyMatch(trigger -> switch (trigger.rule().wake()) {
            case NEVER -> false;
            case ON_CHANGE -> vertex.isActive(trigger) != vertex.wasActive(trigger);
            default -> vertex.isActive(trigger) && !vertex.wasActive(trigger);
        });
    }

    void readTriggers(Vertex vertex, InputHash inputs) {
        for (Trigger trigger : triggers) {
            inputs.addBoolean(vertex.isActive(trigger))
                    .addBoolean(vertex.wasActive(trigger))
                    .addLong(vertex.getActivationTick(trigger));
        }
    }

    void readTickView(TickView view, InputHash inputs) {
        inputs.addLong(view.getTick());
        triggers.forEach(trigger -> inputs.addBoolean(view.isActive(trigger)));
        aggregates.forEach(aggregate -> inputs.addLong(view.getAggregate(aggregate)));
    }

    void readCounters(Vertex vertex, InputHash inputs) {
        inputs.addLong(vertex.getCounter(updates));
        counters.forEach(counter -> inputs.addLong(vertex.getCounter(counter)));
    }

    void readGroups(Vertex vertex, InputHash inputs, SplittableRandom random) {
        for (GroupTrigger trigger : groupTriggers) {
            ActiveGroups groups = vertex.getActiveGroups(trigger);
            int group = selectInt(random, GROUPS);
            inputs.addBoolean(groups.isActive(group)).addBoolean(groups.wasActive(group));
            if (random.nextInt(200) == 0) {
                IntStream.of(groups.listGroups()).forEach(inputs::addLong);
            }
        }
    }

    void addToGroups(Vertex vertex, SplittableRandom random) {
        for (GroupTrigger trigger : groupTriggers) {
            GroupTrigger.Measure measure = selectElement(random, List.of(GroupTrigger.Measure.values()));
            int delta = measure == GroupTrigger.Measure.GAUGE ? random.nextInt(-2, 3) : random.nextInt(-1, 4);
            vertex.addToGroup(trigger, selectInt(random, GROUPS), measure, delta);
        }
    }

    void countUpdate(Vertex vertex) {
        vertex.addToCounter(updates, 1);
    }

    void contributeValues(Vertex vertex, SplittableRandom random) {
        Counter counter = selectElement(random, counters);
        vertex.addToCounter(counter, counter.gauge() ? random.nextInt(-2, 4) : random.nextLong());
        if (!aggregates.isEmpty()) {
            vertex.contribute(selectElement(random, aggregates), random.nextLong() >> random.nextInt(Long.SIZE));
        }
    }
}
