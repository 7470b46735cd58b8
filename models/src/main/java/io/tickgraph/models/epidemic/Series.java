package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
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
    static Series parseSeries(Configuration configuration, Parameter source, @Nullable VertexAttribute groupBy) {
        InputTable table = InputTable.parseTable(configuration, source, "factor");
        TickColumn tickColumn = TickColumn.findColumn(table);
        int factorColumn = table.findColumn("factor");
        table.checkUnusedColumns(
                List.of(tickColumn.index(), factorColumn),
                groupBy,
                "Name it in 'by', or remove it and limit the schedule with 'where' or 'layers'.");

        var steps = new TreeMap<Long, NavigableMap<Long, Double>>();
        table.groupRows(groupBy).forEach((group, rows) -> {
            NavigableMap<Long, Double> factors = tickColumn.parseSteps(
                    rows,
                    row -> row.parseNumber(factorColumn, Parameters.MAX_MULTIPLIER),
                    groupBy == null ? "; for a series per region, set 'by'" : " and group");
            factors.put(Long.MIN_VALUE, 1.0);
            steps.put(group, factors);
        });
        return new Series(
                groupBy,
                steps.keySet().stream().mapToLong(Long::longValue).toArray(),
                new TickCache<>(tick -> steps.values().stream()
                        .mapToDouble(factors -> Objects.requireNonNull(factors.floorEntry((long) tick))
                                .getValue())
                        .toArray()),
                steps.values().stream()
                        .flatMap(factors -> factors.values().stream())
                        .reduce(1.0, Math::max));
    }

    double getFactor(int tick, long group) {
        int index = Arrays.binarySearch(groups, group);
        return index < 0 ? 1 : factorsByGroup.getValue(tick)[index];
    }
}
