package io.tickgraph.cli.sweep;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.TickCalendar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ticks and columns of a counter table in one run. A row has the tick, the group, the counters, {@code tick_count} if a
 * period has several ticks, and the date if there is a {@code calendar}.
 *
 * @param firstTick the first tick that the table records; above 0 if a fork added the table
 */
record CounterLayout(
        CounterTable table,
        int firstTick,
        int finalTick,
        @Nullable TickCalendar calendar) {
    int countGroupColumns() {
        return table.groupBy().size();
    }

    int countColumns() {
        return 1 + countGroupColumns() + listZeroFields(firstTick, firstTick).size();
    }

    /** Returns the ticks that have rows, in ascending order. */
    IntStream streamRowTicks() {
        return IntStream.rangeClosed(firstTick, finalTick)
                .filter(tick -> tick == finalTick || table.period().endsIn(tick));
    }

    /** Returns the fields that follow the group in a row of zeros for the period {@code startTick..endTick}. */
    List<String> listZeroFields(int startTick, int endTick) {
        var fields = new ArrayList<>(Collections.nCopies(table.counters().size(), "0"));
        if (table.period().tickCount() > 1) {
            fields.add(Integer.toString(endTick - startTick + 1));
        }
        if (calendar != null) {
            fields.add(calendar.getDate(endTick).toString());
        }
        return fields;
    }
}
