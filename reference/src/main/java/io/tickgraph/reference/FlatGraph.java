package io.tickgraph.reference;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.OutEdgeCursor;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Numbers the vertices of all graph files consecutively. Edges stay in the memory-mapped files, so their number is not
 * limited; only the targets of edges between files are resolved, by user id, and held on the heap.
 */
final class FlatGraph {
    private static final int MAX_VERTEX_COUNT = 2_000_000_000;

    /** The vertices {@code start..end-1}, ascending by id. {@code cutTargets} is indexed by outgoing cut edge. */
    record Section(GraphShard file, int start, int end, int[] cutTargets) {
        int getCutIndex(int edge) {
            return edge - file.getLocalEdgeCount() - file.getIncomingEdgeCount();
        }
    }

    private final int vertexCount;
    private final List<Section> sections;
    private final NavigableMap<Integer, Section> sectionsByStart = new TreeMap<>();

    FlatGraph(Graph graph) {
        if (graph.getManifest().vertexCount() > MAX_VERTEX_COUNT) {
            throw new InvalidInputException("The reference engine supports " + MAX_VERTEX_COUNT
                    + " vertices, but the graph has " + graph.getManifest().vertexCount());
        }
        List<GraphShard> files = graph.getShards();
        int[] starts = new int[files.size() + 1];
        for (int index = 0; index < files.size(); index++) {
            starts[index + 1] = starts[index] + files.get(index).getVertexCount();
        }
        vertexCount = starts[files.size()];
        sections = files.parallelStream()
                .map(file -> createSection(graph, file, starts))
                .toList();
        // An empty section is replaced by the next one, which has the same start.
        sections.forEach(section -> sectionsByStart.put(section.start(), section));
    }

    int getVertexCount() {
        return vertexCount;
    }

    List<Section> getSections() {
        return sections;
    }

    boolean containsId(long id) {
        return sections.stream().anyMatch(section -> section.file().findVertex(id) >= 0);
    }

    Section findSection(int vertex) {
        return Objects.requireNonNull(sectionsByStart.floorEntry(vertex)).getValue();
    }

    private static Section createSection(Graph graph, GraphShard file, int[] starts) {
        int index = file.getShardIndex();
        // The extra element makes the first cut index of every vertex readable.
        var section = new Section(file, starts[index], starts[index + 1], new int[file.getOutgoingEdgeCount() + 1]);
        var edges = new OutEdgeCursor(file);
        for (int vertex = 0; vertex < file.getVertexCount(); vertex++) {
            edges.resetToVertex(vertex);
            while (edges.advanceEdge()) {
                if (!edges.isLocal()) {
                    int target = graph.getShard(edges.getTargetShard()).findVertex(edges.getTargetId());
                    if (target < 0) {
                        throw new InvalidInputException("The graph is corrupt: an edge leads to vertex id "
                                + edges.getTargetId() + ", which is not in shard " + edges.getTargetShard());
                    }
                    section.cutTargets()[section.getCutIndex(edges.getEdge())] =
                            starts[edges.getTargetShard()] + target;
                }
            }
        }
        return section;
    }
}
