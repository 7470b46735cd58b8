package io.tickgraph.graph.importer;

/** The values of {@code --ids}. */
public enum IdType {
    /** Every id is an integer in 0..2^63-1, and all spellings of a number are one id. */
    INTEGER,
    /** Every non-empty field is an id, and different spellings are different ids. */
    TEXT
}
