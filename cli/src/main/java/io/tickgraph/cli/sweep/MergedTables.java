package io.tickgraph.cli.sweep;

import io.tickgraph.engine.results.CsvWriter;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.PendingFile;
import io.tickgraph.engine.results.TableColumn;
import io.tickgraph.engine.results.TicksWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Writes {@code sweep-NAME.csv} for each output table: the rows of all runs, after the columns that identify the run. */
final class MergedTables {
    private static final String FILE_PREFIX = "sweep-";

    private record Part(String keyFields, Path file, List<TableColumn> columns) {}

    private final List<TableColumn> keyColumns;
    private final Map<String, List<Part>> partsByFileName = new TreeMap<>();

    MergedTables(List<TableColumn> keyColumns) {
        this.keyColumns = keyColumns;
    }

    void addRun(String keyFields, Path runDirectory) throws IOException {
        ManifestFile manifest = ManifestFile.readFile(runDirectory.resolve(ManifestFile.FILE_NAME))
                .orElseThrow();
        for (String name : manifest.getFileNames()) {
            if (name.endsWith(".csv") && !name.equals(TicksWriter.FILE_NAME)) {
                Path file = runDirectory.resolve(name);
                if (!manifest.isIntact(file)) {
                    throw new IOException(
                            file + " is missing or altered. Delete its directory and repeat the command.");
                }
                partsByFileName
                        .computeIfAbsent(FILE_PREFIX + name, _ -> new ArrayList<>())
                        .add(new Part(keyFields, file, manifest.getColumns(name)));
            }
        }
    }

    /** Lists the files in {@code manifest}, and deletes those that only the manifest at {@code manifestPath} has. */
    void writeTables(Path manifestPath, ManifestFile manifest) throws IOException {
        Optional<ManifestFile> previous = ManifestFile.readFile(manifestPath);
        for (String name : previous.map(ManifestFile::getFileNames).orElse(Set.of())) {
            Path file = manifestPath.resolveSibling(name);
            if (name.startsWith(FILE_PREFIX)
                    && !partsByFileName.containsKey(name)
                    && previous.orElseThrow().isIntact(file)) {
                Files.delete(file);
            }
        }
        for (var table : partsByFileName.entrySet()) {
            try (var file = new PendingFile(manifestPath.resolveSibling(table.getKey()))) {
                manifest.addFile(
                        table.getKey(), file.getPartialPath(), writeTable(file.getPartialPath(), table.getValue()));
                file.commitFile();
            }
        }
    }

    /** Returns the columns. One that a run lacks is empty in its rows. */
    private List<TableColumn> writeTable(Path file, List<Part> parts) throws IOException {
        List<TableColumn> valueColumns =
                parts.stream().flatMap(part -> part.columns.stream()).distinct().toList();
        var columns = new ArrayList<>(keyColumns);
        valueColumns.forEach(column -> columns.add(
                parts.stream().allMatch(part -> part.columns.contains(column)) ? column : column.toNullable()));
        try (var csv = new CsvWriter(file, TableColumn.listNames(columns))) {
            for (Part part : parts) {
                copyRows(
                        part,
                        valueColumns.stream().mapToInt(part.columns::indexOf).toArray(),
                        csv);
            }
        }
        return columns;
    }

    private static void copyRows(Part part, int[] fieldIndexes, CsvWriter csv) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(part.file)) {
            readEncodedFields(reader);
            for (List<String> fields = readEncodedFields(reader);
                    !fields.isEmpty();
                    fields = readEncodedFields(reader)) {
                csv.writeEncoded(part.keyFields);
                for (int index : fieldIndexes) {
                    csv.writeEncoded(index < 0 ? "" : fields.get(index));
                }
                csv.endRow();
            }
        }
    }

    /** Returns the next row, or no field at the end. Quotes are kept, since they tell an empty label from no value. */
    private static List<String> readEncodedFields(BufferedReader reader) throws IOException {
        var fields = new ArrayList<String>();
        var field = new StringBuilder();
        boolean isQuoted = false;
        for (int character = reader.read(); character >= 0; character = reader.read()) {
            isQuoted ^= character == '"';
            if (isQuoted || (character != ',' && character != '\n')) {
                field.append((char) character);
                continue;
            }
            fields.add(field.toString());
            field.setLength(0);
            if (character == '\n') {
                break;
            }
        }
        return fields;
    }
}
