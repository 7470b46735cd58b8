package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One element of {@code seeds}.
 *
 * @param tick the first tick; by default that of the stage which added the entry
 * @param isNew whether the parent stage has no equal entry
 */
record SeedEntry(Parameter table, int index, int tick, boolean isNew, BitSet from, int state) {
    static List<SeedEntry> listEntries(Stage stage) {
        return stage.computeInherited(SeedEntry.class, List.of(), SeedEntry::parseEntries);
    }

    private static List<SeedEntry> parseEntries(Stage stage, List<SeedEntry> parentEntries) {
        Stage parent = stage.parent();
        Map<String, ArrayDeque<SeedEntry>> unmatchedEntries = parentEntries.stream()
                .collect(Collectors.groupingBy(
                        entry -> describeSeed(entry.table), Collectors.toCollection(ArrayDeque::new)));
        var entries = new ArrayList<SeedEntry>();
        for (Parameter table : listTables(stage.model())) {
            int index = entries.size();
            SeedEntry unchanged = parent == null
                    ? null
                    : unmatchedEntries
                            .getOrDefault(describeSeed(table), new ArrayDeque<>())
                            .poll();
            int defaultTick = stage.firstTick();
            if (unchanged != null) {
                defaultTick = unchanged.tick;
            } else if (index < parentEntries.size()
                    && !parentEntries.get(index).table.get("tick").isPresent()) {
                defaultTick = parentEntries.get(index).tick;
            }
            entries.add(new SeedEntry(
                    table,
                    index,
                    stage.calendar().parseFirstTick(table.get("tick"), defaultTick),
                    unchanged == null,
                    Demography.parseLivingStates(
                            table.get(Parameters.findExclusiveKey(table, "from", "among")
                                    .orElse("from")),
                            stage),
                    Parameters.parseName(table.get("state"), stage.disease().states())));
        }
        return List.copyOf(entries);
    }

    /** Returns the elements of {@code seeds}, or none if it is the content of {@code seeds_file}. */
    static List<Parameter> listTables(Parameter model) {
        return model.get("seeds").getKind() == Parameter.Kind.STRING
                ? List.of()
                : model.get("seeds").asList();
    }

    static String describeSeed(Parameter table) {
        return Parameters.describeKeys(
                table,
                "state",
                "tick",
                "ids",
                "count",
                "fraction",
                "where",
                "from",
                "every",
                "end",
                "variant",
                "among");
    }

    boolean isPeriodic() {
        return table.get("every").isPresent();
    }

    TriggerRule parseTicks(Calendar calendar) {
        int periodTicks = table.get("every").asIntIn(1, Integer.MAX_VALUE, 1);
        return TriggerRule.ALWAYS
                .withTicks(tick, isPeriodic() ? calendar.parseLastTick(table.get("end"), tick) : tick)
                .withSchedule(periodTicks, List.of(tick % periodTicks));
    }

    /** Returns {@code ids}, {@code count} or {@code fraction}. */
    String parseSelector() {
        return Parameters.requireExclusiveKey(table, "ids", "count", "fraction");
    }

    PersonFilter parseFilter(Configuration configuration) {
        // A sample is drawn before the fields exist, from the initial ages.
        boolean isSample = table.get("count").isPresent() && !table.get("among").isPresent();
        return PersonFilter.parseFilter(
                table.get("where"),
                isSample
                        ? configuration.builder().getGraph().vertexAttributes()
                        : configuration.stage().attributes());
    }

    Seeding.Seed createSeed(Configuration configuration, Predicate<Vertex> selected) {
        if (table.get("variant").isPresent()) {
            var _ = Parameters.parseName(table.get("variant"), Variants.parseNames(configuration.stage()));
        }
        return createEffect()
                .createSeed(configuration, parseTicks(configuration.stage().calendar()), selected);
    }

    SeedEffect createEffect() {
        return new SeedEffect(from, state, table.get("variant").asStringOr(""), tick, tick > 0 || isPeriodic());
    }

    /** Returns whether another entry may select the same person in the same tick. */
    boolean competesWith(SeedEntry other, Configuration configuration) {
        Calendar calendar = configuration.stage().calendar();
        return other.index != index
                && other.from.intersects(from)
                && mayCoincide(parseTicks(calendar), other.parseTicks(calendar))
                && parseFilter(configuration).mayOverlap(other.parseFilter(configuration));
    }

    private static boolean mayCoincide(TriggerRule first, TriggerRule second) {
        int divisor = BigInteger.valueOf(first.periodTicks())
                .gcd(BigInteger.valueOf(second.periodTicks()))
                .intValue();
        int firstTick = Math.max(first.firstTick(), second.firstTick());
        int lastTick = Math.min(first.lastTick(), second.lastTick());
        return firstTick == lastTick
                ? Stream.of(first, second).allMatch(rule -> occursIn(rule, firstTick))
                : firstTick < lastTick && (first.firstTick() - second.firstTick()) % divisor == 0;
    }

    static boolean occursIn(TriggerRule rule, int tick) {
        return tick >= rule.firstTick()
                && tick <= rule.lastTick()
                && (tick - rule.firstTick()) % rule.periodTicks() == 0;
    }
}
