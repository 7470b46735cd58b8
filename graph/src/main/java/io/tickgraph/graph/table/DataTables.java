package io.tickgraph.graph.table;

import io.tickgraph.api.DataTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ScenarioHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reads a {@link TextTable} that fits in memory, such as a time series, as plain data. */
public final class DataTables {
    private DataTables() {}

    /**
     * Parses {@code text}, whose header is the line that {@code isKnownHeader} accepts.
     *
     * @param headerDescription continues "expected a header with" in the error message
     * @param scenarioVersion see {@link ScenarioHistory}. A stored run's table is not refused for commented rows or stray quotes
     * @throws InvalidInputException with a message that names the line, but no file
     */
    public static DataTable parseTable(
            String text, Predicate<List<String>> isKnownHeader, String headerDescription, int scenarioVersion) {
        try {
            TextFile file = TextFile.ofText(text, scenarioVersion <= ScenarioHistory.FOURTH_VERSION);
            TextTable table = TextTable.openWithHeader(file, isKnownHeader, headerDescription);
            List<Row> rows =
                    readRows(scenarioVersion <= ScenarioHistory.THIRD_VERSION ? table : table.refuseCommentedRows());
            if (rows.isEmpty()) {
                throw new InvalidInputException("expected at least one row below the header");
            }
            List<List<DataTable.Cell>> columns = IntStream.range(0, table.getColumnCount())
                    .mapToObj(column -> parseColumn(rows, column, table.getColumnType(column)))
                    .toList();
            return new DataTable(
                    table.getColumnNames(),
                    IntStream.range(0, rows.size())
                            .mapToObj(index -> new DataTable.Row(
                                    rows.get(index).position(),
                                    columns.stream()
                                            .map(cells -> cells.get(index))
                                            .toList()))
                            .toList());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static List<Row> readRows(Table table) throws IOException {
        var rows = new ArrayList<Row>();
        try (Table.BatchReader reader = table.openReader()) {
            for (Table.Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                batch.parseRows(rows::add);
            }
        }
        return rows;
    }

    /** No option declares the decimal separator of these tables, so a value of the column must prove it. */
    private static List<DataTable.Cell> parseColumn(List<Row> rows, int column, ColumnType type) {
        boolean usesDecimalComma = type == ColumnType.UNTYPED_LOCALIZED
                && rows.stream().anyMatch(row -> NumberParser.provesDecimalComma(row.getField(column)));
        var parser = new NumberParser(usesDecimalComma ? true : null);
        double[] numbers = rows.stream()
                .mapToDouble(row -> parser.parseNumber(row, column, type))
                .toArray();
        return IntStream.range(0, rows.size())
                .mapToObj(index -> {
                    String text = rows.get(index).getField(column);
                    return new DataTable.Cell(
                            text, parser.hasAmbiguousPoints() && text.contains(".") ? Double.NaN : numbers[index]);
                })
                .toList();
    }
}
