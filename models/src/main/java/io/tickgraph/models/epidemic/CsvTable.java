package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A comma-separated table with a header, which the scenario has inlined from a key that ends in {@code _file}. */
record CsvTable(Parameter source, List<String> header, List<Row> rows) {
    private static final Pattern FIELD = Pattern.compile("\\G *+(?:\"((?:[^\"]++|\"\")*+)\" *+|([^\",]*+)),");
    private static final Pattern NUMBER = Pattern.compile("[-+]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)([eE][-+]?[0-9]++)?");

    record Row(Parameter source, int lineNumber, List<String> fields) {
        double parseNumber(int column, double max) {
            String text = fields.get(column);
            double value = NUMBER.matcher(text).matches() ? Double.parseDouble(text) : -1;
            if (value < 0 || value > max) {
                throw createError("expected a number between 0 and " + max + ", found '" + text + "'");
            }
            return value;
        }

        InvalidInputException createError(String cause) {
            return source.createError("line " + lineNumber + ": " + cause);
        }
    }

    static CsvTable parseTable(Parameter source) {
        List<String> lines = source.asString().lines().toList();
        List<Row> rows = IntStream.range(0, lines.size())
                .filter(index -> !lines.get(index).isBlank())
                .mapToObj(index -> parseRow(source, index + 1, lines.get(index)))
                .toList();
        if (rows.size() < 2) {
            throw source.createError("expected a CSV header and at least one row");
        }
        List<String> header = rows.getFirst().fields;
        for (Row row : rows) {
            if (row.fields.size() != header.size()) {
                throw row.createError(
                        "expected " + header.size() + " comma-separated fields, found " + row.fields.size());
            }
        }
        return new CsvTable(source, header, rows.subList(1, rows.size()));
    }

    private static Row parseRow(Parameter source, int lineNumber, String line) {
        var row = new Row(source, lineNumber, new ArrayList<>());
        Matcher field = FIELD.matcher(line + ",");
        for (int end = 0; end <= line.length(); end = field.end()) {
            if (!field.find()) {
                throw row.createError("a quote does not enclose a whole field");
            }
            row.fields.add(
                    field.group(1) != null
                            ? field.group(1).replace("\"\"", "\"")
                            : field.group(2).strip());
        }
        return row;
    }

    /** Returns the index of the one column that has any of {@code names}. */
    int findColumn(String... names) {
        int[] columns = IntStream.range(0, header.size())
                .filter(column -> List.of(names).contains(header.get(column)))
                .toArray();
        if (columns.length != 1) {
            throw source.createError("expected one column named '" + String.join("' or '", names)
                    + "', found the columns " + Parameters.formatNames(header));
        }
        return columns[0];
    }

    /** Returns the rows by the value in the column of {@code attribute}; all are in group 0 if that is null. */
    SortedMap<Long, List<Row>> groupRows(@Nullable VertexAttribute attribute) {
        int column = attribute == null ? -1 : findColumn(attribute.name());
        var groupsByText = new HashMap<String, Long>();
        return rows.stream()
                .collect(Collectors.groupingBy(
                        row -> attribute == null
                                ? 0
                                : groupsByText.computeIfAbsent(
                                        row.fields.get(column), text -> parseGroup(row, text, attribute)),
                        TreeMap::new,
                        Collectors.toList()));
    }

    private static long parseGroup(Row row, String text, VertexAttribute attribute) {
        if (attribute.type() == ValueType.INTEGER && text.matches("-?[0-9]{1,18}")) {
            return Long.parseLong(text);
        }
        int index = attribute.labels().indexOf(text);
        if (index < 0) {
            throw row.createError("'" + text + "' is no value of the attribute '" + attribute.name() + "'");
        }
        return index;
    }
}
