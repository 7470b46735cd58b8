package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import java.util.List;

/** Maps ticks to days. Tick 0 is the first tick of day {@code firstWeekday}, where Monday is 0. */
record Calendar(int ticksPerDay, int firstWeekday) {
    static final List<String> WEEKDAYS = List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");
    static final int ALL_WEEKDAYS_MASK = (1 << WEEKDAYS.size()) - 1;

    private static final int MAX_TICKS_PER_DAY = 1440;

    static Calendar parseCalendar(Parameter model) {
        Parameter firstWeekday = model.get("first_weekday");
        return new Calendar(
                model.get("ticks_per_day").asIntIn(1, MAX_TICKS_PER_DAY, 1),
                firstWeekday.isPresent() ? Parameters.parseKeyword(firstWeekday, WEEKDAYS) : 0);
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
        return parameter.asIntIn(0, Integer.MAX_VALUE, defaultTick);
    }

    /** Returns the last inclusive tick of a range that begins at {@code firstTick}; unlimited by default. */
    int parseLastTick(Parameter parameter, int firstTick) {
        return parameter.asIntIn(firstTick, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    int getWeekday(int tick) {
        return (int) ((firstWeekday + (long) tick / ticksPerDay) % WEEKDAYS.size());
    }
}
