package io.tickgraph.reference;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.TickView;
import io.tickgraph.graph.OutEdgeCursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One outgoing edge of the current vertex of {@code source}, addressed in canonical order. Not thread-safe. */
class EdgeCursor implements Edge {
    private final GraphCursor source;
    private final TickView tickView;
    private int loadedVertex = -1;
    private int degree;
    private int loadedCount;
    private @Nullable OutEdgeCursor edges;
    private int[] targets = {};
    private long[] targetIds = {};
    private int[] attributeRows = {};
    private int[] parallelIndexes = {};
    private int edgeIndex;

    EdgeCursor(GraphCursor source, TickView tickView) {
        this.source = source;
        this.tickView = tickView;
    }

    final void selectEdge(int newEdgeIndex) {
        if (loadedVertex != source.getVertex()) {
            beginVertex();
        }
        edgeIndex = Objects.checkIndex(newEdgeIndex, degree);
        loadEdges(Objects.requireNonNull(edges));
    }

    final int getTarget() {
        return targets[edgeIndex];
    }

    @Override
    public final long getSourceId() {
        return source.getId();
    }

    @Override
    public final long getTargetId() {
        return targetIds[edgeIndex];
    }

    @Override
    public final long getLong(EdgeAttribute attribute) {
        return GraphCursor.decodeLong(attribute, getAttributeBits(attribute));
    }

    @Override
    public final double getDouble(EdgeAttribute attribute) {
        return GraphCursor.decodeDouble(attribute, getAttributeBits(attribute));
    }

    @Override
    public final long drawLong(RandomStream stream) {
        return stream.drawForEdge(getSourceId(), getTargetId(), parallelIndexes[edgeIndex], tickView.getTick());
    }

    private long getAttributeBits(EdgeAttribute attribute) {
        return source.getSection().file().getEdgeAttribute(attribute.index()).getLong(attributeRows[edgeIndex]);
    }

    private void beginVertex() {
        loadedVertex = source.getVertex();
        degree = source.getOutDegree();
        if (degree > targets.length) {
            targets = new int[degree];
            targetIds = new long[degree];
            attributeRows = new int[degree];
            parallelIndexes = new int[degree];
        }
        edges = new OutEdgeCursor(source.getSection().file());
        edges.resetToVertex(source.getIndexInFile());
        loadedCount = 0;
    }

    /** Loads the edges up to the selected one. */
    private void loadEdges(OutEdgeCursor edges) {
        FlatGraph.Section section = source.getSection();
        while (loadedCount <= edgeIndex && edges.advanceEdge()) {
            int index = loadedCount++;
            targets[index] = edges.isLocal()
                    ? section.start() + edges.getLocalTarget()
                    : section.cutTargets()[section.getCutIndex(edges.getEdge())];
            targetIds[index] = edges.getTargetId();
            attributeRows[index] = edges.getEdge();
            parallelIndexes[index] =
                    index > 0 && targets[index - 1] == targets[index] ? parallelIndexes[index - 1] + 1 : 0;
        }
    }
}
