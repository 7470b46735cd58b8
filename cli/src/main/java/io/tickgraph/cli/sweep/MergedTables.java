package io.tickgraph.cli.sweep;

import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.PendingFile;
import io.tickgraph.engine.results.TableColumn;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.results.WrittenFile;
import io.tickgraph.graph.ShardTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Writes {@code sweep-NAME.csv} for each output table: the rows of all runs, after the columns that identify the run. */
final class MergedTables {
    static final String FILE_PREFIX = "sweep-";
    private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    private record Part(String keyFields, Path file, List<TableColumn> columns) {}

    private final List<TableColumn> keyColumns;
    private final Map<String, List<Part>> partsByFileName = new TreeMap<>();

    MergedTables(List<TableColumn> keyColumns) {
        this.keyColumns = keyColumns;
    }

    void addRun(String keyFields, Path runDirectory) throws IOException {
        ManifestFile manifest = readManifest(runDirectory);
        for (String name : manifest.getFileNames()) {
            if (name.endsWith(".csv") && !name.equals(TicksWriter.FILE_NAME)) {
                Path file = runDirectory.resolve(name);
                partsByFileName
                        .computeIfAbsent(FILE_PREFIX + name, _ -> new ArrayList<>())
                        .add(new Part(keyFields, file, manifest.getColumns(name)));
            }
        }
    }

    /** Writes the files to {@code directory}, and lists them in {@code manifest}. */
    void writeTables(Path directory, ManifestFile manifest) throws IOException {
        try (ProgressBar progressBar = ProgressBar.createForBytes("check tables")) {
            checkParts(observeBytes(progressBar));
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

    private void checkParts(LongConsumer listener) throws IOException {
        List<Part> parts = listParts();
        ShardTasks.mapShards(parts.size(), THREAD_COUNT, index -> {
            Path file = parts.get(index).file;
            if (!readManifest(file.resolveSibling("")).isIntact(file)) {
                throw new IOException(file + " is missing or altered. Delete its directory and repeat the command.");
            }
            listener.accept(Files.size(file));
            return file;
        });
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
                csv.appendFile(part.file, part.columns.size(), part.keyFields, union.findIndexes(part.columns));
            }
            var writtenFile = new WrittenFile(columns, csv.finishFile());
            file.commitFile();
            return writtenFile;
        }
    }
}
