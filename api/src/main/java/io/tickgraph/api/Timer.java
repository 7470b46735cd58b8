package io.tickgraph.api;

/**
 * A tick number of every vertex, initially 0. The vertex is updated in the tick that equals it. Firing does not change
 * the value.
 *
 * @param fieldIndex the index of the {@link FieldType#INT32} field that holds the value, or -1 for a derived timer
 */
public record Timer(int index, String name, int fieldIndex) {
    /** Returns whether the value is outside the digest and the export. */
    public boolean isDerived() {
        return fieldIndex < 0;
    }
}
