package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;

/**
 * The local or the remote senders of a count-only broadcast type. A vertex's count is a sum over the tick's senders, so
 * the inbox keeps the previous tick's counts, and only the edges of the senders that differ are visited. This is derived
 * state: a new executor starts with no previous senders and computes the same counts.
 */
final class CountedSources {
    private final GraphShard graph;
    private final boolean remote;
    private IndexSet senders;

    /** The senders whose signals the inbox's counts include. */
    private IndexSet countedSenders;

    private long signalCount;

    /** The sources are incoming groups if {@code remote}, otherwise local vertices. */
    CountedSources(GraphShard graph, boolean remote) {
        this.graph = graph;
        this.remote = remote;
        int sourceCount = remote ? graph.getGroupCount() : graph.getVertexCount();
        senders = new IndexSet(sourceCount);
        countedSenders = new IndexSet(sourceCount);
    }

    /** Returns the senders of the next delivery, to which the caller adds. */
    IndexSet getSenders() {
        return senders;
    }

    /** Delivers a signal along each edge of {@link #getSenders}, clears that set and returns the number of signals. */
    long deliverSignals(Inbox inbox, Workspace workspace) {
        countedSenders.listDifference(senders, workspace.senders);
        changeCounts(-1, inbox, workspace);
        senders.listDifference(countedSenders, workspace.senders);
        changeCounts(1, inbox, workspace);
        IndexSet recycled = countedSenders;
        countedSenders = senders;
        senders = recycled;
        senders.clear();
        return signalCount;
    }

    private void changeCounts(int delta, Inbox inbox, Workspace workspace) {
        IndexList sources = workspace.senders;
        EdgeBatch batch = workspace.edges;
        int rowCapacity = remote ? EdgeBatch.TARGET_GROUP_COUNT : EdgeBatch.TARGET_ROW_COUNT;
        for (int first = 0; first < sources.getSize(); first += rowCapacity) {
            batch.reset(remote, rowCapacity, 0);
            batch.appendSources(sources.getValues(), first, Math.min(rowCapacity, sources.getSize() - first));
            batch.loadEdges(graph);
            inbox.changeCounts(batch, delta);
            signalCount += (long) delta * batch.targetCount;
        }
    }
}
