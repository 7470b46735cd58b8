package io.tickgraph.api;

import java.util.List;
import java.util.Optional;

/**
 * The properties of a graph that do not depend on its sharding.
 *
 * @param maxDegree an upper bound on the number of edges that lead to one vertex
 * @param textIds present if the user's ids are text; a model then sees each id as its number
 */
public record GraphSchema(
        long vertexCount,
        long edgeCount,
        boolean directed,
        long maxDegree,
        List<VertexAttribute> vertexAttributes,
        List<EdgeAttribute> edgeAttributes,
        Optional<TextIdNumbering> textIds) {
    /** Describes a graph with integer ids. */
    public GraphSchema(
            long vertexCount,
            long edgeCount,
            boolean directed,
            long maxDegree,
            List<VertexAttribute> vertexAttributes,
            List<EdgeAttribute> edgeAttributes) {
        this(vertexCount, edgeCount, directed, maxDegree, vertexAttributes, edgeAttributes, Optional.empty());
    }

    public Optional<VertexAttribute> findVertexAttribute(String name) {
        return findAttribute(vertexAttributes, name);
    }

    public Optional<EdgeAttribute> findEdgeAttribute(String name) {
        return findAttribute(edgeAttributes, name);
    }

    private static <A extends Attribute> Optional<A> findAttribute(List<A> attributes, String name) {
        return attributes.stream()
                .filter(attribute -> attribute.name().equals(name))
                .findFirst();
    }
}
