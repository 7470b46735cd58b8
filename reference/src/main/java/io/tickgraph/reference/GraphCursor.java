package io.tickgraph.reference;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexView;

/** Reads the id, degree and attributes of one vertex at a time. Not thread-safe. */
class GraphCursor implements VertexView {

    private final FlatGraph graph;
    private FlatGraph.Section section;
    private int vertex;

    GraphCursor(FlatGraph graph) {
        this.graph = graph;
        section = graph.getSections().getFirst();
    }

    static long decodeLong(Attribute attribute, long bits) {
        if (attribute.type() == ValueType.REAL) {
            throw new IllegalArgumentException("Attribute '" + attribute.name() + "' is real; call getDouble");
        }
        return bits;
    }

    static double decodeDouble(Attribute attribute, long bits) {
        return attribute.type() == ValueType.REAL ? Double.longBitsToDouble(bits) : (double) bits;
    }

    final void selectVertex(int newVertex) {
        if (newVertex < section.start() || newVertex >= section.end()) {
            section = graph.findSection(newVertex);
        }
        vertex = newVertex;
    }

    final int getVertex() {
        return vertex;
    }

    final FlatGraph.Section getSection() {
        return section;
    }

    final int getIndexInFile() {
        return vertex - section.start();
    }

    @Override
    public final long getId() {
        return section.file().getVertexId(getIndexInFile());
    }

    @Override
    public final int getOutDegree() {
        return section.file().getOutDegree(getIndexInFile());
    }

    @Override
    public final long getLong(VertexAttribute attribute) {
        return decodeLong(attribute, getAttributeBits(attribute));
    }

    @Override
    public final double getDouble(VertexAttribute attribute) {
        return decodeDouble(attribute, getAttributeBits(attribute));
    }

    private long getAttributeBits(VertexAttribute attribute) {
        return section.file().getVertexAttribute(attribute.index()).getLong(getIndexInFile());
    }
}
