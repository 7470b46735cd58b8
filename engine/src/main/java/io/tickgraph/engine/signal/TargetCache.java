package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;

/**
 * A contiguous copy of the targets of the sources that keep broadcasting a signal without words. Every signal is still
 * applied in every tick, but by one sequential scan: only a new source costs cache misses in the graph. The cache never
 * changes a result and is not captured.
 */
final class TargetCache {
    /** Above one sender per this many sources, the graph is read almost sequentially and a copy only costs memory. */
    private static final int MIN_SOURCES_PER_SENDER = 3;

    private final GraphShard graph;
    private final boolean remote;
    private final int maxSenderCount;
    private final CachedTargets targets;

    /** The senders of the previous delivery. If {@link #populated}, exactly these have cached targets. */
    private final IndexSet previousSenders;

    private boolean populated;

    /** Creates a cache of incoming groups if {@code remote}, otherwise of local rows. */
    TargetCache(GraphShard graph, boolean remote, NativeArena arena) {
        this.graph = graph;
        this.remote = remote;
        int sourceCount = remote ? graph.getGroupCount() : graph.getVertexCount();
        maxSenderCount = SignalCounts.hasPadding(graph.getVertexCount()) ? sourceCount / MIN_SOURCES_PER_SENDER : 0;
        targets = remote ? new FlatTargets(graph, arena) : new ChunkedTargets(graph, arena);
        previousSenders = new IndexSet(sourceCount);
    }

    /** Delivers a signal along each edge of {@code senders} and returns the number of signals. */
    long deliverSignals(IndexSet senders, Inbox inbox, Workspace workspace) {
        IndexList loadedSources = workspace.senders;
        int senderCount = previousSenders.replaceMembers(senders, loadedSources);
        boolean usesCache = 2 * loadedSources.getSize() < senderCount && senderCount <= maxSenderCount;
        if (!usesCache || !populated) {
            senders.listMembers(loadedSources);
            targets.clear();
        }
        populated = usesCache;
        return usesCache
                ? targets.deliverSignals(senders, loadedSources, inbox, workspace)
                : deliverUncached(loadedSources, inbox, workspace.edges);
    }

    private long deliverUncached(IndexList sources, Inbox inbox, EdgeBatch batch) {
        long signalCount = 0;
        for (int first = 0; first < sources.getSize(); first += batch.rowCount) {
            batch.selectSources(remote, sources, first, EdgeBatch.NO_PAYLOADS);
            batch.loadEdges(graph);
            inbox.deliverBatch(batch);
            signalCount += batch.targetCount;
        }
        return signalCount;
    }
}
