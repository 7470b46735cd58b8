package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The probability of dying within one year, by age and optionally by the groups of one attribute. */
record LifeTable(@Nullable VertexAttribute groupBy, Map<Long, NavigableMap<Double, Double>> probabilitiesByGroup)
        implements ToDoubleFunction<VertexState> {
    /** Published tables name an interval 1-4, and the last one 110+. */
    private static final Pattern AGE_RANGE = Pattern.compile("([0-9]{1,3}) ?(\\+|[-\u2013] ?[0-9]{1,3})");

    static ToDoubleFunction<VertexState> parseMortality(Configuration configuration, Parameter demography) {
        List<VertexAttribute> attributes = configuration.stage().attributes();
        if (Parameters.requireExclusiveKey(demography, "mortality", "life_table")
                .equals("mortality")) {
            return StratifiedValue.parseValue(demography.get("mortality"), attributes, value -> value.asDoubleIn(0, 1))
                    ::getValue;
        }
        VertexAttribute groupBy = demography.get("by").isPresent()
                ? Attributes.parseGroupAttribute(demography.get("by"), attributes)
                : null;
        InputTable table = InputTable.parseTable(configuration, demography.get("life_table"), "qx", "nqx");
        int ageColumn = table.findColumn("age");
        int probabilityColumn = table.findColumn(table.findOptionalColumn("qx") >= 0 ? "qx" : "nqx");
        table.checkUnusedColumns(List.of(ageColumn, probabilityColumn), groupBy, "Name it in 'by', or remove it.");
        var probabilitiesByGroup = new HashMap<Long, NavigableMap<Double, Double>>();
        table.groupRows(groupBy).forEach((group, rows) -> {
            var rowsByAge = new TreeMap<Double, InputTable.Row>();
            for (InputTable.Row row : rows) {
                if (rowsByAge.put(parseAge(row, ageColumn), row) != null) {
                    throw row.createError("an earlier row has the same age"
                            + (groupBy == null ? "; for a table per group, set 'by'" : " and group"));
                }
            }
            if (rowsByAge.firstKey() > 0) {
                throw rows.getFirst().createError("expected a row for age 0");
            }
            var intervals = new AgeIntervals(
                    table,
                    ageColumn,
                    probabilityColumn,
                    List.copyOf(rowsByAge.keySet()),
                    List.copyOf(rowsByAge.values()));
            probabilitiesByGroup.put(group, intervals.computeAnnualProbabilities());
        });
        return new LifeTable(groupBy, probabilitiesByGroup);
    }

    private static double parseAge(InputTable.Row row, int column) {
        Matcher range = AGE_RANGE.matcher(row.getText(column));
        return range.matches() ? Integer.parseInt(range.group(1)) : row.parseNumber(column, Demography.MAX_INITIAL_AGE);
    }

    @Override
    public double applyAsDouble(VertexState person) {
        long group = groupBy == null ? 0 : person.getLong(groupBy);
        NavigableMap<Double, Double> probabilities = probabilitiesByGroup.get(group);
        if (probabilities == null) {
            VertexAttribute attribute = Objects.requireNonNull(groupBy);
            throw new InvalidInputException("The life table has no row for " + attribute.name() + " = '"
                    + (attribute.labels().isEmpty()
                            ? Long.toString(group)
                            : attribute.labels().get((int) group)) + "'");
        }
        return Objects.requireNonNull(probabilities.floorEntry((double) person.getLong(CurrentAge.FIELD)))
                .getValue();
    }
}
