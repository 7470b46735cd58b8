package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TriggerRule;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Maps ticks to weekdays. Tick 0 is the first tick of day {@code firstWeekday}, where Monday is 0. */
record Week(int ticksPerDay, int firstWeekday) {
    private static final List<String> WEEKDAYS = List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");
    private static final int MAX_TICKS_PER_DAY = 1440;

    static Week parseWeek(Parameter model) {
        Parameter firstWeekday = model.get("first_weekday");
        return new Week(
                model.get("ticks_per_day").asIntIn(1, MAX_TICKS_PER_DAY, 1),
                firstWeekday.isPresent() ? Parameters.parseKeyword(firstWeekday, WEEKDAYS) : 0);
    }

    /** Returns {@code rule} restricted to the days in {@code weekdays}. */
    TriggerRule restrictRule(TriggerRule rule, Parameter weekdays) {
        var days = new BitSet();
        Parameters.getElements(weekdays).forEach(day -> days.set(Parameters.parseKeyword(day, WEEKDAYS)));
        int periodTicks = WEEKDAYS.size() * ticksPerDay;
        return rule.withSchedule(
                periodTicks,
                IntStream.range(0, periodTicks)
                        .filter(phase -> days.get((firstWeekday + phase / ticksPerDay) % WEEKDAYS.size()))
                        .boxed()
                        .toList());
    }
}
