package io.tickgraph.engine.results;

import io.tickgraph.api.Field;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.results.TableColumn.SqlType;
import io.tickgraph.engine.scenario.StateView;
import io.tickgraph.engine.state.CaptureReader;
import io.tickgraph.graph.IdDictionary;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.duckdb.DuckDBAppender;

/** Writes the id and the state fields of every vertex, ascending by id. Text ids are ordered by their bytes. */
public final class StateFile {
    /** Receives a vertex's number and its CSV fields, each preceded by a comma. */
    private interface RowConsumer {
        void acceptRow(long vertexId, CharSequence encodedFields) throws IOException, SQLException;
    }

    private StateFile() {}

    /** Merges {@code views} into {@code file}: as Parquet if its extension is {@code .parquet}, otherwise as CSV. */
    public static void writeViews(Path file, List<Field> fields, List<? extends StateView> views, IdDictionary ids)
            throws IOException {
        writeMerged(file, fields, views.stream().map(StateCursor::of).toList(), ids);
    }

    /** Like {@link #writeViews}, for files that each hold one shard's state capture with vertex ids. Returns the columns. */
    public static List<TableColumn> mergeCaptures(
            Path file, ResultSchema schema, List<Path> captureFiles, IdDictionary ids) throws IOException {
        var inputs = new ArrayList<InputStream>();
        try {
            var cursors = new ArrayList<StateCursor>();
            for (Path captureFile : captureFiles) {
                inputs.add(new BufferedInputStream(Files.newInputStream(captureFile)));
                cursors.add(StateCursor.of(new CaptureReader(inputs.getLast())));
            }
            return writeMerged(file, schema.fields(), cursors, ids);
        } finally {
            for (InputStream input : inputs) {
                input.close();
            }
        }
    }

    private static List<TableColumn> writeMerged(
            Path file, List<Field> fields, List<StateCursor> cursors, IdDictionary ids) throws IOException {
        var columns = new ArrayList<>(List.of(TableColumn.ofVertexId("id", ids)));
        fields.forEach(field -> columns.add(
                field.holdsVertexId() && ids.hasTextIds()
                        ? TableColumn.ofVertexId(field.name(), ids).toNullable()
                        : new TableColumn(field.name(), getSqlType(field))));
        TableFile.writeTable(file, columns, csv -> {
            if (ids.hasTextIds()) {
                try (var database = new ScratchDatabase(file.resolveSibling(""))) {
                    writeSortedByText(csv, database, fields, cursors, ids);
                }
            } else {
                mergeRows(fields, cursors, ids, (id, encodedFields) -> {
                    csv.writeEncoded(Long.toString(id) + encodedFields);
                    csv.endRow();
                });
            }
        });
        return columns;
    }

    private static void writeSortedByText(
            CsvWriter csv, ScratchDatabase database, List<Field> fields, List<StateCursor> cursors, IdDictionary ids)
            throws IOException, SQLException {
        String table = database.createTable(List.of(SqlType.VARCHAR, SqlType.VARCHAR));
        try (DuckDBAppender appender = database.createAppender(table)) {
            mergeRows(
                    fields,
                    cursors,
                    ids,
                    (id, encodedFields) -> appender.beginRow()
                            .append(ids.formatId(id))
                            .append(encodedFields.toString())
                            .endRow());
        }
        try (Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery("FROM " + table + " ORDER BY c0")) {
            while (rows.next()) {
                csv.writeEncoded(CsvWriter.encodeText(rows.getString(1)) + rows.getString(2));
                csv.endRow();
            }
        }
    }

    /** Passes the vertices to {@code consumer} in ascending order of their numbers. */
    private static void mergeRows(List<Field> fields, List<StateCursor> cursors, IdDictionary ids, RowConsumer consumer)
            throws IOException, SQLException {
        record Position(StateCursor cursor, long vertexId) {}
        List<List<String>> encodedLabels = fields.stream()
                .map(field -> field.labels().stream().map(CsvWriter::encodeText).toList())
                .toList();
        var queue = new PriorityQueue<>(Comparator.comparingLong(Position::vertexId));
        for (StateCursor cursor : cursors) {
            queue.add(new Position(cursor, cursor.readNextId()));
        }
        long previousId = -1;
        var row = new StringBuilder();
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
                row.setLength(0);
                for (Field field : fields) {
                    long bits = cursor.getFieldBits(field.index());
                    row.append(',');
                    if (field.holdsVertexId() && ids.hasTextIds()) {
                        String text = ids.findText(bits);
                        row.append(text == null ? "" : CsvWriter.encodeText(text));
                    } else {
                        appendField(row, field, encodedLabels.get(field.index()), bits);
                    }
                }
                consumer.acceptRow(id, row);
            }
        }
    }

    private static void appendField(StringBuilder row, Field field, List<String> encodedLabels, long bits) {
        if (!encodedLabels.isEmpty()) {
            row.append(encodedLabels.get((int) bits));
            return;
        }
        switch (field.type()) {
            case INT8 -> row.append((byte) bits);
            case INT16 -> row.append((short) bits);
            case INT32 -> row.append((int) bits);
            case UINT8, UINT16, UINT32, INT64 -> row.append(bits);
            case UINT64 -> row.append(Long.toUnsignedString(bits));
            case DOUBLE -> row.append(Double.longBitsToDouble(bits));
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
