package io.tickgraph.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The declarations of a model that determine the columns of its result files. A cluster stores them with each run. */
public interface ResultSchema {
    List<Field> fields();

    List<Counter> counters();

    List<RowTable> rowTables();

    List<CounterTable> counterTables();

    @Nullable
    TickCalendar calendar();
}
