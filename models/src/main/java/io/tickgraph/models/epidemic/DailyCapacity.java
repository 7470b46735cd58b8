package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import java.util.List;
import java.util.TreeMap;

/** The value of a key such as {@code doses_per_day}: an integer, or a series that is 0 before its first row. */
final class DailyCapacity {
    private static final String COUNT_COLUMN_NAME = "count";

    private DailyCapacity() {}

    /** {@code weights} is empty for priority classes. */
    static Quota parseQuota(Configuration configuration, Parameter capacity, int classCount, List<Double> weights) {
        int ticksPerDay = configuration.stage().calendar().ticksPerDay();
        if (capacity.getKind() != Parameter.Kind.STRING) {
            return new Quota(capacity.asLongIn(0, Quota.MAX_COUNT), ticksPerDay, classCount, weights);
        }
        InputTable table = InputTable.parseTable(configuration, capacity, COUNT_COLUMN_NAME);
        TickColumn tickColumn = TickColumn.findColumn(table);
        int countColumn = table.findColumn(COUNT_COLUMN_NAME);
        table.checkUnusedColumns(
                List.of(tickColumn.index(), countColumn),
                null,
                "Remove it, and give each group its own intervention with 'where'.");
        var countsByTick = new TreeMap<Integer, Long>();
        // The ticks ascend, so of the rows up to tick 0, the last one holds.
        tickColumn
                .parseSteps(table.rows(), row -> parseCount(row, countColumn), "")
                .forEach((tick, count) -> countsByTick.put(Math.clamp(tick, 0, Integer.MAX_VALUE), count));
        return new Quota(0, ticksPerDay, classCount, weights, countsByTick);
    }

    /** A count written as 5.000 could be 5 or 5000 in any file. */
    private static long parseCount(InputTable.Row row, int column) {
        double count = row.getNumber(column);
        if (!(count >= 0 && count <= Quota.MAX_COUNT)
                || count != Math.rint(count)
                || row.getText(column).matches("[1-9][0-9]{0,2}\\.000")) {
            throw row.createError("expected an integer in 0.." + Quota.MAX_COUNT
                    + " without thousands separators, found '" + row.getText(column) + "'");
        }
        return (long) count;
    }
}
