package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.api.ValueType;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@code [model.edge_times]}. */
record EdgeTimesParser(Parameter table, GraphSchema graph, Calendar calendar) {
    private static final String KEY = "edge_times";

    /** The first two name whole periods, and the others instants. */
    private static final List<String> UNITS = List.of("tick", "day", "hour", "minute", "second");

    /** The groups are the hour, minute and second, and "a" or "p" on a 12-hour clock. */
    private static final Pattern TIME_OF_DAY =
            Pattern.compile("(?i)(\\d\\d?):([0-5]\\d)(?::([0-5]\\d(?:\\.\\d+)?))?(?:\\h?([ap])m)?");

    private static final int DAY_UNIT = 1;
    private static final double MAX_MAGNITUDE = 0x1p53;

    /** Returns null if every edge is always active. */
    static @Nullable EdgeTimes parseTimes(Stage stage, GraphSchema graph) {
        Parameter table = stage.model().get(KEY);
        if (!table.isPresent()) {
            return null;
        }
        if (TransmissionMethod.parseMethod(stage) != TransmissionMethod.EVENT) {
            throw table.createError("requires transmission_method = \"event\"");
        }
        Calendar calendar = stage.calendar();
        var parser = new EdgeTimesParser(table, graph, calendar);
        var times = new EdgeTimes(
                parser.parseRange(),
                parser.parseHours("start_hour"),
                parser.parseHours("end_hour"),
                parser.parseWeekdays(),
                table.get("traceable_ticks")
                        .asIntIn(1, Integer.MAX_VALUE, Calendar.WEEKDAYS.size() * calendar.ticksPerDay()),
                calendar,
                stage.findChangeTick(model -> Parameters.describeKeys(model, KEY)) == stage.firstTick());
        if (times.listAttributes().isEmpty()) {
            throw table.createError("expected at least one of the keys start, end, start_hour, end_hour and weekdays");
        }
        return times;
    }

    private EdgeTimes.Range parseRange() {
        EdgeValue start = parseLimit("start");
        EdgeValue end = parseLimit("end");
        boolean hasDates = Stream.of(start, end).anyMatch(limit -> limit.valuesByLabel() != null);
        boolean hasNumbers = start.hasNumericAttribute() || end.hasNumericAttribute();
        if (hasDates && hasNumbers) {
            throw table.createError("expected dates in both start and end, or numbers in both");
        }
        Parameter unitName = table.get("unit");
        if (hasNumbers != unitName.isPresent()
                || (!hasNumbers && table.get("origin").isPresent())) {
            throw table.createError(
                    hasNumbers
                            ? "start or end has numbers, so set unit to one of " + Parameters.formatNames(UNITS)
                            : "unit and origin require a numeric attribute in start or end");
        }
        int unit = hasNumbers ? Parameters.parseKeyword(unitName, UNITS) : DAY_UNIT;
        int[] unitsPerDay = {calendar.ticksPerDay(), 1, 24, 24 * 60, 24 * 60 * 60};
        return new EdgeTimes.Range(
                start,
                end,
                parseDuration((start.attribute() == null) != (end.attribute() == null)),
                table.get("origin").asDoubleIn(-MAX_MAGNITUDE, MAX_MAGNITUDE, 0),
                unit <= DAY_UNIT ? 1 : 0,
                unitsPerDay[unit],
                calendar.ticksPerDay());
    }

    /** A date becomes its number of days after {@code start_date}. */
    private EdgeValue parseLimit(String key) {
        Parameter parameter = table.get(key);
        if (!parameter.isPresent() || findAttribute(parameter).type() != ValueType.CATEGORY) {
            return parseNumbers(key);
        }
        return EdgeValue.ofLabels(findAttribute(parameter), label -> {
            String date = TickCalendar.normalizeDate(label)
                    .orElseThrow(() -> parameter.createError("the attribute has the label '" + label
                            + "', expected dates such as 2020-03-16. Import times of day as numbers, and set unit"));
            return (double) TickCalendar.parseTick(date, calendar.dates(), parameter::createError)
                    / calendar.ticksPerDay();
        });
    }

    private EdgeValue parseDuration(boolean hasOneLimit) {
        Parameter duration = table.get("duration");
        if (duration.isPresent() && !hasOneLimit) {
            throw duration.createError("requires either start or end");
        }
        return !duration.isPresent() || duration.getKind() == Parameter.Kind.STRING
                ? parseNumbers("duration")
                : EdgeValue.ofConstant(duration.asDoubleIn(1 / MAX_MAGNITUDE, MAX_MAGNITUDE));
    }

    private EdgeValue parseNumbers(String key) {
        Parameter parameter = table.get(key);
        return parameter.isPresent() ? EdgeValue.ofNumbers(parameter, findAttribute(parameter)) : EdgeValue.ABSENT;
    }

    private EdgeValue parseHours(String key) {
        Parameter parameter = table.get(key);
        return parameter.isPresent() && findAttribute(parameter).type() == ValueType.CATEGORY
                ? EdgeValue.ofLabels(findAttribute(parameter), label -> parseTimeOfDay(parameter, label))
                : parseNumbers(key);
    }

    /** Returns the hours since midnight. */
    private static double parseTimeOfDay(Parameter parameter, String label) {
        Matcher time = TIME_OF_DAY.matcher(label);
        if (!time.matches() || (time.group(4) != null && Integer.parseInt(time.group(1)) > 12)) {
            throw parameter.createError("the attribute has the label '" + label
                    + "', expected numbers of hours, or times of day such as '14:30' or '2:30 PM'");
        }
        int hour = Integer.parseInt(time.group(1));
        if (time.group(4) != null) {
            hour = hour % 12 + (time.group(4).equalsIgnoreCase("p") ? 12 : 0);
        }
        double second = time.group(3) == null ? 0 : Double.parseDouble(time.group(3));
        return (hour * 3600 + Integer.parseInt(time.group(2)) * 60 + second) / 3600;
    }

    private EdgeValue parseWeekdays() {
        Parameter parameter = table.get("weekdays");
        if (!parameter.isPresent()) {
            return EdgeValue.ABSENT;
        }
        EdgeAttribute attribute = findAttribute(parameter);
        if (attribute.type() != ValueType.CATEGORY) {
            throw parameter.createError(
                    "attribute '" + attribute.name()
                            + "' has numbers, whose first weekday is ambiguous; expected labels such as 'mon-fri' or 'sat sun'");
        }
        return EdgeValue.ofLabels(attribute, label -> parseWeekdayMask(parameter, label));
    }

    private static int parseWeekdayMask(Parameter parameter, String label) {
        int mask = 0;
        for (String element : label.replaceAll("\\s*[-\u2013]\\s*", "-").split("[\\s,;|]+", -1)) {
            String[] limits = element.split("-", 2);
            int lastDay = parseWeekday(parameter, label, limits[limits.length - 1]);
            for (int day = parseWeekday(parameter, label, limits[0]);
                    day != lastDay;
                    day = (day + 1) % Calendar.WEEKDAYS.size()) {
                mask |= 1 << day;
            }
            mask |= 1 << lastDay;
        }
        return mask;
    }

    /** Accepts the first three or more letters of an English name. */
    private static int parseWeekday(Parameter parameter, String label, String name) {
        return Stream.of(DayOfWeek.values())
                        .filter(day -> name.length() >= 3 && day.name().startsWith(name.toUpperCase(Locale.ROOT)))
                        .findFirst()
                        .orElseThrow(() -> parameter.createError("the attribute has the label '" + label
                                + "', expected weekdays such as 'mon-fri' or 'sat sun'"))
                        .getValue()
                - 1;
    }

    private EdgeAttribute findAttribute(Parameter parameter) {
        return Attributes.findAttribute(parameter, parameter.asString(), graph.edgeAttributes());
    }
}
