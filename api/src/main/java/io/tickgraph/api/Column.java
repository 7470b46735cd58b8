package io.tickgraph.api;

import java.util.List;

/**
 * A column of a {@link RowTable}. A value is an integer, the index of a label, or {@link Double#doubleToLongBits} of a
 * real number.
 *
 * @param holdsVertexId whether the integers are vertex ids
 */
public record Column(String name, ValueType type, List<String> labels, boolean holdsVertexId) {
    /** The missing value of an integer or category column. */
    public static final long NULL = Long.MIN_VALUE;

    public Column(String name, ValueType type, List<String> labels) {
        this(name, type, labels, false);
    }

    public static Column ofInteger(String name) {
        return new Column(name, ValueType.INTEGER, List.of(), false);
    }

    /** Declares a column of vertex ids. A text id is written as its text, and a number without one as missing. */
    public static Column ofVertexId(String name) {
        return new Column(name, ValueType.INTEGER, List.of(), true);
    }

    public static Column ofReal(String name) {
        return new Column(name, ValueType.REAL, List.of(), false);
    }

    public static Column ofCategory(String name, List<String> labels) {
        return new Column(name, ValueType.CATEGORY, List.copyOf(labels), false);
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
