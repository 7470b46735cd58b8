package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The columns of an input table that name a stratum. A stratum is a list with one value per column.
 *
 * @param indexes the index in the table of each of {@code columns}
 */
record StratumColumns(Parameter source, List<StratumColumn> columns, List<Integer> indexes) {
    StratumColumns {
        if (columns.size() > StratumIndex.MAX_COLUMN_COUNT) {
            throw source.createError(
                    "expected at most " + StratumIndex.MAX_COLUMN_COUNT + " attributes, found " + columns.size());
        }
        for (StratumColumn column : columns) {
            if (column.bands() == null && column.attribute().type() == ValueType.REAL) {
                throw source.createError("the attribute '" + column.attribute().name()
                        + "' has real values, so it needs bands such as 0.5-<2");
            }
        }
    }

    List<Long> parseStratum(InputTable.Row row) {
        return IntStream.range(0, columns.size())
                .mapToObj(position -> columns.get(position).parseValue(row, indexes.get(position)))
                .toList();
    }

    String formatStratum(List<Long> stratum) {
        return IntStream.range(0, columns.size())
                .mapToObj(position -> columns.get(position).formatCondition(stratum.get(position)))
                .collect(Collectors.joining(" and "));
    }
}
