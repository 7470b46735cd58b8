package io.tickgraph.api;

import java.util.List;

/**
 * An output that breaks {@code counters} down by the integer or category attributes {@code groupBy} of the vertex that
 * called {@link Vertex#addToCounter}. Its columns are {@code tick}, the attributes and the counters.
 */
public record CounterTable(int index, String name, List<VertexAttribute> groupBy, List<Counter> counters) {}
