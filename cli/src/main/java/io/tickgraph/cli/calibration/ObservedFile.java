package io.tickgraph.cli.calibration;

import io.tickgraph.api.DataTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.cli.sweep.CounterSeries;
import io.tickgraph.graph.table.DataTables;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.scenario.ObservationModel;
import io.tickgraph.scenario.StudyFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the file of one {@code [observed]} table. Single use. */
final class ObservedFile {
    private static final int MAX_LISTED_LABEL_COUNT = 12;

    private final Parameter source;
    private final Path path;
    private final ObservationModel observationModel;
    private final ObservedPeriods periods;
    private final DataTable table;
    private final String counterName;
    private final String thousandsSeparator;
    private final int dateColumn;
    private final int valueColumn;

    /** The column of the file for each column of the counter table. */
    private final Map<String, Integer> columnsByAttribute = new LinkedHashMap<>();

    private int outsideRowCount;
    private int missingRowCount;

    private record Observation(DataTable.Row row, int lastTick, double value) {}

    private ObservedFile(StudyFile file, Parameter source, ModelDefinition model) {
        this.source = source;
        path = file.resolvePath(source.get("file"));
        if (!source.get("likelihood").isPresent()) {
            throw source.get("likelihood").createError("expected \"poisson\", \"negative_binomial\" or \"normal\"");
        }
        observationModel = ObservationModel.parseModel(source);
        periods = new ObservedPeriods(source, model.calendar());
        counterName = source.get("counter").asString();
        Parameter separator = source.get("thousands_separator");
        thousandsSeparator = separator.asStringOr("");
        if (!thousandsSeparator.matches("[^0-9]?")) {
            throw separator.createError("expected one character, such as \",\"");
        }
        String dateName = source.get("date_column").asStringOr(periods.hasTickNumbers() ? "tick" : "date");
        String valueName = source.get("value_column").asStringOr(counterName);
        String text = file.readText(source.get("file"));
        try {
            table = DataTables.parseTable(
                    text,
                    names -> names.stream()
                            .anyMatch(name -> name.equalsIgnoreCase(dateName) || name.equalsIgnoreCase(valueName)),
                    "the date_column '" + dateName + "' and the value_column '" + valueName + "'",
                    ScenarioHistory.CURRENT_VERSION);
        } catch (InvalidInputException exception) {
            throw new InvalidInputException(path + ": " + exception.getMessage(), exception);
        }
        dateColumn = findColumn(dateName, source.get("date_column"));
        valueColumn = findColumn(valueName, source.get("value_column"));
        Parameter by = source.get("by");
        if (by.getKind() == Parameter.Kind.TABLE) {
            by.getKeys()
                    .forEach(name ->
                            columnsByAttribute.put(name, findColumn(by.get(name).asString(), by.get(name))));
        } else {
            listElements(by)
                    .forEach(name -> columnsByAttribute.put(name.asString(), findColumn(name.asString(), name)));
        }
    }

    /** Skips the rows whose periods are not within the ticks {@code 0..finalTick}. */
    static ObservedData readData(StudyFile file, Parameter source, ModelDefinition model, int finalTick) {
        return new ObservedFile(file, source, model).createData(model, finalTick);
    }

    private ObservedData createData(ModelDefinition model, int finalTick) {
        List<Observation> observations = parseObservations(finalTick);
        String skippedRows =
                outsideRowCount + " rows outside the scenario's ticks and " + missingRowCount + " without a value";
        if (observations.isEmpty()) {
            throw source.createError(path + " has no usable row: 'where' and 'exclude' leave " + skippedRows);
        }
        List<Integer> lastTicks = observations.stream()
                .map(Observation::lastTick)
                .distinct()
                .sorted()
                .toList();
        CounterSeries counterSeries = new CounterSeries.Source(model.counters(), model.counterTables(), finalTick)
                .selectSeries(
                        counterName,
                        List.copyOf(columnsByAttribute.keySet()),
                        lastTicks.stream()
                                .map(tick -> new CounterSeries.Interval(tick + 1 - periods.getTickCount(), tick))
                                .toList(),
                        source::createError);
        // The order of the rows must not change the result.
        SortedMap<List<String>, SortedMap<Integer, Observation>> observationsByGroup =
                new TreeMap<>(counterSeries.createGroupOrder());
        var groupsByFields = new HashMap<List<String>, List<String>>();
        for (Observation observation : observations) {
            List<String> group = groupsByFields.computeIfAbsent(
                    columnsByAttribute.values().stream()
                            .map(column -> getText(observation.row, column))
                            .toList(),
                    fields -> IntStream.range(0, fields.size())
                            .mapToObj(index -> findLabel(
                                    counterSeries.groupColumns().get(index), fields.get(index), observation.row))
                            .toList());
            Observation earlier = observationsByGroup
                    .computeIfAbsent(group, _ -> new TreeMap<>())
                    .put(observation.lastTick, observation);
            if (earlier != null) {
                throw createDuplicateError(earlier.row, observation.row);
            }
        }
        var series = new ArrayList<ObservedData.Series>();
        observationsByGroup.forEach((group, byTick) -> series.add(new ObservedData.Series(
                group,
                byTick.keySet().stream()
                        .mapToInt(tick -> Collections.binarySearch(lastTicks, tick))
                        .toArray(),
                byTick.values().stream().mapToDouble(Observation::value).toArray())));
        return new ObservedData(
                source,
                observationModel,
                counterSeries,
                model.calendar(),
                series,
                path.getFileName() + ": " + observations.size() + " values in " + series.size() + " series; skipped "
                        + skippedRows + ".");
    }

    private List<Observation> parseObservations(int finalTick) {
        var filters = new ArrayList<Predicate<DataTable.Row>>();
        source.get("where")
                .getKeys()
                .forEach(name ->
                        filters.add(parseFilter(name, source.get("where").get(name))));
        source.get("exclude")
                .getKeys()
                .forEach(name -> filters.add(
                        parseFilter(name, source.get("exclude").get(name)).negate()));
        List<String> missingMarkers = listElements(source.get("missing")).stream()
                .map(ObservedFile::formatScalar)
                .toList();
        var observations = new ArrayList<Observation>();
        for (DataTable.Row row : table.rows()) {
            if (!filters.stream().allMatch(filter -> filter.test(row))) {
                continue;
            }
            long lastTick = periods.parseLastTick(getText(row, dateColumn), cause -> createError(row, cause));
            String text = getText(row, valueColumn);
            if (lastTick + 1 < periods.getTickCount() || lastTick > finalTick) {
                outsideRowCount++;
            } else if (Numbers.isMissing(text) || missingMarkers.stream().anyMatch(marker -> areEqual(marker, text))) {
                missingRowCount++;
            } else {
                observations.add(new Observation(row, (int) lastTick, parseValue(row)));
            }
        }
        return observations;
    }

    private double parseValue(DataTable.Row row) {
        DataTable.Cell cell = row.cells().get(valueColumn);
        if (!thousandsSeparator.isEmpty() && cell.text().contains(thousandsSeparator)) {
            if (!cell.text().matches("[1-9][0-9]{0,2}(" + Pattern.quote(thousandsSeparator) + "[0-9]{3}){1,4}")) {
                throw createError(
                        row, "expected a whole number in groups of three digits, found '" + cell.text() + "'");
            }
            return Long.parseLong(cell.text().replace(thousandsSeparator, ""));
        }
        if (!Double.isFinite(cell.number())) {
            throw createError(
                    row,
                    "expected a number, found '" + cell.text()
                            + "'. Declare a thousands_separator, or list a marker of suppressed values in 'missing'.");
        }
        if (observationModel.reportsCounts() && (cell.number() < 0 || cell.number() != Math.rint(cell.number()))) {
            throw createError(
                    row,
                    "this likelihood requires a non-negative whole number, found '" + cell.text()
                            + "'. Use likelihood = \"normal\" for rates, or list a marker of suppressed values in 'missing'.");
        }
        return cell.number();
    }

    private Predicate<DataTable.Row> parseFilter(String columnName, Parameter values) {
        int column = findColumn(columnName, values);
        List<String> texts =
                listElements(values).stream().map(ObservedFile::formatScalar).toList();
        return row -> texts.stream().anyMatch(text -> areEqual(text, getText(row, column)));
    }

    /** A spreadsheet removes the leading zeros of a code, so an equal number matches too, if it is unique. */
    private String findLabel(VertexAttribute attribute, String text, DataTable.Row row) {
        if (attribute.type() != ValueType.CATEGORY) {
            double number = Numbers.parseNumber(text);
            if (number == Math.rint(number)) {
                return Numbers.isDigits(text) && text.length() < 19
                        ? Long.toString(Long.parseLong(text))
                        : Long.toString((long) number);
            }
        }
        if (attribute.labels().contains(text)) {
            return text;
        }
        List<String> matches = attribute.labels().stream()
                .filter(label -> areEqual(label, text))
                .toList();
        if (matches.size() == 1) {
            return matches.getFirst();
        }
        throw createError(
                row,
                "'" + text + "' is no value of the attribute '" + attribute.name() + "', which has "
                        + (attribute.type() == ValueType.CATEGORY
                                ? attribute.labels().stream()
                                        .limit(MAX_LISTED_LABEL_COUNT)
                                        .collect(Collectors.joining("', '", "'", "'"))
                                : "integers")
                        + (attribute.labels().size() > MAX_LISTED_LABEL_COUNT ? " and others" : "")
                        + ". Skip such rows, for example of a national total, with 'exclude'.");
    }

    private InvalidInputException createDuplicateError(DataTable.Row earlier, DataTable.Row row) {
        String differingNames = IntStream.range(0, table.columnNames().size())
                .filter(column ->
                        column != valueColumn && !getText(earlier, column).equals(getText(row, column)))
                .mapToObj(table.columnNames()::get)
                .collect(Collectors.joining(", "));
        return createError(
                row,
                "line " + earlier.lineNumber() + " has the same date and group. "
                        + (differingNames.isEmpty()
                                ? "Remove one of them."
                                : "They differ in: " + differingNames
                                        + ". Select rows with 'where', or add a column to 'by'."));
    }

    private int findColumn(String name, Parameter key) {
        int[] columns = IntStream.range(0, table.columnNames().size())
                .filter(column -> table.columnNames().get(column).equalsIgnoreCase(name))
                .toArray();
        if (columns.length != 1) {
            throw key.createError("expected one column named '" + name + "' in " + path + ", which has: "
                    + String.join(", ", table.columnNames()));
        }
        return columns[0];
    }

    private InvalidInputException createError(DataTable.Row row, String cause) {
        return new InvalidInputException(path + ":" + row.lineNumber() + ": " + cause);
    }

    private static boolean areEqual(String first, String second) {
        return first.equalsIgnoreCase(second) || Numbers.parseNumber(first) == Numbers.parseNumber(second);
    }

    private static String getText(DataTable.Row row, int column) {
        return row.cells().get(column).text();
    }

    private static String formatScalar(Parameter value) {
        return value.getKind() == Parameter.Kind.INTEGER ? Long.toString(value.asLong()) : value.asString();
    }

    private static List<Parameter> listElements(Parameter value) {
        return value.getKind() == Parameter.Kind.LIST || !value.isPresent() ? value.asList() : List.of(value);
    }
}
