package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexState;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** One element of {@code interventions}. Its {@code index} identifies its random values. */
record InterventionEntry(Stage stage, Parameter table, int index) {
    private static final List<String> TYPES = List.of("closure", "isolation", "testing", "tracing", "vaccination");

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

    /** Returns whether a fork put this intervention at the index of another. */
    boolean replacesAnother() {
        int creationTick = findChangeTick(_ -> "");
        return stage.listLineage().stream()
                .anyMatch(ancestor -> ancestor.firstTick() < creationTick
                        && index
                                < ancestor.model().get("interventions").asList().size());
    }

    /** Returns the suffix of the names under which this intervention keeps state. */
    String formatIdentity() {
        return index + (replacesAnother() ? "_from_" + findChangeTick(_ -> "") : "");
    }

    boolean isTargeted() {
        return table.get("where").isPresent() || table.get("compliance").isPresent();
    }

    /** Declares the selection of up to {@code key} people per day; {@code weights} is empty for priority classes. */
    Selection declareSelection(
            Configuration configuration,
            String key,
            int classCount,
            List<Double> weights,
            ToIntFunction<VertexState> classifier) {
        var quota = new Quota(
                table.get(key).asLongIn(0, Quota.MAX_COUNT), stage.calendar().ticksPerDay(), classCount, weights);
        return configuration
                .builder()
                .addSelection(
                        "interventions." + index,
                        Activity.declareTrigger(configuration, this, TriggerRule.Wake.NEVER),
                        quota,
                        classifier);
    }

    /** Refuses a threshold by group, since eligibility for the capacity {@code key} cannot depend on it. */
    void checkNotRegional(String key) {
        Parameter by = table.get("threshold").get("by");
        if (by.isPresent()) {
            throw by.createError("'" + key + "' is shared by all groups, so its threshold cannot have 'by'");
        }
    }

    RandomStream declareStream(Configuration configuration, String purpose) {
        return configuration.declarations().declareStream("interventions." + index + "." + purpose);
    }
}
