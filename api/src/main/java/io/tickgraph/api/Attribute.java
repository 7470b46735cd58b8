package io.tickgraph.api;

import java.util.List;

/** An immutable column of the graph. */
public sealed interface Attribute permits VertexAttribute, EdgeAttribute {
    /** Returns the position among the graph's vertex attributes or edge attributes. */
    int index();

    String name();

    ValueType type();

    /** Returns the labels of a {@link ValueType#CATEGORY} attribute, indexed by value; otherwise an empty list. */
    List<String> labels();
}
