package io.tickgraph.cli.calibration;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the dates of an observed file to ticks, by its keys {@code period} and {@code date_format}. */
final class ObservedPeriods {
    private static final String ISO_WEEK = "iso_week";
    private static final int DAYS_PER_WEEK = 7;
    private static final int MAX_TICK_COUNT = 1_000_000;

    private final @Nullable TickCalendar calendar;
    private final @Nullable DateTimeFormatter format;
    private final int tickCount;

    /** From the date in the file to the last day of its period. */
    private final int offsetDays;

    /** If so, the file has the number of each period's last tick instead of a date. */
    private final boolean hasTickNumbers;

    ObservedPeriods(Parameter table, @Nullable TickCalendar calendar) {
        this.calendar = calendar;
        Parameter period = table.get("period");
        hasTickNumbers = period.getKind() == Parameter.Kind.INTEGER;
        format = table.get("date_format").isPresent() ? parseFormat(table.get("date_format")) : null;
        if (hasTickNumbers) {
            tickCount = period.asIntIn(1, MAX_TICK_COUNT);
            offsetDays = 0;
            return;
        }
        int dayCount = switch (period.asStringOr("")) {
            case "day" -> 1;
            case "week_ending", "week_starting" -> DAYS_PER_WEEK;
            default ->
                throw period.createError("expected what a row's date stands for: \"day\", \"week_ending\" or"
                        + " \"week_starting\"; or a number of ticks, if the file has ticks instead of dates");
        };
        if (table.get("date_format").asStringOr("").equals(ISO_WEEK)
                && !period.asString().equals("week_starting")) {
            throw period.createError("an ISO week stands for its Monday, so it requires \"week_starting\"");
        }
        if (calendar == null) {
            throw period.createError("dates require model.start_date in the scenario");
        }
        tickCount = dayCount * calendar.ticksPerDay();
        offsetDays = period.asString().equals("week_starting") ? DAYS_PER_WEEK - 1 : 0;
    }

    int getTickCount() {
        return tickCount;
    }

    boolean hasTickNumbers() {
        return hasTickNumbers;
    }

    /** Returns the last tick of the period, which may be outside the run. */
    long parseLastTick(String text, Function<String, InvalidInputException> createError) {
        if (hasTickNumbers) {
            if (!TickCalendar.isNumber(text)) {
                throw createError.apply("expected a tick, since 'period' is a number, found '" + text + "'");
            }
            return Long.parseLong(text);
        }
        try {
            LocalDate date = format == null ? parseDefaultDate(text) : LocalDate.parse(text, format);
            return TickCalendar.parseLastTick(date.plusDays(offsetDays).toString(), calendar, createError);
        } catch (DateTimeException _) {
            throw createError.apply(
                    format == null
                            ? "expected a date that starts with its year, such as 2024-11-30, found '" + text
                                    + "'. Declare another form with date_format, such as \"M/d/yyyy\" or \"iso_week\"."
                            : "'" + text + "' does not match date_format");
        }
    }

    private static LocalDate parseDefaultDate(String text) {
        Optional<String> date = TickCalendar.normalizeDate(text.replaceFirst("(?<=:00|\\.000)Z$", ""));
        return date.isPresent() ? LocalDate.parse(date.get()) : LocalDate.parse(text, DateTimeFormatter.BASIC_ISO_DATE);
    }

    /** The date of an ISO week such as 2024-W48 is its Monday. */
    private static DateTimeFormatter parseFormat(Parameter pattern) {
        var builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        if (pattern.asString().equals(ISO_WEEK)) {
            builder.appendValue(IsoFields.WEEK_BASED_YEAR, 4)
                    .appendPattern("-['W']")
                    .appendValue(IsoFields.WEEK_OF_WEEK_BASED_YEAR)
                    .parseDefaulting(ChronoField.DAY_OF_WEEK, 1);
        } else {
            try {
                builder.appendPattern(pattern.asString()).parseDefaulting(ChronoField.ERA, 1);
            } catch (IllegalArgumentException exception) {
                throw pattern.createError("expected a pattern such as \"M/d/yyyy\": " + exception.getMessage());
            }
        }
        return builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
    }
}
