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
import org.jspecify.annotations.Nullable;

/** The probability of dying within one year, by age and optionally by the groups of one attribute. */
record LifeTable(@Nullable VertexAttribute groupBy, Map<Long, NavigableMap<Double, Double>> probabilitiesByGroup)
        implements ToDoubleFunction<VertexState> {
    static ToDoubleFunction<VertexState> parseMortality(Parameter demography, List<VertexAttribute> attributes) {
        if (Parameters.requireExclusiveKey(demography, "mortality", "life_table")
                .equals("mortality")) {
            return StratifiedValue.parseValue(demography.get("mortality"), attributes, value -> value.asDoubleIn(0, 1))
                    ::getValue;
        }
        VertexAttribute groupBy = demography.get("by").isPresent()
                ? Attributes.parseGroupAttribute(demography.get("by"), attributes)
                : null;
        CsvTable table = CsvTable.parseTable(demography.get("life_table"));
        int ageColumn = table.findColumn("age");
        int probabilityColumn = table.findColumn("qx");
        var probabilitiesByGroup = new HashMap<Long, NavigableMap<Double, Double>>();
        table.groupRows(groupBy).forEach((group, rows) -> {
            var probabilities = new TreeMap<Double, Double>();
            for (CsvTable.Row row : rows) {
                if (probabilities.put(
                                row.parseNumber(ageColumn, Demography.MAX_INITIAL_AGE),
                                row.parseNumber(probabilityColumn, 1))
                        != null) {
                    throw row.createError("an earlier row has the same age"
                            + (groupBy == null ? "; for a table per group, set 'by'" : " and group"));
                }
            }
            if (probabilities.firstKey() > 0) {
                throw rows.getFirst().createError("expected a row for age 0");
            }
            probabilitiesByGroup.put(group, probabilities);
        });
        return new LifeTable(groupBy, probabilitiesByGroup);
    }

    @Override
    public double applyAsDouble(VertexState person) {
        NavigableMap<Double, Double> probabilities =
                probabilitiesByGroup.get(groupBy == null ? 0 : person.getLong(groupBy));
        if (probabilities == null) {
            throw new InvalidInputException("The life table has no row for this person's value of 'by'");
        }
        return Objects.requireNonNull(probabilities.floorEntry((double) person.getLong(CurrentAge.FIELD)))
                .getValue();
    }
}
