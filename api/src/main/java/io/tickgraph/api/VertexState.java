package io.tickgraph.api;

/** The attributes and fields of a vertex, for reading only. */
public interface VertexState extends VertexView {
    /** Returns an integer or enumeration field, sign-extended if its type is signed. */
    long getLong(Field field);

    /** Returns a {@link FieldType#DOUBLE} field. */
    double getDouble(Field field);

    int getTimer(Timer timer);
}
