package io.tickgraph.graph.table;

/** What a file's format states about the fields of a column. */
public enum ColumnType {
    /** Text of unknown type, in which a point is a decimal point. */
    UNTYPED,
    /** Text of unknown type with a delimiter that decimal-comma locales use, so a point may separate thousands. */
    UNTYPED_LOCALIZED,
    /** Text, even if it looks like a number. */
    STRING,
    /** Exact numbers with a fixed count of fraction digits. */
    DECIMAL,
    /** 32-bit floating-point numbers, which round integers above 2^24. */
    FLOAT32,
    /** Durations or periods as integers in a unit that the writer chose, such as nanoseconds or months. */
    ENCODED_TIME,
    /** Any other declared type, formatted independently of a locale. */
    OTHER;

    public boolean isUntyped() {
        return this == UNTYPED || this == UNTYPED_LOCALIZED;
    }
}
