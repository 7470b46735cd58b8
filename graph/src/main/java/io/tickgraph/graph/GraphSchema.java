package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import java.util.HashSet;
import java.util.List;

/** A graph's directedness and attributes. An attribute is addressed by its index in its list. */
public record GraphSchema(boolean directed, List<Attribute> vertexAttributes, List<Attribute> edgeAttributes) {
    /** The conventional name of the floating-point edge attribute that holds edge weights. */
    public static final String WEIGHT = "weight";

    /** The conventional name of the categorical edge attribute that holds contact layers. */
    public static final String LAYER = "layer";

    public GraphSchema {
        vertexAttributes = copyDistinct(vertexAttributes);
        edgeAttributes = copyDistinct(edgeAttributes);
    }

    /** Returns the index of the vertex attribute {@code name}, or -1 if there is none. */
    public int findVertexAttribute(String name) {
        return findAttribute(vertexAttributes, name);
    }

    /** Returns the index of the edge attribute {@code name}, or -1 if there is none. */
    public int findEdgeAttribute(String name) {
        return findAttribute(edgeAttributes, name);
    }

    private static int findAttribute(List<Attribute> attributes, String name) {
        return attributes.stream().map(Attribute::name).toList().indexOf(name);
    }

    private static List<Attribute> copyDistinct(List<Attribute> attributes) {
        var names = new HashSet<String>();
        for (Attribute attribute : attributes) {
            checkInput(names.add(attribute.name()), "Attribute '%s' is declared twice", attribute.name());
        }
        return List.copyOf(attributes);
    }
}
