package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.GroupColumn;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.VertexAttribute;
import java.util.List;
import java.util.stream.Collectors;

/** Declares the tables of {@code outputs.counts}. */
final class CountTables {
    private CountTables() {}

    static void declareTables(Configuration configuration) {
        configuration
                .stage()
                .model()
                .get("outputs")
                .get("counts")
                .asList()
                .forEach(entry -> declareTable(configuration, entry));
    }

    private static void declareTable(Configuration configuration, Parameter entry) {
        ModelBuilder builder = configuration.builder();
        List<Parameter> elements = entry.get("by").isPresent() ? Parameters.getElements(entry.get("by")) : List.of();
        List<GroupColumn> columns = elements.stream()
                .map(element -> parseColumn(element, configuration.stage().attributes()))
                .toList();
        String suffix =
                columns.stream().map(column -> "_" + column.attribute().name()).collect(Collectors.joining());
        String defaultName = (isWeekly(entry) ? "weekly_counts" : "counts") + (columns.isEmpty() ? "" : "_by" + suffix);
        String name = entry.get("name").asStringOr(defaultName.replaceAll("[^A-Za-z0-9_-]", "_"));
        if (name.equals("rt") && builder.isSubmittedAfter(ScenarioHistory.SECOND_VERSION)) {
            throw entry.get("name").createError("the name 'rt' is reserved for the table of reproduction numbers");
        }
        CounterTable.Period period = parsePeriod(entry, configuration.stage().calendar());

        List<Counter> counters = configuration.counting().counters().parseCountersOrAll(entry.get("counters"));
        try {
            builder.addCounterTable(name, columns, counters, period);
        } catch (InvalidInputException exception) {
            throw entry.createError(String.valueOf(exception.getMessage()));
        }
    }

    private static boolean isWeekly(Parameter entry) {
        return entry.get("period").getKind() == Parameter.Kind.STRING
                && Parameters.parseKeyword(entry.get("period"), List.of("day", "week")) == 1;
    }

    private static CounterTable.Period parsePeriod(Parameter entry, Calendar calendar) {
        Parameter period = entry.get("period");
        if (!isWeekly(entry)) {
            return new CounterTable.Period(
                    period.getKind() == Parameter.Kind.STRING
                            ? calendar.ticksPerDay()
                            : period.asIntIn(1, Integer.MAX_VALUE, 1),
                    0);
        }
        int weekday = entry.get("week_start").isPresent()
                ? Parameters.parseKeyword(entry.get("week_start"), Calendar.WEEKDAYS)
                : calendar.firstWeekday();
        int dayCount = Calendar.WEEKDAYS.size();
        return new CounterTable.Period(
                dayCount * calendar.ticksPerDay(),
                Math.floorMod(weekday - calendar.firstWeekday(), dayCount) * calendar.ticksPerDay());
    }

    private static GroupColumn parseColumn(Parameter element, List<VertexAttribute> attributes) {
        var column = StratumColumn.parseColumn(element, attributes);
        VertexAttribute attribute = column.attribute();
        if (column.bands() != null) {
            return GroupColumn.ofCategory(attribute.name(), column.labels(), column::getValue);
        }
        return CurrentAge.isCurrentAge(attribute)
                ? GroupColumn.ofInteger(attribute.name(), person -> person.getLong(CurrentAge.FIELD))
                : GroupColumn.ofAttribute(attribute);
    }
}
