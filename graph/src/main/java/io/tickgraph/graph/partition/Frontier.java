package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.IntPredicate;

/** The nodes adjacent to a growing shard, ordered by the fraction of their edges that lead into it. */
final class Frontier {
    private final LevelGraph graph;
    private final IntPredicate isAvailable;
    private final NodeQueue queue = new NodeQueue();
    private final Int2LongOpenHashMap connections = new Int2LongOpenHashMap();
    private final NeighborList neighbors = new NeighborList();

    /** Creates an empty frontier. {@code isAvailable} must be false for the nodes of the shard. */
    Frontier(LevelGraph graph, IntPredicate isAvailable) {
        this.graph = graph;
        this.isAvailable = isAvailable;
    }

    /** Accounts for the edges of {@code node}, which has joined the shard. */
    void addNeighbors(int node) {
        graph.readNeighbors(node, neighbors);
        for (int index = 0; index < neighbors.getSize(); index++) {
            int neighbor = neighbors.getKey(index);
            if (isAvailable.test(neighbor)) {
                long connection = connections.addTo(neighbor, neighbors.getWeight(index)) + neighbors.getWeight(index);
                queue.addNode(neighbor, -connection / (double) graph.getLoads().degreeSums()[neighbor]);
            }
        }
    }

    /** Returns the best available node that satisfies {@code filter}, or -1. Discards the better ones. */
    int removeBestNode(IntPredicate filter) {
        while (!queue.isEmpty()) {
            int node = queue.removeNode();
            if (isAvailable.test(node) && filter.test(node)) {
                return node;
            }
        }
        return -1;
    }
}
