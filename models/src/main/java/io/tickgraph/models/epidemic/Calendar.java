package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps ticks to days. Tick 0 is the first tick of day {@code firstWeekday}, where Monday is 0. */
record Calendar(int ticksPerDay, int firstWeekday, @Nullable TickCalendar dates) {
    static final List<String> WEEKDAYS = List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");
    static final int ALL_WEEKDAYS_MASK = (1 << WEEKDAYS.size()) - 1;

    private static final double DAYS_PER_YEAR = 365.25;

    static Calendar parseCalendar(Parameter model) {
        Parameter firstWeekday = model.get("first_weekday");
        TickCalendar dates = TickCalendar.parseCalendar(model);
        int startWeekday = dates == null ? 0 : dates.startDate().getDayOfWeek().getValue() - 1;
        int weekday = firstWeekday.isPresent() ? Parameters.parseKeyword(firstWeekday, WEEKDAYS) : startWeekday;
        if (dates != null && weekday != startWeekday) {
            throw firstWeekday.createError("expected '" + WEEKDAYS.get(startWeekday) + "', the weekday of start_date");
        }
        return new Calendar(TickCalendar.parseTicksPerDay(model), weekday, dates);
    }

    /** Returns a bit for each listed weekday; all if {@code weekdays} is absent. */
    static int parseWeekdayMask(Parameter weekdays) {
        return weekdays.isPresent()
                ? Parameters.getElements(weekdays).stream()
                        .mapToInt(day -> 1 << Parameters.parseKeyword(day, WEEKDAYS))
                        .distinct()
                        .sum()
                : ALL_WEEKDAYS_MASK;
    }

    int parseFirstTick(Parameter parameter, int defaultTick) {
        return parameter.isPresent()
                ? TickCalendar.parseTickIn(parameter, dates, false, 0, Integer.MAX_VALUE)
                : defaultTick;
    }

    /** Returns the last inclusive tick of a range that begins at {@code firstTick}; unlimited by default. */
    int parseLastTick(Parameter parameter, int firstTick) {
        return parameter.isPresent()
                ? TickCalendar.parseTickIn(parameter, dates, true, firstTick, Integer.MAX_VALUE)
                : Integer.MAX_VALUE;
    }

    double getTicksPerYear() {
        return DAYS_PER_YEAR * ticksPerDay;
    }

    int getWeekday(int tick) {
        return (int) ((firstWeekday + (long) tick / ticksPerDay) % WEEKDAYS.size());
    }
}
