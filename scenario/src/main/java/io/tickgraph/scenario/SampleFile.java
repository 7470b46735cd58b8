package io.tickgraph.scenario;

import io.tickgraph.api.DataTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.graph.table.DataTables;
import io.tickgraph.graph.table.Numbers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads parameter samples: a table with a column per key path and a row per sample. */
final class SampleFile {
    /** A delimiter outside quotes shows that a line was split with another delimiter than its own. */
    private static final Pattern KEY_PATH = Pattern.compile("(?i)(model|" + String.join("|", Scenario.TOP_LEVEL_KEYS)
            + ")([.\\[](\"[^\"]*+\"|'[^']*+'|[^,;|\\s\"'])++)?");

    /** Text such as {@code 12_3} or {@code 0x1F}, which is a number in TOML, but not in a table. */
    private static final Pattern NUMBER_LIKE_LABEL = Pattern.compile("[-+]?[0-9][-+0-9.eE]*_[-+0-9.eE_]*|0[box]\\w+");

    /** A double that is printed with 15 significant digits is exact below this value. */
    private static final double EXACT_INTEGER_LIMIT = 1e15;

    private SampleFile() {}

    /** Returns each row as a table of overrides. A column without a name, such as a row index, is ignored. */
    static List<Parameter> readSamples(Path file, int maxCount) {
        DataTable table = readTable(file);
        if (table.rows().size() > maxCount) {
            throw new InvalidInputException(file + ": expected at most " + maxCount + " rows, found "
                    + table.rows().size());
        }
        List<Boolean> isIntegerByColumn = IntStream.range(0, table.columnNames().size())
                .mapToObj(column -> table.rows().stream()
                        .allMatch(row -> isWholeNumber(row.cells().get(column).number())))
                .toList();
        return table.rows().stream()
                .map(row ->
                        parseRow(table.columnNames(), isIntegerByColumn, row.cells(), file + ":" + row.lineNumber()))
                .toList();
    }

    static Parameter createSample(Map<String, String> valuesByKey) {
        var entries = new TreeMap<String, Node>();
        valuesByKey.forEach((key, value) -> entries.put(key, KeyOverride.parseValue(value, "a sample")));
        return new TrackedParameter(new Node.Table(entries, "a sample"));
    }

    private static DataTable readTable(Path file) {
        String text = ScenarioFiles.readText(file);
        try {
            return DataTables.parseTable(
                    text,
                    names -> names.stream().anyMatch(KEY_PATH.asMatchPredicate()),
                    "key paths such as model.seeds.0.count",
                    ScenarioHistory.CURRENT_VERSION);
        } catch (InvalidInputException exception) {
            throw new InvalidInputException(file + ": " + exception.getMessage(), exception);
        }
    }

    private static boolean isWholeNumber(double number) {
        return number == Math.rint(number) && Math.abs(number) < EXACT_INTEGER_LIMIT;
    }

    private static Parameter parseRow(
            List<String> keys, List<Boolean> isIntegerByColumn, List<DataTable.Cell> cells, String location) {
        var entries = new TreeMap<String, Node>();
        for (int column = 0; column < keys.size(); column++) {
            String key = keys.get(column);
            if (!key.isEmpty()
                    && entries.put(key, parseCell(cells.get(column), isIntegerByColumn.get(column), location))
                            != null) {
                throw new InvalidInputException(location + ": two columns are named '" + key + "'");
            }
        }
        return new TrackedParameter(new Node.Table(entries, location));
    }

    /** NumPy, pandas and R write an integer as 12.0 or 1e+05. Digits such as 007 are a label, as in TOML. */
    private static Node parseCell(DataTable.Cell cell, boolean isIntegerColumn, String location) {
        String text = cell.text();
        if (text.isEmpty()) {
            throw new InvalidInputException(location + ": a field is empty; each sample needs a value for each key");
        }
        Optional<String> date = TickCalendar.normalizeDate(text);
        if (date.isPresent()) {
            return new Node.Scalar(date.get(), location);
        }
        if (Double.isNaN(cell.number()) && Numbers.isNumber(text)) {
            throw new InvalidInputException(
                    location + ": the point in '" + text
                            + "' could be a thousands separator. Save the file with commas between the fields and decimal points.");
        }
        if (!Double.isNaN(cell.number()) && (Numbers.hasFloatingPointNotation(text) || text.contains(","))) {
            return isIntegerColumn
                    ? new Node.Scalar((long) cell.number(), location)
                    : Node.createReal(cell.number(), location);
        }
        return NUMBER_LIKE_LABEL.matcher(text).matches()
                ? new Node.Scalar(text, location)
                : KeyOverride.parseValue(text, location);
    }
}
