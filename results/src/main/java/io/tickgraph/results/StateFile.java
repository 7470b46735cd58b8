package io.tickgraph.results;

import io.tickgraph.api.Field;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.state.CaptureReader;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.results.TableColumn.SqlType;
import io.tickgraph.scenario.StateView;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes the id and the state fields of every vertex, ascending by id. Text ids are ordered by their bytes. */
public final class StateFile {
    private static final int PROGRESS_INTERVAL_VALUE_COUNT = 1 << 20;
    private static final Pattern FILE_NAME = Pattern.compile("state-(\\d{1,18})\\.(csv|parquet)");

    private StateFile() {}

    public static String formatFileName(int tick) {
        return "state-" + tick + ".csv";
    }

    /** Returns T if {@code fileName} is {@code state-T.csv} or {@code state-T.parquet}. */
    public static Optional<Long> parseTick(String fileName) {
        return Optional.of(FILE_NAME.matcher(fileName))
                .filter(Matcher::matches)
                .map(match -> Long.valueOf(match.group(1)));
    }

    /** Merges {@code views} into {@code file}: as Parquet if its extension is {@code .parquet}, otherwise as CSV. */
    public static void writeViews(Path file, List<Field> fields, List<? extends StateView> views, IdDictionary ids)
            throws IOException {
        writeMerged(
                file,
                fields,
                views.stream().mapToLong(StateView::getVertexCount).sum(),
                views.stream().map(view -> StateCursor.of(view, fields.size())).toList(),
                ids,
                ProgressListener.NONE);
    }

    /** Like {@link #writeViews}, for files that each hold one shard's state capture with vertex ids. Returns the columns.
     * {@code listener} receives numbers of rows. */
    public static List<TableColumn> mergeCaptures(
            Path file, ResultSchema schema, List<Path> captureFiles, IdDictionary ids, ProgressListener listener)
            throws IOException {
        var inputs = new ArrayList<InputStream>();
        try {
            var cursors = new ArrayList<StateCursor>();
            long vertexCount = 0;
            for (Path captureFile : captureFiles) {
                inputs.add(new BufferedInputStream(Files.newInputStream(captureFile)));
                var reader = new CaptureReader(inputs.getLast());
                cursors.add(reader::readRows);
                vertexCount += reader.getVertexCount();
            }
            return writeMerged(file, schema.fields(), vertexCount, cursors, ids, listener);
        } finally {
            for (InputStream input : inputs) {
                input.close();
            }
        }
    }

    private static List<TableColumn> writeMerged(
            Path file,
            List<Field> fields,
            long vertexCount,
            List<StateCursor> cursors,
            IdDictionary ids,
            ProgressListener listener)
            throws IOException {
        var formats = new ArrayList<>(List.of(ColumnFormat.ofVertexIds("id", ids)));
        fields.forEach(field -> formats.add(createFormat(field, ids)));
        try (var table = new TableWriter(List.of(file), formats)) {
            var merger = new StateMerger(
                    cursors.stream().map(cursor -> extendSigns(cursor, fields)).toList(), formats.size());
            if (ids.hasTextIds()) {
                try (var sorter = new TextSorter(file.resolveSibling(""), formats.size(), vertexCount, ids)) {
                    // Each of the two passes counts half.
                    merger.mergeRows(observeRows(
                            sorter::addRows, formats.size(), count -> listener.reportProgress(count / 2, vertexCount)));
                    sorter.readSortedRows(observeRows(
                            table::appendRows,
                            formats.size(),
                            count -> listener.reportProgress((vertexCount + count) / 2, vertexCount)));
                }
            } else {
                merger.mergeRows(observeRows(
                        table::appendRows, formats.size(), count -> listener.reportProgress(count, vertexCount)));
            }
            table.commitFiles();
            listener.reportProgress(vertexCount, vertexCount);
        }
        return formats.stream().map(ColumnFormat::column).toList();
    }

    /** Passes the number of rows so far to {@code listener}, at intervals. */
    private static StateMerger.RowConsumer observeRows(
            StateMerger.RowConsumer consumer, int rowLength, LongConsumer listener) {
        return new StateMerger.RowConsumer() {
            private long valueCount;
            private long nextReportedCount;

            @Override
            public void acceptRows(long[] values, int start, int end) throws IOException {
                if (valueCount >= nextReportedCount) {
                    listener.accept(valueCount / rowLength);
                    nextReportedCount = valueCount + PROGRESS_INTERVAL_VALUE_COUNT;
                }
                consumer.acceptRows(values, start, end);
                valueCount += end - start;
            }
        };
    }

    private static StateCursor extendSigns(StateCursor cursor, List<Field> fields) {
        int rowLength = 1 + fields.size();
        List<Field> signedFields =
                fields.stream().filter(field -> getSignShift(field) > 0).toList();
        return values -> {
            int rowCount = cursor.readRows(values);
            for (Field field : signedFields) {
                int shift = getSignShift(field);
                for (int index = 1 + field.index(); index < rowCount * rowLength; index += rowLength) {
                    values[index] = (values[index] << shift) >> shift;
                }
            }
            return rowCount;
        };
    }

    /** Returns the number of high bits that sign extension fills. */
    private static int getSignShift(Field field) {
        return switch (field.type()) {
            case INT8 -> Long.SIZE - Byte.SIZE;
            case INT16 -> Long.SIZE - Short.SIZE;
            case INT32 -> Long.SIZE - Integer.SIZE;
            case UINT8, UINT16, UINT32, INT64, UINT64, DOUBLE -> 0;
        };
    }

    private static ColumnFormat createFormat(Field field, IdDictionary ids) {
        if (field.holdsVertexId() && ids.hasTextIds()) {
            return ColumnFormat.ofOptionalVertexIds(field.name(), ids);
        }
        var column = new TableColumn(field.name(), getSqlType(field));
        return field.labels().isEmpty()
                ? ColumnFormat.ofNumbers(column)
                : ColumnFormat.ofLabels(column, field.labels());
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
