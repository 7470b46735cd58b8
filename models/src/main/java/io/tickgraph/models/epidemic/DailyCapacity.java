package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.bulk.BulkClassifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The value of a key such as {@code doses_per_day}: an integer, or a series that is 0 before its first row. With {@code by},
 * each stratum has a series.
 *
 * @param weights empty for priority classes
 */
record DailyCapacity(
        Configuration configuration, InterventionEntry entry, String key, int classCount, List<Double> weights) {
    private static final String COUNT_COLUMN_NAME = "count";

    Selection declareSelection(BulkClassifier eligibility) {
        Parameter by = entry.table().get("by");
        if (by.isPresent()) {
            return declareStratified(by, eligibility);
        }
        Quota quota = parseQuota();
        return configuration.builder().addSelection(getName(), declareTrigger(), quota, eligibility);
    }

    private Quota parseQuota() {
        Parameter capacity = entry.table().get(key);
        if (capacity.getKind() != Parameter.Kind.STRING) {
            return new Quota(capacity.asLongIn(0, Quota.MAX_COUNT), getTicksPerDay(), classCount, weights);
        }
        InputTable table = InputTable.parseTable(configuration, capacity, COUNT_COLUMN_NAME);
        checkUnusedColumns(table, List.of());
        return createQuota(parseCounts(table, table.rows(), ""));
    }

    private Selection declareStratified(Parameter by, BulkClassifier eligibility) {
        Parameter capacity = entry.table().get(key);
        if (capacity.getKind() != Parameter.Kind.STRING) {
            throw by.createError("'by' requires '" + key + "_file', with a count for each stratum");
        }
        InputTable table = InputTable.parseTable(configuration, capacity, COUNT_COLUMN_NAME);
        StratumColumns columns = parseColumns(by, table);
        checkUnusedColumns(table, columns.indexes());
        var quotas = new LinkedHashMap<List<Long>, Quota>();
        table.rows().stream()
                .collect(Collectors.groupingBy(columns::parseStratum, LinkedHashMap::new, Collectors.toList()))
                .forEach((stratum, rows) -> quotas.put(stratum, parseStratumQuota(table, rows)));
        if ((long) quotas.size() * classCount > Selection.MAX_TOTAL_CLASS_COUNT) {
            throw capacity.createError("expected at most " + Selection.MAX_TOTAL_CLASS_COUNT / classCount
                    + " strata" + (classCount > 1 ? " with " + classCount + " priorities or weights" : "")
                    + ", found " + quotas.size());
        }
        List<List<Long>> strata = List.copyOf(quotas.keySet());
        configuration
                .declarations()
                .addCheck(StratumChecks.declareCheck(
                        configuration.builder(),
                        getName() + ".by",
                        columns,
                        quotas.entrySet().stream()
                                .filter(quota -> hasPositiveCount(quota.getValue()))
                                .map(Map.Entry::getKey)
                                .toList()));
        return configuration
                .builder()
                .addStratifiedSelection(
                        getName(),
                        declareTrigger(),
                        List.copyOf(quotas.values()),
                        new StratifiedEligibility(eligibility, classCount, new StratumIndex(columns.columns(), strata)),
                        entry.declareStream(configuration, "order"));
    }

    private static boolean hasPositiveCount(Quota quota) {
        return quota.countsByTick().values().stream().anyMatch(count -> count > 0);
    }

    private StratumColumns parseColumns(Parameter by, InputTable table) {
        List<StratumColumn> columns = Parameters.getElements(by).stream()
                .map(element -> StratumColumn.parseColumn(element, entry.stage().attributes()))
                .toList();
        List<Integer> indexes = columns.stream()
                .map(column -> table.findColumn(column.attribute().name()))
                .toList();
        if (indexes.stream().distinct().count() < indexes.size()) {
            throw by.createError("expected each attribute at most once");
        }
        return new StratumColumns(table.source(), columns, indexes);
    }

    /** Like a capacity without strata, it starts in tick 1. */
    private Quota parseStratumQuota(InputTable table, List<InputTable.Row> rows) {
        NavigableMap<Integer, Long> countsByTick = parseCounts(table, rows, " and stratum");
        Long initialCount = countsByTick.remove(0);
        if (initialCount != null) {
            countsByTick.putIfAbsent(1, initialCount);
        }
        return createQuota(countsByTick);
    }

    private static void checkUnusedColumns(InputTable table, List<Integer> stratumColumns) {
        var usedColumns = new ArrayList<>(stratumColumns);
        usedColumns.add(TickColumn.findColumn(table).index());
        usedColumns.add(table.findColumn(COUNT_COLUMN_NAME));
        table.checkUnusedColumns(usedColumns, null, "Name it in 'by', or remove it.");
    }

    private static NavigableMap<Integer, Long> parseCounts(
            InputTable table, List<InputTable.Row> rows, String duplicateSuffix) {
        int countColumn = table.findColumn(COUNT_COLUMN_NAME);
        var countsByTick = new TreeMap<Integer, Long>();
        // The ticks ascend, so of the rows up to tick 0, the last one holds.
        TickColumn.findColumn(table)
                .parseSteps(rows, row -> row.parseCount(countColumn), duplicateSuffix)
                .forEach((tick, count) -> countsByTick.put(Math.clamp(tick, 0, Integer.MAX_VALUE), count));
        return countsByTick;
    }

    private Quota createQuota(NavigableMap<Integer, Long> countsByTick) {
        return new Quota(0, getTicksPerDay(), classCount, weights, countsByTick);
    }

    private Trigger declareTrigger() {
        return Activity.declareTrigger(configuration, entry, TriggerRule.Wake.NEVER);
    }

    private String getName() {
        return "interventions." + entry.index();
    }

    private int getTicksPerDay() {
        return configuration.stage().calendar().ticksPerDay();
    }
}
