package io.tickgraph.results;

import java.io.IOException;
import java.util.List;

/** Derives the rows of a result file from one output table of the model, tick by tick. */
interface ResultTable {
    /** Receives rows in the file's order. */
    interface RowSink {
        /** {@code values} has one element per column, the tick first. It is not retained. */
        void acceptRow(long[] values) throws IOException;

        /** Accepts {@code rows} from {@code firstColumn} on, each after {@code tick}. */
        void acceptRows(int tick, RowList rows, int firstColumn) throws IOException;
    }

    /** Returns the name of the model's table that {@link #appendTick} receives. */
    String getSourceName();

    /** Returns the columns before the date. */
    List<ColumnFormat> listColumns();

    /** Returns whether the rows of {@code selection} can depend on the output of {@code firstTick..lastTick}. */
    boolean dependsOnTicks(ResultSelection selection, int firstTick, int lastTick);

    /** Returns the earliest end of a run that gives the same rows of {@code selection} as an end in {@code lastTick}. */
    int findLastSourceTick(ResultSelection selection, int lastTick);

    /** Returns the last tick up to {@code lastTick} in which the end of the run adds no row. */
    default int findLastCompleteTick(int lastTick) {
        return lastTick;
    }

    /** Ticks ascend. Those without output may be skipped. */
    void appendTick(int tick, RowSpool rows, RowSink sink) throws IOException;

    /** Passes the remaining rows of a run that ends in {@code lastTick} to {@code sink}. */
    void finishTable(int lastTick, RowSink sink) throws IOException;
}
