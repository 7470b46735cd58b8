package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;

/**
 * The broadcasts of a type with a {@link io.tickgraph.api.WakeFunction} whose edge function waits until it is known
 * which vertices may be updated. Every signal first adds its <b>level</b>, an upper bound of its wake probability, to
 * its target. A vertex whose draw exceeds that sum cannot be woken by these signals, and nothing observes the signals
 * of a vertex that is not updated. So deferral never changes a result, and its state is not captured.
 */
final class DeferredSignals {
    static final int MAX_LEVEL = 255;

    private static final int UNITS_PER_LEVEL = Math.ceilDiv(RandomWake.UNIT_COUNT, MAX_LEVEL);

    /** The local or the remote sources in the current tick. */
    private static final class Sources {
        final WakeLevelCache cache;
        NativeArray[] payloads = EdgeBatch.NO_PAYLOADS;
        boolean prepared;
        boolean deferred;

        Sources(WakeLevelCache cache) {
            this.cache = cache;
        }
    }

    private final Sources localSources;
    private final Sources remoteSources;
    private final SignalCounts levelSums;
    private final WakeFilter filter;
    private final IndexSet readers;

    DeferredSignals(RandomStream stream, EdgeLoop loop, GraphShard graph, NativeArena arena) {
        localSources = new Sources(new WakeLevelCache(graph, false, loop, arena));
        remoteSources = new Sources(new WakeLevelCache(graph, true, loop, arena));
        levelSums = new SignalCounts(graph.getVertexCount(), false);
        filter = new WakeFilter(new RandomWake(stream, (double) UNITS_PER_LEVEL / RandomWake.UNIT_COUNT), graph, arena);
        readers = new IndexSet(graph.getVertexCount());
    }

    /** Returns a level of at least 1. An invalid probability gets the highest, so that its signal is evaluated. */
    static int convertToLevel(double probability) {
        return probability >= 0 && probability < 0.99 ? (int) (probability * MAX_LEVEL) + 1 : MAX_LEVEL;
    }

    WakeLevelCache getCache(boolean remote) {
        return (remote ? remoteSources : localSources).cache;
    }

    /**
     * Defers the broadcasts of {@code senders} if their edges are cached, and returns whether they are. A repeated call
     * in one tick only repeats the result. The payloads must not change before {@link #evaluateSignals}.
     */
    boolean deferSenders(boolean remote, IndexSet senders, NativeArray[] payloads, Workspace workspace) {
        Sources sources = remote ? remoteSources : localSources;
        if (!sources.prepared && sources.cache.updateEdges(senders, payloads, workspace)) {
            byte[] sums = levelSums.getBytes();
            if (!hasSignals()) {
                levelSums.clearCounts(null);
            }
            levelSums.prefetchIfDense(sources.cache.getEntryCount());
            sources.cache.addLevels(sums);
            sources.payloads = payloads;
            sources.deferred = true;
        }
        sources.prepared = true;
        return sources.deferred;
    }

    boolean hasSignals() {
        return localSources.deferred || remoteSources.deferred;
    }

    /** Adds a superset of the vertices that this type wakes in {@code tick} to {@code candidates}. */
    void addWakeCandidates(int tick, Inbox inbox, IndexSet candidates) {
        filter.setTick(tick);
        long entryCount = (long) localSources.cache.getEntryCount() + remoteSources.cache.getEntryCount();
        filter.wakeAllVertices(entryCount, inbox.getNonWaking(), levelSums, candidates);
        // The sums lack the signals that were not deferred.
        inbox.addWakingTargets(candidates);
    }

    /** Delivers the deferred signals of {@code candidates}, which must include every vertex that will be updated. */
    void evaluateSignals(IndexSet candidates, EdgeEvaluator evaluator, Inbox inbox, Workspace workspace) {
        readers.clear();
        readers.addDifference(candidates, inbox.getExcluded());
        for (Sources sources : new Sources[] {localSources, remoteSources}) {
            for (int start = 0; sources.deferred && start < sources.cache.getEntryCount(); ) {
                start = sources.cache.selectEdges(start, readers, sources.payloads, workspace);
                evaluator.deliverBatch(workspace, null, inbox);
            }
        }
    }

    /** Discards the signals of the current delivery. */
    void clearSignals() {
        localSources.prepared = false;
        localSources.deferred = false;
        remoteSources.prepared = false;
        remoteSources.deferred = false;
    }
}
