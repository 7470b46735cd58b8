package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.api.VertexAttribute;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Factors from a CSV file. Each holds from its tick until the next row of its group; before the first, the factor is 1.
 *
 * @param groupBy null if all rows are in group 0
 * @param groups the ascending values of {@code groupBy} that have rows
 */
record Series(@Nullable VertexAttribute groupBy, long[] groups, TickCache<double[]> factorsByGroup, double maxFactor) {
    static Series parseSeries(Parameter source, @Nullable VertexAttribute groupBy, Calendar calendar) {
        CsvTable table = CsvTable.parseTable(source);
        int tickColumn = table.findColumn("tick", "date");
        int factorColumn = table.findColumn("factor");

        var steps = new TreeMap<Long, TreeMap<Long, Double>>();
        double maxFactor = 1;
        for (var group : table.groupRows(groupBy).entrySet()) {
            for (CsvTable.Row row : group.getValue()) {
                long tick = TickCalendar.parseTick(row.fields().get(tickColumn), calendar.dates(), row::createError);
                double factor = row.parseNumber(factorColumn, Parameters.MAX_MULTIPLIER);
                if (steps.computeIfAbsent(group.getKey(), _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, 1.0)))
                                .put(tick, factor)
                        != null) {
                    throw row.createError("an earlier row has the same tick"
                            + (groupBy == null ? "; for a series per region, set 'by'" : " and group"));
                }
                maxFactor = Math.max(maxFactor, factor);
            }
        }
        return new Series(
                groupBy,
                steps.keySet().stream().mapToLong(Long::longValue).toArray(),
                new TickCache<>(tick -> steps.values().stream()
                        .mapToDouble(factors -> Objects.requireNonNull(factors.floorEntry((long) tick))
                                .getValue())
                        .toArray()),
                maxFactor);
    }

    double getFactor(int tick, long group) {
        int index = Arrays.binarySearch(groups, group);
        return index < 0 ? 1 : factorsByGroup.getValue(tick)[index];
    }
}
