package io.tickgraph.models.epidemic;

import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.TickCalendar;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The column {@code tick} or {@code date} of a series. */
record TickColumn(InputTable table, int index) {
    private static final Pattern NUMERIC_DATE = Pattern.compile("((?:19|20)[0-9]{2})([0-9]{2})([0-9]{2})");

    static TickColumn findColumn(InputTable table) {
        return new TickColumn(table, table.findColumn("tick", "date"));
    }

    /**
     * Returns the value of each of {@code rows} by its tick.
     *
     * @param duplicateSuffix ends the error message for two rows of one tick
     */
    <T> NavigableMap<Long, T> parseSteps(
            List<InputTable.Row> rows, Function<InputTable.Row, T> valueParser, String duplicateSuffix) {
        var steps = new TreeMap<Long, T>();
        for (InputTable.Row row : rows) {
            if (steps.put(parseTick(row), valueParser.apply(row)) != null) {
                throw row.createError("an earlier row has the same tick" + duplicateSuffix);
            }
        }
        return steps;
    }

    long parseTick(InputTable.Row row) {
        String text = row.getText(index);
        Optional<String> date = TickCalendar.normalizeDate(text);
        if (date.isPresent()) {
            return convertText(row, date.get());
        }
        if (table.header().get(index).equalsIgnoreCase("date")) {
            Matcher numericDate = NUMERIC_DATE.matcher(text);
            if (numericDate.matches()
                    && table.builder()
                            .requireCorrectedRule(
                                    "a date such as 20200316 in a series", ScenarioHistory.SECOND_VERSION)) {
                return convertText(row, numericDate.replaceFirst("$1-$2-$3"));
            }
            if (table.refusesAmbiguity()) {
                throw row.createError("expected a date that starts with its year, such as 2020-03-16, found '" + text
                        + "'. For tick numbers, name the column 'tick'.");
            }
        }
        double number = row.getNumber(index);
        long tick = !TickCalendar.isNumber(text) && number == (int) number ? (int) number : convertText(row, text);
        table.source().checkTickNumber(tick);
        return tick;
    }

    private long convertText(InputTable.Row row, String text) {
        return TickCalendar.parseTick(text, table.stage().calendar().dates(), row::createError);
    }
}
