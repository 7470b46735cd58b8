package io.tickgraph.results;

import io.tickgraph.api.TickCalendar;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last column of each result table. Without a calendar, there is none. */
record DateColumn(@Nullable TickCalendar calendar) {
    static final DateColumn NONE = new DateColumn(null);

    private static final TableColumn COLUMN = new TableColumn("date", TableColumn.SqlType.VARCHAR);

    List<TableColumn> appendColumn(List<TableColumn> columns) {
        return calendar == null
                ? columns
                : Stream.concat(columns.stream(), Stream.of(COLUMN)).toList();
    }

    void writeDate(CsvWriter csv, int tick) {
        if (calendar != null) {
            csv.writeEncoded(calendar.getDate(tick).toString());
        }
    }

    /** The value of the date column is the tick. */
    List<ColumnFormat> appendFormat(List<ColumnFormat> columns) {
        return calendar == null
                ? columns
                : Stream.concat(
                                columns.stream(),
                                Stream.of(ColumnFormat.ofTexts(
                                        COLUMN,
                                        tick -> calendar.getDate((int) tick).toString())))
                        .toList();
    }
}
