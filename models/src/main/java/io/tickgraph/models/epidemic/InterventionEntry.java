package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexView;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One element of {@code interventions}, with the keys that all types share: when it is active and whom it affects.
 *
 * @param name the identity of its trigger and random streams, from its index in the list
 */
record InterventionEntry(Configuration configuration, Parameter table, String name) {
    private static final List<String> TYPES = List.of("closure", "isolation", "tracing", "vaccination");

    static List<InterventionEntry> listEntries(Configuration configuration, String type) {
        List<Parameter> tables =
                configuration.builder().getParameters().get("interventions").asList();
        return IntStream.range(0, tables.size())
                .filter(index -> Parameters.parseKeyword(tables.get(index).get("type"), TYPES) == TYPES.indexOf(type))
                .mapToObj(index -> new InterventionEntry(configuration, tables.get(index), "interventions." + index))
                .toList();
    }

    int parseStartTick() {
        return table.get("start").asIntIn(0, Integer.MAX_VALUE, 0);
    }

    Trigger declareTrigger(TriggerRule.Wake wake) {
        int startTick = parseStartTick();
        TriggerRule rule = TriggerRule.ALWAYS
                .withTicks(startTick, Parameters.parseLastTick(table, startTick))
                .withWake(wake);
        if (table.get("weekdays").isPresent()) {
            rule = configuration.week().restrictRule(rule, table.get("weekdays"));
        }
        if (table.get("threshold").isPresent()) {
            rule = rule.withThreshold(parseThreshold(table.get("threshold")));
        }
        return configuration.builder().addTrigger(name, rule);
    }

    private Threshold parseThreshold(Parameter threshold) {
        long onLevel = threshold.get("on").asLongIn(0, Long.MAX_VALUE);
        Parameter duration = threshold.get("duration");
        return new Threshold(
                configuration.outputs().parseCounters(threshold.get("counters")),
                onLevel,
                threshold
                        .get("off")
                        .asLongIn(1, Math.max(1, onLevel), duration.isPresent() ? Long.MAX_VALUE : Long.MIN_VALUE),
                threshold.get("delay").asIntIn(0, Integer.MAX_VALUE, 0),
                duration.asIntIn(1, Integer.MAX_VALUE, 1),
                threshold.get("max_activations").asIntIn(1, Integer.MAX_VALUE, Integer.MAX_VALUE));
    }

    boolean isTargeted() {
        return table.get("where").isPresent() || table.get("compliance").isPresent();
    }

    /** Returns the people who match {@code where} and comply. Compliance is drawn once per person. */
    Predicate<VertexView> declareMembers() {
        Predicate<VertexView> filter = PersonFilter.parseFilter(
                table.get("where"), configuration.builder().getGraph());
        double compliance = table.get("compliance").asDoubleIn(0, 1, 1);
        if (compliance == 1) {
            return filter;
        }
        RandomStream stream = declareStream("compliance");
        return filter.and(person -> drawConstant(stream, person) < compliance);
    }

    RandomStream declareStream(String purpose) {
        return configuration.builder().addRandomStream(name + "." + purpose);
    }

    /** Returns a uniform value in [0, 1) that is the same in every tick. */
    static double drawConstant(RandomStream stream, VertexView person) {
        return RandomStream.toUnitInterval(stream.draw(person.getId(), 0, 0));
    }
}
