package io.tickgraph.engine.results;

import io.tickgraph.api.Field;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.results.TableColumn.SqlType;
import io.tickgraph.engine.state.CaptureReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;

/** Writes the id and the state fields of every vertex, ascending by id. */
public final class StateFile {
    private StateFile() {}

    /** Merges {@code views} into {@code file}: as Parquet if its extension is {@code .parquet}, otherwise as CSV. */
    public static void writeViews(Path file, List<Field> fields, List<? extends StateView> views) throws IOException {
        writeMerged(file, fields, views.stream().map(StateCursor::of).toList());
    }

    /** Like {@link #writeViews}, for files that each hold one shard's state capture with vertex ids. Returns the columns. */
    public static List<TableColumn> mergeCaptures(Path file, ModelDefinition model, List<Path> captureFiles)
            throws IOException {
        var inputs = new ArrayList<InputStream>();
        try {
            var cursors = new ArrayList<StateCursor>();
            for (Path captureFile : captureFiles) {
                inputs.add(new BufferedInputStream(Files.newInputStream(captureFile)));
                cursors.add(StateCursor.of(new CaptureReader(inputs.getLast())));
            }
            return writeMerged(file, model.fields(), cursors);
        } finally {
            for (InputStream input : inputs) {
                input.close();
            }
        }
    }

    private static List<TableColumn> writeMerged(Path file, List<Field> fields, List<StateCursor> cursors)
            throws IOException {
        var columns = new ArrayList<>(List.of(TableColumn.ofLong("id")));
        fields.forEach(field -> columns.add(new TableColumn(field.name(), getSqlType(field))));
        boolean isParquet = file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet");
        try (var csvFile = new PendingFile(isParquet ? Path.of(file + ".csv") : file)) {
            try (var csv = new CsvWriter(csvFile.getPartialPath(), TableColumn.listNames(columns))) {
                writeRows(csv, fields, cursors);
            }
            if (!isParquet) {
                csvFile.commitFile();
                return columns;
            }
            try (var database = new ScratchDatabase(file.resolveSibling(""))) {
                database.convertToParquet(csvFile.getPartialPath(), columns, file);
                return columns;
            } catch (SQLException exception) {
                throw ScratchDatabase.convertException(exception);
            }
        }
    }

    private static void writeRows(CsvWriter csv, List<Field> fields, List<StateCursor> cursors) throws IOException {
        record Position(StateCursor cursor, long vertexId) {}
        List<List<String>> encodedLabels = fields.stream()
                .map(field -> field.labels().stream().map(CsvWriter::encodeText).toList())
                .toList();
        var queue = new PriorityQueue<>(Comparator.comparingLong(Position::vertexId));
        for (StateCursor cursor : cursors) {
            queue.add(new Position(cursor, cursor.readNextId()));
        }
        long previousId = -1;
        while (!queue.isEmpty()) {
            Position position = queue.remove();
            StateCursor cursor = position.cursor();
            long limitId = queue.isEmpty() ? Long.MAX_VALUE : queue.element().vertexId();
            for (long id = position.vertexId(); id != StateCursor.END; id = cursor.readNextId()) {
                if (id > limitId) {
                    queue.add(new Position(cursor, id));
                    break;
                }
                if (id <= previousId) {
                    throw new IOException("Cannot export the state: vertex id " + id + " is repeated or out of order");
                }
                previousId = id;
                csv.writeLong(id);
                for (Field field : fields) {
                    writeField(csv, field, encodedLabels.get(field.index()), cursor.getFieldBits(field.index()));
                }
                csv.endRow();
            }
        }
    }

    private static void writeField(CsvWriter csv, Field field, List<String> encodedLabels, long bits) {
        if (!encodedLabels.isEmpty()) {
            csv.writeEncoded(encodedLabels.get((int) bits));
            return;
        }
        switch (field.type()) {
            case INT8 -> csv.writeLong((byte) bits);
            case INT16 -> csv.writeLong((short) bits);
            case INT32 -> csv.writeLong((bits << Integer.SIZE) >> Integer.SIZE);
            case UINT8, UINT16, UINT32, INT64 -> csv.writeLong(bits);
            case UINT64 -> csv.writeEncoded(Long.toUnsignedString(bits));
            case DOUBLE -> csv.writeEncoded(Double.toString(Double.longBitsToDouble(bits)));
        }
    }

    private static SqlType getSqlType(Field field) {
        return switch (field.type()) {
            case UINT8, UINT16 -> field.labels().isEmpty() ? SqlType.INTEGER : SqlType.VARCHAR;
            case INT8, INT16, INT32 -> SqlType.INTEGER;
            case UINT32, INT64 -> SqlType.BIGINT;
            case UINT64 -> SqlType.UBIGINT;
            case DOUBLE -> SqlType.DOUBLE;
        };
    }
}
