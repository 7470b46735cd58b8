package io.tickgraph.api;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The dates of the ticks. Tick 0 is the first tick of {@code startDate}. */
public record TickCalendar(LocalDate startDate, int ticksPerDay) {
    public static final int MAX_TICKS_PER_DAY = 1440;

    /** Only a date that starts with its year is unambiguous. Spreadsheets and pandas may append midnight. */
    private static final Pattern TABLE_DATE =
            Pattern.compile("([0-9]{4})[-/.]([0-9]{1,2})[-/.]([0-9]{1,2})([ T]0?0:00(:00(\\.0+)?)?)?");

    /** Reads {@code start_date} and {@code ticks_per_day} of a {@code [model]} table; null without the former. */
    public static @Nullable TickCalendar parseCalendar(Parameter model) {
        Parameter startDate = model.get("start_date");
        return startDate.isPresent()
                ? new TickCalendar(parseDate(startDate.asString(), startDate::createError), parseTicksPerDay(model))
                : null;
    }

    public static int parseTicksPerDay(Parameter model) {
        return model.get("ticks_per_day").asIntIn(1, MAX_TICKS_PER_DAY, 1);
    }

    /**
     * Converts a tick number, or a date to its first tick. The result is negative for a date before the start.
     *
     * @param createError makes the exception from its cause
     */
    public static long parseTick(
            String text, @Nullable TickCalendar calendar, Function<String, InvalidInputException> createError) {
        if (isNumber(text)) {
            return Long.parseLong(text);
        }
        LocalDate date = parseDate(text, createError);
        if (calendar == null) {
            throw createError.apply("the date " + text + " requires model.start_date");
        }
        return ChronoUnit.DAYS.between(calendar.startDate, date) * calendar.ticksPerDay;
    }

    /** Like {@link #parseTick}, but converts a date to its last tick. */
    public static long parseLastTick(
            String text, @Nullable TickCalendar calendar, Function<String, InvalidInputException> createError) {
        return parseTick(text, calendar, createError)
                + (calendar == null || isNumber(text) ? 0 : calendar.ticksPerDay - 1);
    }

    /** Returns an integer or the first or last tick of a date, which must be in {@code min..max}. */
    public static int parseTickIn(
            Parameter parameter, @Nullable TickCalendar calendar, boolean isLast, int min, int max) {
        if (parameter.getKind() != Parameter.Kind.STRING || isNumber(parameter.asString())) {
            int tick = parameter.asIntIn(min, max);
            parameter.checkTickNumber(tick);
            return tick;
        }
        String text = parameter.asString();
        long tick = isLast
                ? parseLastTick(text, calendar, parameter::createError)
                : parseTick(text, calendar, parameter::createError);
        if (tick < min || tick > max) {
            throw parameter.createError(
                    "the date " + text + " is tick " + tick + ", expected a tick in " + min + ".." + max);
        }
        return (int) tick;
    }

    public LocalDate getDate(int tick) {
        return startDate.plusDays(tick / ticksPerDay);
    }

    /** Returns whether {@code text} is a tick number and needs no calendar. */
    public static boolean isNumber(String text) {
        return text.matches("-?[0-9]{1,18}");
    }

    /** Returns a table's cell such as {@code 2020/3/16} as {@code 2020-03-16}; empty if it is not in a date's form. */
    public static Optional<String> normalizeDate(String text) {
        Matcher date = TABLE_DATE.matcher(text);
        return date.matches()
                ? Optional.of(date.group(1) + "-" + padDigits(date.group(2)) + "-" + padDigits(date.group(3)))
                : Optional.empty();
    }

    private static String padDigits(String digits) {
        return digits.length() == 1 ? "0" + digits : digits;
    }

    private static LocalDate parseDate(String text, Function<String, InvalidInputException> createError) {
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException _) {
            throw createError.apply("expected an integer tick or a date such as 2020-03-16, found '" + text + "'");
        }
    }
}
