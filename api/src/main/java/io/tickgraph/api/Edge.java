package io.tickgraph.api;

/**
 * One direction of an edge. An undirected edge has both directions, except for a self-loop, which has one. The object
 * is a reused cursor and must not be retained.
 */
public interface Edge {
    long getSourceId();

    long getTargetId();

    /** Returns an integer or category attribute. A real attribute is an {@link IllegalArgumentException}. */
    long getLong(EdgeAttribute attribute);

    /** Returns a real attribute, or any other converted to a double. */
    double getDouble(EdgeAttribute attribute);

    /**
     * Returns {@link RandomStream#drawForEdge} for the tick in which the signal is sent. Its {@code parallelIndex} is
     * the number of edges with the same source and target that precede this one in the order of {@link Vertex#getEdge}.
     */
    long drawLong(RandomStream stream);

    /** Returns {@link #drawLong} as a uniform value in [0, 1). */
    default double drawDouble(RandomStream stream) {
        return RandomStream.toUnitInterval(drawLong(stream));
    }
}
