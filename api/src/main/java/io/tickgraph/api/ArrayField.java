package io.tickgraph.api;

import java.util.List;

/** A fixed number of values of every vertex. Each element is a {@link Field}, exported as {@code name_INDEX}. */
public record ArrayField(String name, List<Field> elements) {
    public static final int MAX_LENGTH = 1 << 16;

    public ArrayField {
        elements = List.copyOf(elements);
    }

    public int getLength() {
        return elements.size();
    }

    /** Returns the field to pass to {@link Vertex#getLong}, {@link Vertex#setLong} and the like. */
    public Field getElement(int index) {
        if (index < 0 || index >= elements.size()) {
            throw createIndexError(index);
        }
        return elements.get(index);
    }

    private IndexOutOfBoundsException createIndexError(int index) {
        return new IndexOutOfBoundsException(
                "Array field '" + name + "' has no index=" + index + "; length=" + elements.size());
    }
}
