package io.tickgraph.cli.sweep;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.graph.table.FormulaEscape;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.ResultRows;
import io.tickgraph.results.TicksWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads one counter from the results of runs, by group and interval: the sum of a flow, or a level in the interval's last tick.
 * A group is the list of its values in {@code groupColumns}; the other columns of the table are summed over.
 *
 * @param table empty to read {@code ticks.csv}
 */
public record CounterSeries(
        Counter counter, Optional<CounterTable> table, List<VertexAttribute> groupColumns, List<Interval> intervals) {
    /** The ticks {@code firstTick..lastTick} inclusive. */
    public record Interval(int firstTick, int lastTick) {}

    /** The counters and the counter tables that the runs record in all of their ticks {@code 0..finalTick}. */
    public record Source(List<Counter> counters, List<CounterTable> tables, int finalTick) {
        /** Selects the file that has the counter by the columns {@code by} for {@code intervals}. */
        public CounterSeries selectSeries(
                String counterName,
                List<String> by,
                List<Interval> intervals,
                Function<String, InvalidInputException> createError) {
            List<String> counterNames = SweepModels.listNames(counters);
            if (!counterNames.contains(counterName)) {
                throw createError.apply(
                        "unknown counter '" + counterName + "'; expected one of: " + String.join(", ", counterNames));
            }
            Counter counter = counters.get(counterNames.indexOf(counterName));
            if (by.isEmpty()) {
                return new CounterSeries(counter, Optional.empty(), List.of(), intervals);
            }
            List<CounterTable> candidates = listTables(counterName, by);
            if (candidates.isEmpty()) {
                throw createError.apply("the base scenario has no counter table with '" + counterName + "' by "
                        + String.join(" and ", by) + ". Add { by = "
                        + by.stream().collect(Collectors.joining("\", \"", "[\"", "\"]")) + ", counters = \""
                        + counterName + "\" } to its model.outputs.counts.");
            }
            return candidates.stream()
                    .filter(table -> intervals.stream().allMatch(interval -> hasRowsFor(table, counter, interval)))
                    .findFirst()
                    .map(table -> createSeries(table, counterName, by, intervals))
                    .orElseThrow(() -> createError.apply("the periods of the table '"
                            + candidates.getFirst().name()
                            + "' do not start and end on these dates. Change its week_start, or remove its period."));
        }

        /** Returns the series with an interval per period of the finest table that has the counter by {@code by}. */
        Optional<CounterSeries> findPeriodSeries(String counterName, List<String> by) {
            return listTables(counterName, by).stream().findFirst().map(table -> {
                var intervals = new ArrayList<Interval>();
                new CounterLayout(table, 0, finalTick, null)
                        .streamRowTicks()
                        .forEach(tick -> intervals.add(new Interval(
                                intervals.isEmpty() ? 0 : intervals.getLast().lastTick() + 1, tick)));
                return createSeries(table, counterName, by, intervals);
            });
        }

        private List<CounterTable> listTables(String counterName, List<String> by) {
            return tables.stream()
                    .filter(table -> SweepModels.listNames(table.counters()).contains(counterName)
                            && listColumnNames(table).containsAll(by))
                    .sorted(Comparator.comparingInt(table -> table.period().tickCount()))
                    .toList();
        }

        private boolean hasRowsFor(CounterTable table, Counter counter, Interval interval) {
            return (interval.lastTick() == finalTick || table.period().endsIn(interval.lastTick()))
                    && (counter.gauge()
                            || interval.firstTick() == 0
                            || table.period().endsIn(interval.firstTick() - 1));
        }

        private static CounterSeries createSeries(
                CounterTable table, String counterName, List<String> by, List<Interval> intervals) {
            return new CounterSeries(
                    table.counters().get(SweepModels.listNames(table.counters()).indexOf(counterName)),
                    Optional.of(table),
                    by.stream()
                            .map(name ->
                                    table.groupBy().get(listColumnNames(table).indexOf(name)))
                            .toList(),
                    intervals);
        }
    }

    /** Returns a value per interval for each group of the run. The values of any other group are 0. */
    public Map<List<String>, double[]> readValues(Path runDirectory) throws IOException {
        Path file = findFile(runDirectory);
        var intervalIndexesByTick = new HashMap<String, int[]>();
        var valuesByGroup = new HashMap<List<String>, double[]>();
        int[] groupIndexes = groupColumns.stream()
                .mapToInt(column -> 1 + table.orElseThrow().groupBy().indexOf(column))
                .toArray();
        Function<String, String> decodeText =
                ResultRows.isParquet(file) ? Function.identity() : FormulaEscape::unescapeText;
        try (Stream<List<String>> stream = ResultRows.openRows(file)) {
            Iterator<List<String>> rows = stream.iterator();
            List<String> header = rows.next().stream().map(decodeText).toList();
            int valueIndex = table.map(source ->
                            1 + source.groupBy().size() + source.counters().indexOf(counter))
                    .orElse(header.indexOf(counter.name()));
            // A replicate that was never forked lacks the counters that its scenario adds.
            while (valueIndex >= 0 && rows.hasNext()) {
                List<String> row = rows.next();
                double[] values = valuesByGroup.computeIfAbsent(
                        IntStream.of(groupIndexes)
                                .mapToObj(row::get)
                                .map(decodeText)
                                .toList(),
                        _ -> new double[intervals.size()]);
                for (int index : intervalIndexesByTick.computeIfAbsent(row.getFirst(), this::findIntervalIndexes)) {
                    values[index] += Double.parseDouble(row.get(valueIndex));
                }
            }
        }
        return valuesByGroup;
    }

    /** Returns {@code knownGroups}, those of {@code runs} and all labels of a single category column, in the table's order. */
    List<List<String>> addGroups(List<List<String>> knownGroups, List<SweepRun> runs) throws IOException {
        var groups = new TreeSet<>(createGroupOrder());
        groups.addAll(knownGroups);
        if (groupColumns.size() == 1 && groupColumns.getFirst().type() == ValueType.CATEGORY) {
            groupColumns.getFirst().labels().forEach(label -> groups.add(List.of(label)));
        }
        for (SweepRun run : runs) {
            groups.addAll(readValues(run.directory()).keySet());
        }
        return List.copyOf(groups);
    }

    /** Returns the order of the groups in the table. */
    public Comparator<List<String>> createGroupOrder() {
        return CounterGroups.createComparator(groupColumns, Function.identity());
    }

    private int[] findIntervalIndexes(String tickField) {
        int tick = Integer.parseInt(tickField);
        return IntStream.range(0, intervals.size())
                .filter(index -> {
                    Interval interval = intervals.get(index);
                    return tick == interval.lastTick()
                            || (!counter.gauge() && tick >= interval.firstTick() && tick < interval.lastTick());
                })
                .toArray();
    }

    private Path findFile(Path runDirectory) throws IOException {
        if (table.isEmpty()) {
            return runDirectory.resolve(TicksWriter.FILE_NAME);
        }
        String name = table.get().name();
        boolean hasCsv = ManifestFile.readFile(runDirectory.resolve(ManifestFile.FILE_NAME))
                .filter(manifest -> manifest.getFileNames().contains(name + ".csv"))
                .isPresent();
        return runDirectory.resolve(name + (hasCsv ? ".csv" : ".parquet"));
    }

    private static List<String> listColumnNames(CounterTable table) {
        return table.groupBy().stream().map(VertexAttribute::name).toList();
    }
}
