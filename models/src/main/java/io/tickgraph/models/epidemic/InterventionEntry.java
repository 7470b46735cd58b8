package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One element of {@code interventions}. Its {@code index} identifies its random values. */
record InterventionEntry(Stage stage, Parameter table, int index) {
    private static final List<String> TYPES = List.of("closure", "isolation", "testing", "tracing", "vaccination");

    /** An index has had {@code type}, which is empty without an entry, since {@code creationTick}, and its first entry in {@code firstUseTick}. */
    private record Origin(String type, int creationTick, int firstUseTick) {
        static final Origin UNUSED = new Origin("", 0, Integer.MAX_VALUE);
    }

    static List<InterventionEntry> listEntries(Stage stage) {
        List<Parameter> tables = stage.model().get("interventions").asList();
        return IntStream.range(0, tables.size())
                .mapToObj(index -> new InterventionEntry(stage, tables.get(index), index))
                .toList();
    }

    static List<InterventionEntry> listEntries(Stage stage, String type) {
        return listEntries(stage).stream()
                .filter(entry -> parseType(entry.table).equals(type))
                .toList();
    }

    private static String parseType(Parameter table) {
        return TYPES.get(Parameters.parseKeyword(table.get("type"), TYPES));
    }

    ActiveTicks parseTicks() {
        return ActiveTicks.parseTicks(table, stage.calendar());
    }

    /** Returns the first tick since which this index has had the present type and value of {@code property}. */
    int findChangeTick(Function<Parameter, String> property) {
        return stage.findChangeTick(model -> {
            List<Parameter> tables = model.get("interventions").asList();
            return index < tables.size()
                    ? List.of(parseType(tables.get(index)), property.apply(tables.get(index)))
                    : List.of();
        });
    }

    /** Returns the first tick since which this index has had the present type and {@code key}, which the entry must have. */
    int findAdditionTick(String key) {
        int keyTick = stage.computeInherited(List.of(key, index), Integer.MAX_VALUE, (ancestor, previousTick) -> {
            List<Parameter> tables = ancestor.model().get("interventions").asList();
            return index < tables.size() && tables.get(index).get(key).isPresent()
                    ? Math.min(previousTick, ancestor.firstTick())
                    : Integer.MAX_VALUE;
        });
        return Math.max(keyTick, findOrigin().creationTick());
    }

    /** Returns whether a fork put this intervention at the index of another. */
    boolean replacesAnother() {
        Origin origin = findOrigin();
        return origin.firstUseTick() < origin.creationTick();
    }

    /** Returns the suffix of the names under which this intervention keeps state. */
    String formatIdentity() {
        return index + (replacesAnother() ? "_from_" + findOrigin().creationTick() : "");
    }

    private Origin findOrigin() {
        return stage.computeInherited(List.of(Origin.class, index), Origin.UNUSED, (ancestor, previous) -> {
            List<Parameter> tables = ancestor.model().get("interventions").asList();
            String type = index < tables.size() ? parseType(tables.get(index)) : "";
            if (type.equals(previous.type())) {
                return previous;
            }
            int firstUseTick =
                    type.isEmpty() ? previous.firstUseTick() : Math.min(previous.firstUseTick(), ancestor.firstTick());
            return new Origin(type, ancestor.firstTick(), firstUseTick);
        });
    }

    PersonFilter parseFilter() {
        return PersonFilter.parseFilter(table.get("where"), stage.attributes());
    }

    boolean isTargeted() {
        return table.get("where").isPresent() || table.get("compliance").isPresent();
    }

    /** Refuses a threshold by group, since eligibility for the capacity {@code key} cannot depend on it. */
    void checkNotRegional(String key) {
        Parameter by = table.get("threshold").get("by");
        if (by.isPresent()) {
            throw by.createError("'" + key + "' is shared by all groups, so its threshold cannot have 'by'");
        }
    }

    /** Declares the values that {@code key} draws once per person. */
    RandomStream declarePersistentStream(Configuration configuration, String key) {
        return configuration
                .declarations()
                .declarePersistentStream("interventions." + index + "." + key, findFirstUseTick(configuration, key));
    }

    /**
     * Returns the first tick in which an intervention at this index can have used {@code key}, or the largest tick if
     * none can use it from the fork's tick on.
     */
    int findFirstUseTick(Configuration configuration, String key) {
        int firstUseTick = Integer.MAX_VALUE;
        int lastUseTick = -1;
        int stageLastTick = Integer.MAX_VALUE;
        for (Stage ancestor : stage.listLineage().reversed()) {
            List<InterventionEntry> entries = listEntries(ancestor);
            if (index < entries.size() && entries.get(index).usesRandomValues(key)) {
                ActiveTicks ticks = entries.get(index).parseTicks();
                int tick = Math.max(ticks.firstTick(), ancestor.firstTick());
                firstUseTick = tick <= Math.min(stageLastTick, ticks.lastTick()) ? tick : firstUseTick;
                lastUseTick = Math.max(lastUseTick, ticks.lastTick());
            }
            stageLastTick = ancestor.firstTick() - 1;
        }
        int forkTick = configuration.builder().getParameters().getHistory().getForkTick();
        return lastUseTick < forkTick ? Integer.MAX_VALUE : firstUseTick;
    }

    /** A {@code compliance} or {@code rollout} of 1 is the same for everyone. */
    private boolean usesRandomValues(String key) {
        return table.get(key).isPresent()
                && (key.equals("count") || table.get(key).asDouble() != 1);
    }

    RandomStream declareStream(Configuration configuration, String purpose) {
        return configuration.declarations().declareStream("interventions." + index + "." + purpose);
    }
}
