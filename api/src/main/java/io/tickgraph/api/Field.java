package io.tickgraph.api;

import java.util.List;

/**
 * A mutable value of every vertex, covered by the digest and the export.
 *
 * @param index the position in declaration order, which is the field index of the digest
 * @param labels for an enumeration, the exported text of each value; otherwise empty
 * @param holdsVertexId see {@link ModelBuilder#addVertexIdField}
 */
public record Field(int index, String name, FieldType type, List<String> labels, boolean holdsVertexId) {
    public Field(int index, String name, FieldType type, List<String> labels) {
        this(index, name, type, labels, false);
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
