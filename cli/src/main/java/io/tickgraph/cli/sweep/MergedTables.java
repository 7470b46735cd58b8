package io.tickgraph.cli.sweep;

import io.tickgraph.api.VertexAttribute;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.graph.ShardTasks;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.PendingFile;
import io.tickgraph.results.ResultRows;
import io.tickgraph.results.TableColumn;
import io.tickgraph.results.TicksWriter;
import io.tickgraph.results.WrittenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@code sweep-NAME.csv} for each output table: the rows of all runs, after the columns that identify the run. In a
 * counter table, each run has all {@link CounterGroups}.
 */
final class MergedTables {
    static final String FILE_PREFIX = "sweep-";
    private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    /** @param layout null unless the file is that of a counter table */
    private record Part(
            String keyFields,
            Path file,
            List<TableColumn> columns,
            @Nullable CounterLayout layout) {}

    private record Grouping(String tableName, List<VertexAttribute> groupBy) {}

    private final List<TableColumn> keyColumns;
    private final Map<String, List<Part>> partsByFileName = new TreeMap<>();
    private final Map<Grouping, CounterGroups> groupsByGrouping = new ConcurrentHashMap<>();

    MergedTables(List<TableColumn> keyColumns) {
        this.keyColumns = keyColumns;
    }

    /**
     * @param layouts the counter tables of the run's scenario
     * @param omittedTableNames the tables that the scenario removes from its parent, whose run may replace a fork
     */
    void addRun(String keyFields, Path runDirectory, List<CounterLayout> layouts, Set<String> omittedTableNames)
            throws IOException {
        ManifestFile manifest = readManifest(runDirectory);
        Set<String> fileNames = manifest.getFileNames();
        for (String fileName : fileNames) {
            String tableName = FilenameUtils.removeExtension(fileName);
            String csvName = tableName + ".csv";
            Path file = runDirectory.resolve(fileName);
            CounterLayout layout = layouts.stream()
                    .filter(candidate -> candidate.table().name().equals(tableName))
                    .findFirst()
                    .orElse(null);
            // The files of a counter table cannot simply be concatenated, so it is merged in either format.
            boolean isSource = fileName.equals(csvName)
                    || (layout != null && ResultRows.isParquet(file) && !fileNames.contains(csvName));
            if (isSource && !fileName.equals(TicksWriter.FILE_NAME) && !omittedTableNames.contains(tableName)) {
                List<TableColumn> columns = manifest.getColumns(fileName);
                if (layout != null && columns.size() != layout.countColumns()) {
                    throw new IOException(file + " has " + columns.size() + " columns, but the first replicate has "
                            + layout.countColumns() + ". The columns of a table must not depend on the seed.");
                }
                partsByFileName
                        .computeIfAbsent(FILE_PREFIX + csvName, _ -> new ArrayList<>())
                        .add(new Part(keyFields, file, columns, layout));
            }
        }
    }

    /** Writes the files to {@code directory}, and lists them in {@code manifest}. */
    void writeTables(Path directory, ManifestFile manifest) throws IOException {
        try (ProgressBar progressBar = ProgressBar.createForBytes("check tables")) {
            scanParts(observeBytes(progressBar));
        }
        List<String> names = List.copyOf(partsByFileName.keySet());
        List<WrittenFile> files;
        try (ProgressBar progressBar = ProgressBar.createForBytes("merge tables")) {
            LongConsumer listener = observeBytes(progressBar);
            files = ShardTasks.mapShards(names.size(), THREAD_COUNT, index -> {
                String name = names.get(index);
                return writeTable(directory.resolve(name), Objects.requireNonNull(partsByFileName.get(name)), listener);
            });
        }
        for (int index = 0; index < names.size(); index++) {
            manifest.addFile(names.get(index), files.get(index));
        }
    }

    private List<Part> listParts() {
        return partsByFileName.values().stream().flatMap(List::stream).toList();
    }

    /** Returns a thread-safe listener that adds sizes to the position in one pass over all parts. */
    private LongConsumer observeBytes(ProgressBar progressBar) {
        long totalBytes = listParts().stream()
                .mapToLong(part -> part.file.toFile().length())
                .sum();
        var position = new AtomicLong();
        return sizeBytes -> {
            synchronized (position) {
                progressBar.setProgress(position.addAndGet(sizeBytes), totalBytes);
            }
        };
    }

    /** Checks the hash of each file, and collects the groups of the counter tables. */
    private void scanParts(LongConsumer listener) throws IOException {
        List<Part> parts = listParts();
        ShardTasks.mapShards(parts.size(), THREAD_COUNT, index -> {
            Path file = parts.get(index).file;
            if (!readManifest(file.resolveSibling("")).isIntact(file)) {
                throw new IOException(file + " is missing or altered. Delete its directory and repeat the command.");
            }
            CounterLayout layout = parts.get(index).layout;
            if (layout != null) {
                getGroups(layout).addFile(file, layout);
            }
            listener.accept(Files.size(file));
            return file;
        });
    }

    private CounterGroups getGroups(CounterLayout layout) {
        return groupsByGrouping.computeIfAbsent(
                new Grouping(layout.table().name(), layout.table().groupBy()),
                grouping -> new CounterGroups(grouping.groupBy));
    }

    private static ManifestFile readManifest(Path runDirectory) throws IOException {
        return ManifestFile.readFile(runDirectory.resolve(ManifestFile.FILE_NAME))
                .orElseThrow();
    }

    /** A column that a run lacks is empty in its rows. */
    private WrittenFile writeTable(Path path, List<Part> parts, LongConsumer listener) throws IOException {
        var union = new MergedColumns(parts.stream().map(Part::columns).toList());
        List<TableColumn> columns = union.listColumns(keyColumns);
        try (var file = new PendingFile(path);
                var csv = new MergedCsvWriter(file.getPartialPath(), TableColumn.listNames(columns), listener)) {
            for (Part part : parts) {
                int[] fieldIndexes = union.findIndexes(part.columns);
                CounterLayout layout = part.layout;
                if (layout == null
                        || (!ResultRows.isParquet(part.file)
                                && getGroups(layout).isComplete(part.file))) {
                    csv.appendFile(part.file, part.columns.size(), part.keyFields, fieldIndexes);
                } else {
                    getGroups(layout)
                            .readCompletedRows(
                                    part.file, layout, row -> csv.appendRow(row, part.keyFields, fieldIndexes));
                    listener.accept(Files.size(part.file));
                }
            }
            var writtenFile = new WrittenFile(columns, csv.finishFile());
            file.commitFile();
            return writtenFile;
        }
    }
}
