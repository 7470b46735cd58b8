package io.tickgraph.graph;

/** The interpretation of an attribute's 64-bit values. */
public enum AttributeType {
    /** A signed integer. */
    INTEGER,
    /** The result of {@link Double#doubleToLongBits}. */
    FLOAT,
    /** An index into {@link Attribute#categories()}. */
    CATEGORICAL
}
