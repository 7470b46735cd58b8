package io.tickgraph.scenario;

import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.TextIdNumbering;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Describes a stored graph in the types of the model API. */
final class GraphSchemas {
    private GraphSchemas() {}

    static GraphSchema convertManifest(GraphManifest manifest) {
        var vertexAttributes = new ArrayList<VertexAttribute>();
        for (Attribute attribute : manifest.schema().vertexAttributes()) {
            vertexAttributes.add(new VertexAttribute(
                    vertexAttributes.size(), attribute.name(), convertType(attribute), attribute.categories()));
        }
        var edgeAttributes = new ArrayList<EdgeAttribute>();
        for (Attribute attribute : manifest.schema().edgeAttributes()) {
            edgeAttributes.add(new EdgeAttribute(
                    edgeAttributes.size(), attribute.name(), convertType(attribute), attribute.categories()));
        }
        return new GraphSchema(
                manifest.vertexCount(),
                manifest.edgeCount(),
                manifest.schema().directed(),
                manifest.maxDegree(),
                List.copyOf(vertexAttributes),
                List.copyOf(edgeAttributes),
                manifest.hasTextIds()
                        ? Optional.of(new TextIdNumbering(manifest.textIds().reassignedNumbers()))
                        : Optional.empty());
    }

    private static ValueType convertType(Attribute attribute) {
        return switch (attribute.type()) {
            case INTEGER -> ValueType.INTEGER;
            case FLOAT -> ValueType.REAL;
            case CATEGORICAL -> ValueType.CATEGORY;
        };
    }
}
