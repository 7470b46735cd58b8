package io.tickgraph.api;

/** The immutable properties of a vertex. The object is a reused cursor and must not be retained. */
public interface VertexView {
    /** Returns the id that the vertex has in the user's data. */
    long getId();

    /** Returns the number of outgoing edges, which is the number of signals in a broadcast. */
    int getOutDegree();

    /** Returns an integer or category attribute. A real attribute is an {@link IllegalArgumentException}. */
    long getLong(VertexAttribute attribute);

    /** Returns a real attribute, or any other converted to a double. */
    double getDouble(VertexAttribute attribute);
}
