package io.tickgraph.api;

/** The type of a graph attribute or an output column. */
public enum ValueType {
    /** A signed 64-bit integer. */
    INTEGER,
    /** A double. */
    REAL,
    /** An index into a list of labels. */
    CATEGORY
}
