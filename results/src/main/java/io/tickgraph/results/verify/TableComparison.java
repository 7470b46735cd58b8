package io.tickgraph.results.verify;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.table.Row;
import io.tickgraph.results.ResultRows;
import io.tickgraph.results.TableColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Locates the first difference between the values of two CSV files or two Parquet files. */
final class TableComparison {
    private TableComparison() {}

    /** Returns a description to follow the file's name, or an empty result if the column names and values are equal. */
    static Optional<String> findDifference(Path expectedFile, Path actualFile) throws IOException {
        try (Stream<List<String>> expectedStream = ResultRows.openRows(expectedFile)) {
            Iterator<List<String>> expectedRows = expectedStream.iterator();
            List<String> header = expectedRows.next();
            try (Stream<List<String>> actualStream = ResultRows.openRows(actualFile)) {
                return compareRows(header, expectedRows, actualStream.iterator());
            } catch (CsvParseException | InvalidInputException exception) {
                return Optional.of("is damaged: " + exception.getMessage());
            }
        }
    }

    private static Optional<String> compareRows(
            List<String> header, Iterator<List<String>> expectedRows, Iterator<List<String>> actualRows) {
        List<String> actualHeader = readRow(actualRows);
        if (!actualHeader.equals(header)) {
            return Optional.of("differs in its header: " + describeFields(header, header, actualHeader));
        }
        for (long rowNumber = 1; expectedRows.hasNext() || actualRows.hasNext(); rowNumber++) {
            List<String> expected = readRow(expectedRows);
            List<String> actual = readRow(actualRows);
            if (!expected.equals(actual)) {
                return Optional.of("first differs at " + describeTick(header, expected, actual) + "row " + rowNumber
                        + ": " + describeFields(header, expected, actual));
            }
        }
        return Optional.empty();
    }

    /** Returns an empty list at the end of the file. */
    private static List<String> readRow(Iterator<List<String>> rows) {
        return rows.hasNext() ? rows.next() : List.of();
    }

    /** Rows ascend by tick, so the smaller tick is the one with a missing or additional row. */
    private static String describeTick(List<String> header, List<String> expected, List<String> actual) {
        if (!header.getFirst().equals(TableColumn.TICK.name())) {
            return "";
        }
        return Stream.of(expected, actual)
                .flatMap(row -> row.stream().limit(1))
                .filter(field -> field != null && field.matches("\\d{1,10}"))
                .map(Long::valueOf)
                .min(Long::compare)
                .map(tick -> "tick " + tick + ", ")
                .orElse("");
    }

    private static String describeFields(List<String> header, List<String> expected, List<String> actual) {
        if (expected.isEmpty() || actual.isEmpty()) {
            return actual.isEmpty() ? "the file ends before this row" : "expected the end of the file";
        }
        return IntStream.range(0, Math.min(expected.size(), actual.size()))
                .filter(column -> !Objects.equals(expected.get(column), actual.get(column)))
                .mapToObj(column -> "column " + header.get(column) + " is " + quoteField(actual, column) + ", expected "
                        + quoteField(expected, column))
                .findFirst()
                .orElse("found " + actual.size() + " fields, expected " + expected.size());
    }

    private static String quoteField(List<String> row, int column) {
        return row.get(column) == null ? "null" : Row.quoteText(row.get(column));
    }
}
