package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable node of a scenario's syntax tree. */
sealed interface Node {
    int MAX_DEPTH = 64;

    /** Returns the origin for error messages: {@code file:line}, a {@code --set} argument or a file name. */
    String location();

    /** {@code value} is a Boolean, a Long, a finite Double, a String, or null for a JSON null. */
    record Scalar(@Nullable Object value, String location) implements Node {}

    record Array(List<Node> elements, String location) implements Node {
        public Array {
            elements = List.copyOf(elements);
        }
    }

    record Table(SortedMap<String, Node> entries, String location) implements Node {
        public Table {
            entries = Collections.unmodifiableSortedMap(entries);
        }

        static Table createEmpty(String location) {
            return new Table(new TreeMap<>(), location);
        }

        Table withEntry(String key, Node value) {
            var copy = new TreeMap<>(entries);
            copy.put(key, value);
            return new Table(copy, location);
        }

        Table withoutEntry(String key) {
            var copy = new TreeMap<>(entries);
            copy.remove(key);
            return new Table(copy, location);
        }
    }

    default InvalidInputException createError(String cause) {
        return new InvalidInputException(location() + ": " + cause);
    }

    static void checkDepth(int depth, String location) {
        if (depth > MAX_DEPTH) {
            throw new InvalidInputException(location + ": tables and arrays are nested deeper than " + MAX_DEPTH);
        }
    }

    static Scalar createReal(double value, String location) {
        if (!Double.isFinite(value)) {
            throw new InvalidInputException(location + ": expected a finite number, found " + value);
        }
        return new Scalar(value, location);
    }
}
