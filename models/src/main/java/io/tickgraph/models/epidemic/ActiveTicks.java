package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TriggerRule;
import java.util.stream.IntStream;

/** The ticks that the keys {@code start}, {@code end} and {@code weekdays} select. */
record ActiveTicks(int firstTick, int lastTick, int weekdayMask, Calendar calendar) {
    static ActiveTicks parseTicks(Parameter table, Calendar calendar) {
        int firstTick = calendar.parseFirstTick(table.get("start"), 0);
        return new ActiveTicks(
                firstTick,
                calendar.parseLastTick(table.get("end"), firstTick),
                Calendar.parseWeekdayMask(table.get("weekdays")),
                calendar);
    }

    boolean containsTick(int tick) {
        return tick >= firstTick
                && tick <= lastTick
                && (weekdayMask == Calendar.ALL_WEEKDAYS_MASK || isOnWeekday(tick));
    }

    TriggerRule createRule() {
        TriggerRule rule = TriggerRule.ALWAYS.withTicks(firstTick, lastTick);
        int periodTicks = Calendar.WEEKDAYS.size() * calendar.ticksPerDay();
        return weekdayMask == Calendar.ALL_WEEKDAYS_MASK
                ? rule
                : rule.withSchedule(
                        periodTicks,
                        IntStream.range(0, periodTicks)
                                .filter(this::isOnWeekday)
                                .boxed()
                                .toList());
    }

    private boolean isOnWeekday(int tick) {
        return (weekdayMask & (1 << calendar.getWeekday(tick))) != 0;
    }
}
