package io.tickgraph.models.epidemic;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.DataTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Interprets the columns of a table that the scenario has inlined from a key that ends in {@code _file}. */
record InputTable(ModelBuilder builder, Stage stage, Parameter source, List<String> header, List<Row> rows) {
    /** A double holds every integer below this value. */
    private static final double EXACT_INTEGER_LIMIT = 0x1p53;

    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,18}");

    record Row(Parameter source, DataTable.Row data) {
        String getText(int column) {
            return data.cells().get(column).text();
        }

        /** Returns NaN if the field is no number. */
        double getNumber(int column) {
            return data.cells().get(column).number();
        }

        double parseNumber(int column, double max) {
            double value = getNumber(column);
            if (!(value >= 0 && value <= max)) {
                throw createNumberError(column, "a number between 0 and " + max);
            }
            return value;
        }

        /** A count written as 5.000 could be 5 or 5000 in any file. */
        long parseCount(int column) {
            double count = getNumber(column);
            String text = getText(column);
            if (!(count >= 0 && count <= Quota.MAX_COUNT)
                    || count != Math.rint(count)
                    || (text.endsWith(".000") && text.matches("[1-9][0-9]{0,2}\\.000"))) {
                throw createError("expected an integer in 0.." + Quota.MAX_COUNT
                        + " without thousands separators, found '" + text + "'");
            }
            return (long) count;
        }

        /** Returns the index of the field in {@code names}, which an error message calls {@code description}. */
        int parseName(int column, String description, List<String> names) {
            int[] indexes = findMatches(names, getText(column));
            if (indexes.length != 1) {
                throw createError("expected one of the " + description + " " + Parameters.formatNames(names)
                        + ", found '" + getText(column) + "'");
            }
            return indexes[0];
        }

        InvalidInputException createNumberError(int column, String expected) {
            boolean isAmbiguous =
                    Double.isNaN(getNumber(column)) && getText(column).matches("[0-9]+[.,][0-9.,]+");
            return createError("expected " + expected + ", found '" + getText(column) + "'"
                    + (isAmbiguous
                            ? ", which could have a thousands separator. Save the file without those, with decimal"
                                    + " points and with commas between the fields."
                            : ""));
        }

        InvalidInputException createError(String cause) {
            return source.createError("line " + data.lineNumber() + ": " + cause);
        }
    }

    /** The header is the line that has one of {@code knownColumnNames}. */
    static InputTable parseTable(Configuration configuration, Parameter source, String... knownColumnNames) {
        return parseTable(configuration.builder(), configuration.stage(), source, knownColumnNames);
    }

    static InputTable parseTable(ModelBuilder builder, Stage stage, Parameter source, String... knownColumnNames) {
        DataTable table = source.asTable(List.of(knownColumnNames));
        return new InputTable(
                builder,
                stage,
                source,
                table.columnNames(),
                table.rows().stream().map(row -> new Row(source, row)).toList());
    }

    /** Returns whether an ambiguous table is refused. That of a stored run or of a fork's ancestor must still load. */
    boolean refusesAmbiguity() {
        return builder.isSubmittedAfter(ScenarioHistory.SECOND_VERSION) && !stage.isAncestorIn(builder);
    }

    /** Returns the index of the one column that has any of {@code names}. */
    int findColumn(String... names) {
        int[] columns = findMatches(header, names);
        if (columns.length != 1) {
            throw source.createError("expected one column named '" + String.join("' or '", names)
                    + "', found the columns " + Parameters.formatNames(header));
        }
        return columns[0];
    }

    /** Returns the index of the first column that has any of {@code names}, or -1. */
    int findOptionalColumn(String... names) {
        return IntStream.of(findMatches(header, names)).findFirst().orElse(-1);
    }

    /** Returns the indexes of the {@code candidates} that are in {@code names}; if none is, ignoring letter case and Unicode normalization. */
    private static int[] findMatches(List<String> candidates, String... names) {
        int[] exactMatches = IntStream.range(0, candidates.size())
                .filter(index -> List.of(names).contains(candidates.get(index)))
                .toArray();
        return exactMatches.length > 0
                ? exactMatches
                : IntStream.range(0, candidates.size())
                        .filter(index -> Stream.of(names)
                                .map(InputTable::normalizeText)
                                .anyMatch(normalizeText(candidates.get(index))::equalsIgnoreCase))
                        .toArray();
    }

    private static String normalizeText(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFC);
    }

    /**
     * Refuses a column that is named after an attribute of the graph but is not read, since its rows would apply to all.
     *
     * @param usedColumns the indexes of the columns that are read, except that of {@code groupBy}
     * @param advice the next action, for the error message
     */
    void checkUnusedColumns(List<Integer> usedColumns, @Nullable VertexAttribute groupBy, String advice) {
        if (!refusesAmbiguity()) {
            return;
        }
        int groupColumn = groupBy == null ? -1 : findColumn(groupBy.name());
        Stream.<Attribute>concat(
                        stage.attributes().stream(),
                        Stream.ofNullable(stage.layers().attribute()))
                .flatMapToInt(attribute -> IntStream.of(findMatches(header, attribute.name())))
                .filter(column -> column != groupColumn && !usedColumns.contains(column))
                .findFirst()
                .ifPresent(column -> {
                    throw source.createError("the column '" + header.get(column)
                            + "' names an attribute of the graph, but each row would apply to all of its values. "
                            + advice);
                });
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
                                        row.getText(column), _ -> parseGroup(row, column, attribute)),
                        TreeMap::new,
                        Collectors.toList()));
    }

    static long parseGroup(Row row, int column, VertexAttribute attribute) {
        String text = row.getText(column);
        if (attribute.type() == ValueType.INTEGER) {
            double number = row.getNumber(column);
            if (INTEGER.matcher(text).matches()) {
                return Long.parseLong(text);
            }
            if (number == Math.rint(number) && Math.abs(number) < EXACT_INTEGER_LIMIT) {
                return (long) number;
            }
        }
        int[] indexes = findMatches(attribute.labels(), text);
        if (indexes.length != 1) {
            throw row.createError("'" + text + "' is no value of the attribute '" + attribute.name() + "'");
        }
        return indexes[0];
    }
}
