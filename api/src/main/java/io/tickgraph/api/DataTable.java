package io.tickgraph.api;

import java.util.List;

/**
 * A delimited table, as {@link Parameter#asTable} returns it.
 *
 * @param columnNames as written in the header; empty for a column without a name
 * @param rows at least one, without blank rows and comments
 */
public record DataTable(List<String> columnNames, List<Row> rows) {
    /** The line number counts from 1. {@code cells} has one element per column. */
    public record Row(long lineNumber, List<Cell> cells) {}

    /**
     * One field.
     *
     * @param text without quotes and surrounding whitespace
     * @param number NaN if {@code text} is no number, or if its point or comma could be a thousands separator
     */
    public record Cell(String text, double number) {}
}
