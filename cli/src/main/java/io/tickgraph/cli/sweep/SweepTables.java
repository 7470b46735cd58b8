package io.tickgraph.cli.sweep;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.engine.results.CsvWriter;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.PendingFile;
import io.tickgraph.engine.results.TableColumn;
import io.tickgraph.engine.scenario.Sweep;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes {@code sweep.csv}, {@code runs.csv}, {@code summary.csv} and the merged tables in one pass over the runs' results. */
final class SweepTables {
    private static final Statistics.MeanEstimate NO_DIFFERENCE =
            new Statistics.MeanEstimate(Double.NaN, Double.NaN, Double.NaN);
    private static final int FRACTION_DIGITS = 4;

    private final Sweep sweep;
    private final SweepModels models;
    private final Path outputDirectory;
    private final List<String> gridKeys;
    private final int tickStride;
    private final boolean hasDateColumn;
    private final MergedTables mergedTables;

    SweepTables(Sweep sweep, SweepModels models, Path outputDirectory) {
        this.sweep = sweep;
        this.models = models;
        mergedTables = new MergedTables(SweepColumns.listRunKeyColumns(sweep));
        this.outputDirectory = outputDirectory;
        hasDateColumn = models.countVariantsWithDates() > 0;
        gridKeys = List.copyOf(sweep.gridKinds().keySet());
        tickStride = SweepReport.selectTickStride(
                sweep, models.getReportCounterNames().size());
    }

    /** Lists the files in {@code manifest}. {@code runs} is indexed by group, variant and replicate. */
    List<GroupSummary> writeTables(List<List<List<SweepRun>>> runs, ManifestFile manifest) throws IOException {
        var summaries = new ArrayList<GroupSummary>();
        List<TableColumn> tickColumns = SweepColumns.listTickColumns(sweep, models);
        List<TableColumn> runColumns = SweepColumns.listRunColumns(sweep);
        List<TableColumn> summaryColumns = SweepColumns.listSummaryColumns(sweep);
        try (var ticksFile = new PendingFile(outputDirectory.resolve("sweep.csv"));
                var runsFile = new PendingFile(outputDirectory.resolve("runs.csv"));
                var summaryFile = new PendingFile(outputDirectory.resolve("summary.csv"))) {
            try (var ticksCsv = new CsvWriter(ticksFile.getPartialPath(), TableColumn.listNames(tickColumns));
                    var runsCsv = new CsvWriter(runsFile.getPartialPath(), TableColumn.listNames(runColumns));
                    var summaryCsv =
                            new CsvWriter(summaryFile.getPartialPath(), TableColumn.listNames(summaryColumns))) {
                for (int index = 0; index < runs.size(); index++) {
                    summaries.add(
                            writeGroup(sweep.groups().get(index), runs.get(index), ticksCsv, runsCsv, summaryCsv));
                }
            }
            manifest.addFile("sweep.csv", ticksFile.getPartialPath(), tickColumns);
            manifest.addFile("runs.csv", runsFile.getPartialPath(), runColumns);
            manifest.addFile("summary.csv", summaryFile.getPartialPath(), summaryColumns);
            mergedTables.writeTables(outputDirectory, manifest);
            ticksFile.commitFile();
            runsFile.commitFile();
            summaryFile.commitFile();
        }
        return summaries;
    }

    private GroupSummary writeGroup(
            Sweep.Group group,
            List<List<SweepRun>> runsByVariant,
            CsvWriter ticksCsv,
            CsvWriter runsCsv,
            CsvWriter summaryCsv)
            throws IOException {
        List<Map<String, CounterSummary>> variantCounters = new ArrayList<>();
        Map<String, CounterSamples> baseline = Map.of();
        int[] plottedTicks = SweepReport.selectPlottedTicks(group, tickStride);
        for (int index = 0; index < runsByVariant.size(); index++) {
            Sweep.Variant variant = group.variants().get(index);
            String keyFields = encodeKeyFields(group, variant);
            writeRuns(runsCsv, keyFields, runsByVariant.get(index));
            addMergedRuns(keyFields, group, variant, runsByVariant.get(index));
            Map<String, CounterSamples> samples =
                    writeTicks(ticksCsv, keyFields, group, variant, runsByVariant.get(index), plottedTicks);
            Map<String, CounterSummary> counters = new LinkedHashMap<>();
            for (var entry : samples.entrySet()) {
                CounterSummary summary = entry.getValue().computeSummary(baseline.get(entry.getKey()));
                counters.put(entry.getKey(), summary);
                writeSummary(summaryCsv, keyFields, entry.getKey(), summary);
            }
            variantCounters.add(counters);
            baseline = index == 0 ? samples : baseline;
        }
        int[] forkTicks = runsByVariant.getFirst().stream()
                .flatMapToInt(run -> run.forkTick().stream())
                .toArray();
        return new GroupSummary(group, plottedTicks, forkTicks, variantCounters);
    }

    private Map<String, CounterSamples> writeTicks(
            CsvWriter csv,
            String keyFields,
            Sweep.Group group,
            Sweep.Variant variant,
            List<SweepRun> runs,
            int[] groupTicks)
            throws IOException {
        int[] plottedTicks = IntStream.of(groupTicks)
                .filter(tick -> tick <= variant.scenario().getFinalTick())
                .toArray();
        List<Counter> counters = models.getCounters(group, variant);
        TickCalendar calendar = models.getCalendar(group, variant);
        Map<String, CounterSamples> samplesByName = new LinkedHashMap<>();
        for (Counter counter : counters) {
            boolean isPlotted = models.getReportCounterNames().contains(counter.name());
            samplesByName.put(
                    counter.name(),
                    new CounterSamples(counter.gauge(), runs.size(), isPlotted ? plottedTicks : new int[0]));
        }
        CounterSamples[] samplesByColumn =
                models.getCounterNames().stream().map(samplesByName::get).toArray(CounterSamples[]::new);
        for (SweepRun run : runs) {
            // A replicate that never reaches the fork's threshold is the parent's run, with 0 in the variant's other
            // counters.
            boolean isParent = sweep.forkRule().isPresent() && run.forkTick().isEmpty();
            List<Counter> runCounters = isParent ? models.getCounters(group.parent()) : counters;
            int[] indexByColumn = models.getCounterNames().stream()
                    .mapToInt(SweepModels.listNames(runCounters)::indexOf)
                    .toArray();
            TicksReader.readTicks(
                    run.directory(), runCounters, variant.scenario().getFinalTick(), (tick, digest, values) -> {
                        writeRunKey(csv, keyFields, run);
                        csv.writeLong(tick);
                        csv.writeEncoded(digest);
                        for (int column = 0; column < indexByColumn.length; column++) {
                            if (samplesByColumn[column] == null) {
                                csv.writeEncoded("");
                            } else {
                                long value = indexByColumn[column] < 0 ? 0 : values[indexByColumn[column]];
                                csv.writeLong(value);
                                samplesByColumn[column].addValue(run.replicate(), tick, (double) value);
                            }
                        }
                        if (hasDateColumn) {
                            csv.writeEncoded(
                                    calendar == null
                                            ? ""
                                            : calendar.getDate(tick).toString());
                        }
                        csv.endRow();
                    });
        }
        return samplesByName;
    }

    /** Writes {@code cluster-runs.csv}, which is apart from the other tables because those are equal on any backend. */
    void writeRunIds(Map<String, Long> runIdsByHash) throws IOException {
        if (runIdsByHash.isEmpty()) {
            return;
        }
        try (var file = new PendingFile(outputDirectory.resolve(SweepDirectory.RUN_IDS_FILE_NAME))) {
            try (var csv = new CsvWriter(file.getPartialPath(), List.of("directory", "run_id"))) {
                for (var entry : new TreeMap<>(runIdsByHash).entrySet()) {
                    csv.writeEncoded(RunStore.DIRECTORY_NAME + "/" + entry.getKey());
                    csv.writeLong(entry.getValue());
                    csv.endRow();
                }
            }
            file.commitFile();
        }
    }

    private void addMergedRuns(String keyFields, Sweep.Group group, Sweep.Variant variant, List<SweepRun> runs)
            throws IOException {
        List<CounterTable> tables = models.getCounterTables(group, variant);
        Set<String> parentTableNames =
                sweep.forkRule().isPresent() ? models.listCounterTableNames(group.parent()) : Set.of();
        var removedTableNames = new HashSet<>(parentTableNames);
        tables.forEach(table -> removedTableNames.remove(table.name()));
        for (SweepRun run : runs) {
            List<CounterLayout> layouts = tables.stream()
                    .map(table -> new CounterLayout(
                            table,
                            parentTableNames.contains(table.name())
                                    ? 0
                                    : run.forkTick().orElse(-1) + 1,
                            variant.scenario().getFinalTick(),
                            models.getCalendar(group, variant)))
                    .toList();
            mergedTables.addRun(
                    keyFields + "," + run.replicate() + "," + run.seed(), run.directory(), layouts, removedTableNames);
        }
    }

    private static void writeRuns(CsvWriter csv, String keyFields, List<SweepRun> runs) throws IOException {
        for (SweepRun run : runs) {
            writeRunKey(csv, keyFields, run);
            csv.writeEncoded(
                    run.forkTick().isPresent() ? Integer.toString(run.forkTick().getAsInt()) : "");
            csv.writeEncoded(RunStore.DIRECTORY_NAME + "/" + run.directory().getFileName());
            csv.endRow();
        }
    }

    private static void writeRunKey(CsvWriter csv, String keyFields, SweepRun run) {
        csv.writeEncoded(keyFields);
        csv.writeLong(run.replicate());
        csv.writeLong(run.seed());
    }

    private static void writeSummary(CsvWriter csv, String keyFields, String counterName, CounterSummary summary)
            throws IOException {
        for (CounterSummary.OutcomeSummary outcome : summary.outcomes()) {
            csv.writeEncoded(keyFields);
            csv.writeEncoded(CsvWriter.encodeText(counterName));
            csv.writeEncoded(outcome.outcome().getName());
            writeNumbers(csv, outcome.mean());
            writeNumbers(csv, outcome.quantiles());
            Statistics.MeanEstimate difference = outcome.difference().orElse(NO_DIFFERENCE);
            writeNumbers(csv, difference.mean(), difference.low(), difference.high());
            csv.endRow();
        }
    }

    private static void writeNumbers(CsvWriter csv, double... values) {
        for (double value : values) {
            csv.writeEncoded(
                    Double.isNaN(value)
                            ? ""
                            : BigDecimal.valueOf(value)
                                    .setScale(FRACTION_DIGITS, RoundingMode.HALF_EVEN)
                                    .stripTrailingZeros()
                                    .toPlainString());
        }
    }

    /** Returns the fields that identify a variant. A key of another scenario's grid gives an empty field. */
    private String encodeKeyFields(Sweep.Group group, Sweep.Variant variant) {
        var fields = new StringBuilder(CsvWriter.encodeText(variant.name()));
        for (String key : gridKeys) {
            String value =
                    variant.gridValues().getOrDefault(key, group.gridValues().get(key));
            fields.append(',').append(value == null ? "" : CsvWriter.encodeText(value));
        }
        return fields.toString();
    }
}
