package io.tickgraph.cli.sweep;

import io.tickgraph.api.Parameter;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.TableColumn;
import io.tickgraph.scenario.Sweep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes {@code summary-by-group.csv}: the outcomes of the report's counters in each group of {@code report_by}. */
final class BreakdownTable {
    static final String FILE_NAME = "summary-by-group.csv";

    /** The report has charts of at most this many combinations of pool, counter and group. */
    static final int MAX_CHART_COUNT = 200;

    private static final int MAX_POINTS_PER_CURVE = 200;

    private final Sweep sweep;
    private final List<String> columnNames;
    private final List<Selection> selections = new ArrayList<>();
    private int chartCount;

    /** {@code series} has an element per variant. */
    private record Selection(RunPool pool, String counterName, List<CounterSeries> series) {}

    /**
     * The distribution of one counter in one pool.
     *
     * @param summariesByGroup a summary per variant, by the group's label; without curves if {@code plottedTicks} is empty
     */
    record Breakdown(
            RunPool pool, String counterName, int[] plottedTicks, Map<String, List<CounterSummary>> summariesByGroup) {}

    /** Refuses a {@code report_by} for which no counter of the report has a table. */
    BreakdownTable(Sweep sweep, SweepModels models) {
        this.sweep = sweep;
        columnNames = sweep.outputs().reportBy().stream()
                .map(Parameter::asString)
                .distinct()
                .toList();
        for (RunPool pool : RunPool.listPools(sweep)) {
            int earlierCount = selections.size();
            for (String counterName : models.getReportCounterNames()) {
                List<CounterSeries> series = pool.getVariants().stream()
                        .map(variant -> models.describeCounters(sweep, pool.firstGroup(), variant)
                                .findPeriodSeries(counterName, columnNames))
                        .flatMap(Optional::stream)
                        .toList();
                if (series.size() == pool.getVariants().size()
                        && series.stream()
                                .allMatch(other -> other.intervals()
                                                .equals(series.getFirst().intervals())
                                        && other.groupColumns()
                                                .equals(series.getFirst().groupColumns()))) {
                    selections.add(new Selection(pool, counterName, series));
                }
            }
            if (selections.size() == earlierCount) {
                throw sweep.outputs()
                        .reportBy()
                        .getFirst()
                        .createError("expected a counter table by " + String.join(" and ", columnNames)
                                + " in the base scenario's model.outputs.counts, equal in all scenarios, with one of: "
                                + String.join(", ", models.getReportCounterNames()));
            }
        }
    }

    /** {@code runs} is indexed by group, variant and replicate. */
    List<Breakdown> writeTable(Path directory, List<List<List<SweepRun>>> runs, ManifestFile manifest)
            throws IOException {
        List<TableColumn> columns = SweepColumns.listSummaryColumns(
                sweep, selections.getFirst().series.getFirst().groupColumns());
        var breakdowns = new ArrayList<Breakdown>();
        TableFile.writeTable(directory.resolve(FILE_NAME), columns, manifest, csv -> {
            for (Selection selection : selections) {
                breakdowns.add(writeRows(csv, selection, runs));
            }
        });
        return breakdowns;
    }

    private Breakdown writeRows(CsvWriter csv, Selection selection, List<List<List<SweepRun>>> runs)
            throws IOException {
        RunPool pool = selection.pool;
        List<List<String>> groups = List.of();
        for (int variant = 0; variant < selection.series.size(); variant++) {
            groups = selection.series.get(variant).addGroups(groups, pool.listRuns(runs, variant));
        }
        chartCount += groups.size();
        List<CounterSeries.Interval> intervals = selection.series.getFirst().intervals();
        int stride = Math.ceilDiv(intervals.size(), MAX_POINTS_PER_CURVE);
        int[] plottedTicks = IntStream.iterate(0, index -> index < intervals.size(), index -> index + stride)
                .map(index -> intervals.get(index).lastTick())
                .limit(chartCount <= MAX_CHART_COUNT ? MAX_POINTS_PER_CURVE : 0)
                .toArray();
        var summariesByGroup = new LinkedHashMap<String, List<CounterSummary>>();
        List<CounterSamples> baseline = List.of();
        for (int variant = 0; variant < selection.series.size(); variant++) {
            List<CounterSamples> samples =
                    readSamples(selection.series.get(variant), groups, pool.listRuns(runs, variant), plottedTicks);
            baseline = variant == 0 ? samples : baseline;
            String keyFields = SweepColumns.encodeSummaryKey(
                    sweep, pool, pool.getVariants().get(variant));
            for (int index = 0; index < groups.size(); index++) {
                List<String> group = groups.get(index);
                CounterSummary summary = samples.get(index).computeSummary(variant == 0 ? null : baseline.get(index));
                SummaryTable.writeRows(
                        csv,
                        group.stream().map(CsvWriter::encodeText).collect(Collectors.joining(",", keyFields + ",", "")),
                        selection.counterName,
                        summary,
                        sweep.isPooled());
                summariesByGroup
                        .computeIfAbsent(formatGroup(group), _ -> new ArrayList<>())
                        .add(summary);
            }
        }
        return new Breakdown(pool, selection.counterName, plottedTicks, summariesByGroup);
    }

    private List<CounterSamples> readSamples(
            CounterSeries series, List<List<String>> groups, List<SweepRun> runs, int[] plottedTicks)
            throws IOException {
        List<CounterSamples> samples = groups.stream()
                .map(_ ->
                        new CounterSamples(series.counter().gauge(), runs.size(), sweep.replicateCount(), plottedTicks))
                .toList();
        double[] zeros = new double[series.intervals().size()];
        for (int run = 0; run < runs.size(); run++) {
            Map<List<String>, double[]> valuesByGroup =
                    series.readValues(runs.get(run).directory());
            for (int index = 0; index < groups.size(); index++) {
                double[] values = valuesByGroup.getOrDefault(groups.get(index), zeros);
                for (int period = 0; period < values.length; period++) {
                    samples.get(index)
                            .addValue(run, series.intervals().get(period).lastTick(), values[period]);
                }
            }
        }
        return samples;
    }

    private String formatGroup(List<String> group) {
        return IntStream.range(0, group.size())
                .mapToObj(index -> columnNames.get(index) + " = " + group.get(index))
                .collect(Collectors.joining(", "));
    }
}
