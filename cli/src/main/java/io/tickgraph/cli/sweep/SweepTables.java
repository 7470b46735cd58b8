package io.tickgraph.cli.sweep;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.PendingFile;
import io.tickgraph.results.TableColumn;
import io.tickgraph.scenario.Sweep;
import java.io.IOException;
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
    private final Sweep sweep;
    private final SweepModels models;
    private final Path outputDirectory;
    private final int tickStride;
    private final boolean hasDateColumn;
    private final MergedTables mergedTables;

    SweepTables(Sweep sweep, SweepModels models, Path outputDirectory) {
        this.sweep = sweep;
        this.models = models;
        mergedTables = new MergedTables(SweepColumns.listRunKeyColumns(sweep));
        this.outputDirectory = outputDirectory;
        hasDateColumn = models.countVariantsWithDates() > 0;
        tickStride = SweepReport.selectTickStride(
                sweep, models.getReportCounterNames().size());
    }

    /** Lists the files in {@code manifest}. {@code runs} is indexed by group, variant and replicate. */
    List<GroupSummary> writeTables(List<List<List<SweepRun>>> runs, ManifestFile manifest) throws IOException {
        var summaries = new ArrayList<GroupSummary>();
        List<TableColumn> tickColumns = SweepColumns.listTickColumns(sweep, models);
        List<TableColumn> runColumns = SweepColumns.listRunColumns(sweep);
        List<TableColumn> summaryColumns = SweepColumns.listSummaryColumns(sweep, List.of());
        try (var ticksFile = new PendingFile(outputDirectory.resolve("sweep.csv"));
                var runsFile = new PendingFile(outputDirectory.resolve("runs.csv"));
                var summaryFile = new PendingFile(outputDirectory.resolve("summary.csv"))) {
            try (var ticksCsv = new CsvWriter(ticksFile.getPartialPath(), TableColumn.listNames(tickColumns));
                    var runsCsv = new CsvWriter(runsFile.getPartialPath(), TableColumn.listNames(runColumns));
                    var summaryCsv =
                            new CsvWriter(summaryFile.getPartialPath(), TableColumn.listNames(summaryColumns))) {
                for (RunPool pool : RunPool.listPools(sweep)) {
                    summaries.add(writePool(pool, runs, ticksCsv, runsCsv, summaryCsv));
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

    private GroupSummary writePool(
            RunPool pool, List<List<List<SweepRun>>> runs, CsvWriter ticksCsv, CsvWriter runsCsv, CsvWriter summaryCsv)
            throws IOException {
        List<Map<String, CounterSummary>> variantCounters = new ArrayList<>();
        Map<String, CounterSamples> baseline = Map.of();
        int[] plottedTicks = SweepReport.selectPlottedTicks(pool.firstGroup(), tickStride);
        for (int index = 0; index < pool.getVariants().size(); index++) {
            Map<String, CounterSamples> samples =
                    createSamples(pool, pool.getVariants().get(index), plottedTicks);
            int firstRunIndex = 0;
            for (int groupIndex : pool.groupIndexes()) {
                Sweep.Group group = sweep.groups().get(groupIndex);
                Sweep.Variant variant = group.variants().get(index);
                List<SweepRun> replicates = runs.get(groupIndex).get(index);
                String keyFields = SweepColumns.encodeRunKey(sweep, group, variant);
                writeRuns(runsCsv, keyFields, replicates);
                addMergedRuns(keyFields, group, variant, replicates);
                writeTicks(ticksCsv, keyFields, group, variant, replicates, samples, firstRunIndex);
                firstRunIndex += replicates.size();
            }
            String summaryKey = SweepColumns.encodeSummaryKey(
                    sweep, pool, pool.getVariants().get(index));
            Map<String, CounterSummary> counters = new LinkedHashMap<>();
            for (var entry : samples.entrySet()) {
                CounterSummary summary = entry.getValue().computeSummary(baseline.get(entry.getKey()));
                counters.put(entry.getKey(), summary);
                SummaryTable.writeRows(summaryCsv, summaryKey, entry.getKey(), summary, sweep.isPooled());
            }
            variantCounters.add(counters);
            baseline = index == 0 ? samples : baseline;
        }
        int[] forkTicks = pool.listRuns(runs, 0).stream()
                .flatMapToInt(run -> run.forkTick().stream())
                .toArray();
        return new GroupSummary(pool, plottedTicks, forkTicks, variantCounters);
    }

    private Map<String, CounterSamples> createSamples(RunPool pool, Sweep.Variant variant, int[] poolTicks) {
        int[] plottedTicks = IntStream.of(poolTicks)
                .filter(tick -> tick <= variant.scenario().getFinalTick())
                .toArray();
        Map<String, CounterSamples> samplesByName = new LinkedHashMap<>();
        for (Counter counter : models.getCounters(pool.firstGroup(), variant)) {
            boolean isPlotted = models.getReportCounterNames().contains(counter.name());
            samplesByName.put(
                    counter.name(),
                    new CounterSamples(
                            counter.gauge(),
                            pool.groupIndexes().size() * sweep.replicateCount(),
                            sweep.replicateCount(),
                            isPlotted ? plottedTicks : new int[0]));
        }
        return samplesByName;
    }

    /** Also adds the values to {@code samplesByName}, in which the first of {@code runs} has {@code firstRunIndex}. */
    private void writeTicks(
            CsvWriter csv,
            String keyFields,
            Sweep.Group group,
            Sweep.Variant variant,
            List<SweepRun> runs,
            Map<String, CounterSamples> samplesByName,
            int firstRunIndex)
            throws IOException {
        List<Counter> counters = models.getCounters(group, variant);
        TickCalendar calendar = models.getCalendar(group, variant);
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
                                samplesByColumn[column].addValue(firstRunIndex + run.replicate(), tick, (double) value);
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
}
