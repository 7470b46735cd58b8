package io.tickgraph.engine.results;

import io.tickgraph.api.TickCalendar;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last column of each result table. Without a calendar, there is none. */
record DateColumn(@Nullable TickCalendar calendar) {
    static final DateColumn NONE = new DateColumn(null);

    List<TableColumn> appendColumn(List<TableColumn> columns) {
        return calendar == null
                ? columns
                : Stream.concat(columns.stream(), Stream.of(new TableColumn("date", TableColumn.SqlType.VARCHAR)))
                        .toList();
    }

    void writeDate(CsvWriter csv, int tick) {
        if (calendar != null) {
            csv.writeEncoded(calendar.getDate(tick).toString());
        }
    }

    /** Returns the end of a select list, in which {@code tickExpression} is the tick. */
    String formatSql(String tickExpression) {
        return calendar == null
                ? ""
                : ", DATE '%s' + %s // %s AS date"
                        .formatted(calendar.startDate(), tickExpression, calendar.ticksPerDay());
    }
}
