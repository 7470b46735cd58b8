package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;

/** Finds the edges along which given vertices receive broadcasts. All signal types of a shard share it. */
final class IncomingEdges {
    private final ShardTopology topology;
    private final GraphShard graph;

    /** Unused in an undirected graph, where a vertex's row has the same edges, in the same order of parallel ones. */
    private final ReverseIndex localIndex;

    private final ReverseIndex remoteIndex;

    IncomingEdges(ShardTopology topology, ShardState state, NativeArena arena) {
        this.topology = topology;
        graph = topology.getGraph();
        localIndex = new ReverseIndex(graph, false, state, arena);
        remoteIndex = new ReverseIndex(graph, true, state, arena);
    }

    ShardTopology getTopology() {
        return topology;
    }

    /**
     * Fills {@code workspace.edges} with the edges from {@code broadcasts} to the next block of {@code recipients} from
     * {@code first}. A row has the parallel edges of one pair. Returns each edge's index into {@code recipients}.
     */
    int[] findSignals(Broadcasts broadcasts, IndexList recipients, int first, Workspace workspace) {
        EdgeBatch neighbors = workspace.neighbors;
        neighbors.selectSources(false, recipients, first, EdgeBatch.NO_PAYLOADS);
        ReverseIndex index = broadcasts.remote() ? remoteIndex : topology.isDirected() ? localIndex : null;
        if (index == null) {
            neighbors.loadEdges(graph);
        } else {
            index.loadSources(neighbors, workspace);
        }
        int count = neighbors.selectTargets(broadcasts.sources(), 1, workspace.positions);
        EdgeBatch signals = workspace.edges;
        signals.resetRows(broadcasts.remote(), count, broadcasts.payloads().length);
        int[] recipientIndexes = workspace.sources.resize(count);
        reverseEdges(neighbors, workspace.positions, signals, first, recipientIndexes);
        if (index != null) {
            index.findFirstEdges(signals);
        }
        signals.loadPayloads(broadcasts.payloads());
        return recipientIndexes;
    }

    /** Fills {@code signals} with the opposite direction of the edges at {@code positions} of {@code neighbors}. */
    private static void reverseEdges(
            EdgeBatch neighbors, IndexList positions, EdgeBatch signals, int firstRecipient, int[] recipientIndexes) {
        int[] values = positions.getValues();
        int recipient = 0;
        int rowCount = 0;
        long previousPair = -1;
        for (int edge = 0; edge < positions.getSize(); edge++) {
            int position = values[edge];
            while (neighbors.rowStarts[recipient + 1] <= position) {
                recipient++;
            }
            int source = neighbors.targets[position];
            long pair = ((long) recipient << Integer.SIZE) | source;
            if (pair != previousPair) {
                previousPair = pair;
                signals.sources[rowCount] = source;
                signals.firstEdges[rowCount] =
                        neighbors.firstEdges[recipient] + position - neighbors.rowStarts[recipient];
                rowCount++;
            }
            signals.rowStarts[rowCount] = edge + 1;
            signals.targetRows[edge] = rowCount - 1;
            signals.targets[edge] = neighbors.sources[recipient];
            recipientIndexes[edge] = firstRecipient + recipient;
        }
        signals.rowCount = rowCount;
        signals.targetCount = positions.getSize();
    }
}
