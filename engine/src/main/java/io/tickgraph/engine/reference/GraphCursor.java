package io.tickgraph.engine.reference;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexView;
import io.tickgraph.graph.GraphShard;

/** Reads the id, attributes and neighbours of one vertex at a time. Not thread-safe. */
class GraphCursor implements VertexView {
    private static final int PREFETCH_VERTEX_COUNT = 64;

    private final FlatGraph graph;
    private FlatGraph.Section section;
    private int vertex;
    private int[] targets = {};

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private int prefetchSink;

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

    /**
     * Reads ahead the edges of the vertices from {@code vertices[index]} on. The loads are independent, so their cache
     * misses overlap (journal/reference-engine.md).
     */
    final void prefetchEdges(int[] vertices, int index) {
        if (index % PREFETCH_VERTEX_COUNT != 0) {
            return;
        }
        for (int next = index; next < Math.min(vertices.length, index + PREFETCH_VERTEX_COUNT); next++) {
            selectVertex(vertices[next]);
            prefetchSink += getOutDegree();
        }
        for (int next = index; next < Math.min(vertices.length, index + PREFETCH_VERTEX_COUNT); next++) {
            selectVertex(vertices[next]);
            GraphShard file = section.file();
            prefetchSink += file.getLocalTarget(file.getRowOffset(getIndexInFile()), 0)
                    + file.getLocalTarget(file.getBoundaryOffset(getIndexInFile()), 0)
                    + section.cutTargets()[section.getCutIndex(file.getOutgoingEdgeStart(getIndexInFile()))];
        }
    }

    /** Returns a reused buffer that starts with the target of each outgoing edge, in no particular order. */
    final int[] loadTargets() {
        int degree = getOutDegree();
        if (targets.length < degree) {
            targets = new int[degree];
        }
        GraphShard file = section.file();
        int index = getIndexInFile();
        int localDegree = file.getLocalDegree(index);
        long rowOffset = file.getRowOffset(index);
        for (int edge = 0; edge < localDegree; edge++) {
            targets[edge] = section.start() + file.getLocalTarget(rowOffset, edge);
        }
        int firstCutIndex = section.getCutIndex(file.getOutgoingEdgeStart(index));
        System.arraycopy(section.cutTargets(), firstCutIndex, targets, localDegree, degree - localDegree);
        return targets;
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
