package io.tickgraph.api;

import java.util.List;

/**
 * A node of the scenario's parameter tree. The conversions throw {@link #createError} if the node is absent or has
 * another kind. After {@link Model#configure}, a key that was never passed to {@link #get} is reported as unknown.
 */
public interface Parameter {
    /** The kind of a node; {@code ABSENT} for a key that the scenario does not set. */
    enum Kind {
        ABSENT,
        BOOLEAN,
        INTEGER,
        REAL,
        STRING,
        LIST,
        TABLE
    }

    Kind getKind();

    /** Returns the child {@code key} of a table and marks it as read. It is absent if this node or the key is. */
    Parameter get(String key);

    /** Returns the keys of a table in ascending order, without marking them as read; empty if the node is absent. */
    List<String> getKeys();

    /** Returns the elements of a list; empty if the node is absent. */
    List<Parameter> asList();

    boolean asBoolean();

    long asLong();

    /** Returns an integer or a finite real number. */
    double asDouble();

    String asString();

    /**
     * Parses a string, usually the content of a key that ends in {@code _file}, as a delimited table. Its header is the
     * first line that has one of {@code knownColumnNames}, in any letter case.
     */
    default DataTable asTable(List<String> knownColumnNames) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement asTable");
    }

    /**
     * Refuses a {@code tick} in this node's value that is after the run and could be a date near it, such as 20200316 or a
     * spreadsheet's serial number. {@link TickCalendar#parseTickIn} calls it.
     */
    default void checkTickNumber(long tick) {}

    /** Returns an exception whose message has this node's file, line and key path, followed by {@code cause}. */
    InvalidInputException createError(String cause);

    /** Returns the origin of the {@code [model]} table. Other nodes have {@link ScenarioHistory#NEW_RUN}. */
    default ScenarioHistory getHistory() {
        return ScenarioHistory.NEW_RUN;
    }

    default boolean isPresent() {
        return getKind() != Kind.ABSENT;
    }

    /** Returns an integer in {@code min..max} inclusive. */
    default long asLongIn(long min, long max) {
        long value = asLong();
        if (value < min || value > max) {
            throw createError("expected an integer in " + min + ".." + max + ", found " + value);
        }
        return value;
    }

    default long asLongIn(long min, long max, long defaultValue) {
        return isPresent() ? asLongIn(min, max) : defaultValue;
    }

    default int asIntIn(int min, int max) {
        return (int) asLongIn(min, max);
    }

    default int asIntIn(int min, int max, int defaultValue) {
        return isPresent() ? asIntIn(min, max) : defaultValue;
    }

    /** Returns a number in {@code min..max} inclusive. */
    default double asDoubleIn(double min, double max) {
        double value = asDouble();
        if (value < min || value > max) {
            throw createError("expected a number between " + min + " and " + max + ", found " + value);
        }
        return value;
    }

    default double asDoubleIn(double min, double max, double defaultValue) {
        return isPresent() ? asDoubleIn(min, max) : defaultValue;
    }

    default boolean asBooleanOr(boolean defaultValue) {
        return isPresent() ? asBoolean() : defaultValue;
    }

    default String asStringOr(String defaultValue) {
        return isPresent() ? asString() : defaultValue;
    }
}
