package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A part of a Hive-partitioned dataset: the file's columns, then one per enclosing directory {@code NAME=VALUE}. */
public final class PartitionedTable implements Table {
    private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

    private final Table part;
    private final List<String> columnNames;
    private final Map<String, String> partitions;
    private final String[] partitionValues;

    private PartitionedTable(Table part, Map<String, String> partitions) {
        this.part = part;
        this.partitions = partitions;
        columnNames = new ArrayList<>(
                part.hasHeader() ? part.getColumnNames() : Collections.nCopies(part.getColumnCount(), ""));
        columnNames.addAll(partitions.keySet());
        partitionValues = partitions.values().toArray(new String[0]);
    }

    /**
     * Returns {@code part} with the partition columns that the file itself lacks. Letter case distinguishes the names, except
     * for a directory above all of {@code givenPaths}.
     */
    public static Table addPartitionColumns(Table part, List<Path> givenPaths) {
        Map<String, String> partitions = parsePartitions(part.getFile());
        partitions
                .keySet()
                .removeIf(name -> part.getColumnNames().stream()
                        .anyMatch(isEnclosingDirectory(name, givenPaths) ? name::equalsIgnoreCase : name::equals));
        return partitions.isEmpty() || part.getColumnCount() == 0 ? part : new PartitionedTable(part, partitions);
    }

    /** Returns whether {@code column} comes from a directory, such as {@code run=3}, above all of {@code givenPaths}. */
    public static boolean isEnclosingColumn(Table table, int column, List<Path> givenPaths) {
        return column >= table.getStoredColumnCount() && isEnclosingDirectory(table.getColumnName(column), givenPaths);
    }

    private static boolean isEnclosingDirectory(String name, List<Path> givenPaths) {
        String value = parsePartitions(givenPaths.getFirst()).get(name);
        return value != null
                && givenPaths.stream()
                        .allMatch(path -> value.equals(parsePartitions(path).get(name)));
    }

    /** Returns the names and values of the consecutive partition directories above {@code path}, outermost first. */
    private static Map<String, String> parsePartitions(Path path) {
        var partitions = new LinkedHashMap<String, String>();
        for (Path directory = path.toAbsolutePath().normalize().getParent();
                directory != null && isPartitionDirectory(directory);
                directory = directory.getParent()) {
            String[] nameAndValue = InputFiles.getFileName(directory).split("=", 2);
            partitions.putIfAbsent(
                    decodeText(nameAndValue[0], directory),
                    nameAndValue[1].equals(NULL_VALUE) ? "" : decodeText(nameAndValue[1], directory));
        }
        return partitions.reversed();
    }

    static boolean isPartitionDirectory(Path path) {
        return InputFiles.getFileName(path).indexOf('=') > 0 && Files.isDirectory(path);
    }

    private static String decodeText(String text, Path directory) {
        try {
            // URLDecoder would replace a plus sign with a space.
            return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8)
                    .strip();
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(
                    directory + " has invalid percent-encoding in its name. Write a percent sign as %25.", exception);
        }
    }

    @Override
    public Path getFile() {
        return part.getFile();
    }

    @Override
    public boolean hasHeader() {
        return part.hasHeader();
    }

    @Override
    public List<String> getColumnNames() {
        return columnNames;
    }

    @Override
    public int getStoredColumnCount() {
        return part.getColumnCount();
    }

    @Override
    public ColumnType getColumnType(int column) {
        return column < part.getColumnCount() ? part.getColumnType(column) : ColumnType.UNTYPED;
    }

    @Override
    public void checkLabelColumn(int column) {
        if (column < part.getColumnCount()) {
            part.checkLabelColumn(column);
        }
    }

    @Override
    public boolean isIndexColumn(int column) {
        return part.isIndexColumn(column);
    }

    @Override
    public void checkIndexIsStored() {
        part.checkIndexIsStored();
    }

    @Override
    public Table withoutIdsInFirstColumn() {
        return new PartitionedTable(part.withoutIdsInFirstColumn(), partitions);
    }

    @Override
    public Table withUncommentedRowsInOtherPart() {
        return new PartitionedTable(part.withUncommentedRowsInOtherPart(), partitions);
    }

    @Override
    public Optional<TextLayout> findLayout() {
        return part.findLayout();
    }

    @Override
    public BatchReader openReader() throws IOException {
        BatchReader reader = part.openReader();
        return new BatchReader() {
            @Override
            public @Nullable Batch readBatch() throws IOException {
                Batch batch = reader.readBatch();
                return batch == null ? null : consumer -> batch.parseRows(row -> consumer.accept(extendRow(row)));
            }

            @Override
            public void close() throws IOException {
                reader.close();
            }
        };
    }

    private Row extendRow(Row row) {
        String[] fields = Arrays.copyOf(row.fields(), columnNames.size());
        System.arraycopy(partitionValues, 0, fields, part.getColumnCount(), partitionValues.length);
        return new Row(row.positionPrefix(), row.position(), fields);
    }
}
