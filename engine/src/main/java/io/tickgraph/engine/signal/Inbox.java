package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomWake;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The signals of one type that the vertices of a shard receive in a tick, and the vertices' wake flags. */
public final class Inbox {
    /** With more than one signal per this many vertices, scanning all counts is cheaper than recording the targets. */
    private static final int DENSE_RATIO = 32;

    private final SignalType type;
    private final int vertexCount;
    private final SignalCounts counts;
    private final WordAccumulator[] accumulators;
    private final @Nullable SignalLists lists;
    private final @Nullable WakeFilter wakeFilter;
    private final IndexSet nonWaking;

    /** The vertices with a positive count. It is incomplete in dense mode. */
    private final IndexSet targets;

    /** The vertices that can read their signals. In dense mode it includes vertices without any. */
    private final IndexSet recipients;

    /** The vertices that cannot be recipients. */
    private final IndexSet excluded;

    private final Int2ObjectOpenHashMap<ModelException> failures = new Int2ObjectOpenHashMap<>();

    /** Includes the padding of chunks. */
    private long signalCount;

    Inbox(SignalType type, GraphShard graph, long maxDegree, NativeArena arena) {
        this.type = type;
        vertexCount = graph.getVertexCount();
        counts = new SignalCounts(vertexCount, PayloadFormat.isCountOnly(type));
        accumulators = type.combiners().stream()
                .map(combiner -> new WordAccumulator(combiner, maxDegree, vertexCount, arena))
                .toArray(WordAccumulator[]::new);
        lists = type.combined() ? null : new SignalLists(graph, type, arena);
        RandomWake randomWake = type.randomWake();
        wakeFilter = randomWake == null ? null : new WakeFilter(randomWake, graph, arena);
        nonWaking = new IndexSet(vertexCount);
        targets = new IndexSet(vertexCount);
        recipients = new IndexSet(vertexCount);
        excluded = type.wakingOnly() ? nonWaking : new IndexSet(vertexCount);
    }

    public void setWakeFlag(int vertex, boolean wakes) {
        if (wakes) {
            nonWaking.remove(vertex);
        } else {
            nonWaking.add(vertex);
        }
    }

    public int getSignalCount(int vertex) {
        checkFailure(vertex);
        return recipients.contains(vertex) ? counts.getCount(vertex) : 0;
    }

    public long getCombined(int vertex, int wordIndex) {
        if (lists != null) {
            throw new IllegalArgumentException("Signal type '" + type.name() + "' is uncombined; use getSignalWord");
        }
        checkFailure(vertex);
        return accumulators[wordIndex].getCombined(vertex, recipients.contains(vertex));
    }

    public long getSignalWord(int vertex, int signalIndex, int wordIndex) {
        return getLists()
                .getElement(
                        vertex,
                        getSignalCount(vertex),
                        signalIndex,
                        Objects.checkIndex(wordIndex, type.wordCount()) + 1);
    }

    public long getSignalSourceId(int vertex, int signalIndex) {
        return getLists().getElement(vertex, getSignalCount(vertex), signalIndex, 0);
    }

    IndexSet getNonWaking() {
        return nonWaking;
    }

    IndexSet getExcluded() {
        return excluded;
    }

    void deliverBatch(EdgeBatch batch) {
        // This also checks the bounds of the targets, which the off-heap structures rely on.
        counts.incrementAll(batch.targets, batch.targetCount);
        signalCount += batch.targetCount;
        if (!isDense()) {
            for (int position = 0; position < batch.targetCount; position++) {
                targets.add(batch.targets[position]);
            }
        }
        for (int word = 0; word < accumulators.length; word++) {
            accumulators[word].combineBatch(batch, word, accumulators.length);
        }
        if (lists != null) {
            lists.appendBatch(batch);
        }
    }

    /** Delivers the output of an edge function, with each signal's wake probability in units. */
    void deliverEvaluated(EdgeBatch batch, int[] wakeUnits) {
        deliverBatch(batch);
        if (wakeFilter != null) {
            wakeFilter.addUnits(batch.targets, wakeUnits, batch.targetCount);
        }
    }

    /**
     * Gives each vertex of an empty inbox the payloads of its local neighbors, and returns the number of signals.
     * Unlike a push, this only reads at random, and writes sequentially. The graph must be undirected.
     *
     * @param senders null if every vertex with an edge sends
     */
    long pullFromNeighbors(GraphShard graph, @Nullable IndexSet senders, NativeArray[] payloads, Workspace workspace) {
        signalCount = counts.countNeighbors(graph, senders);
        for (int word = 0; !isDense() && word < targets.getWordCount(); word++) {
            targets.addWord(word, counts.findNonZero(word));
        }
        for (int word = 0; word < accumulators.length; word++) {
            accumulators[word].pullWords(graph, senders, payloads[word], workspace);
        }
        return signalCount;
    }

    /** Prefetches what {@code expectedCount} scattered signals would load. */
    void prefetchCounts(int expectedCount) {
        counts.prefetchIfDense(expectedCount);
    }

    /** Delivers count-only signals to the targets of chunks. {@link #drainPaddingCount} must follow the last call. */
    void deliverChunks(long address, int chunkCount) {
        counts.incrementChunks(address, chunkCount);
        int length = chunkCount * ChunkList.CHUNK_LENGTH;
        signalCount += length;
        for (int index = 0; !isDense() && index < length; index++) {
            int target = counts.getPackedTarget(address, index);
            if (target < vertexCount) {
                targets.add(target);
            }
        }
    }

    /** Returns how many elements of the delivered chunks were padding instead of signals. */
    long drainPaddingCount() {
        return counts.drainPadding();
    }

    /** Delivers a batch in which each edge stands for {@code multiplicity} signals that the sender has combined. */
    void deliverPartial(EdgeBatch batch, int multiplicity) {
        ByteReader.checkFormat(
                PayloadFormat.combinesPayloads(type) && multiplicity > 0,
                "a partial result is invalid for its signal type");
        deliverBatch(batch);
        for (int position = 0; position < batch.targetCount; position++) {
            counts.addCount(batch.targets[position], multiplicity - 1);
        }
    }

    /** Adds the vertices that the delivered signals wake to {@code activeVertices}. */
    void wakeRecipients(int tick, IndexSet activeVertices) {
        addWokenVertices(tick, activeVertices);
        if (!failures.isEmpty()) {
            var wokenVertices = new IndexSet(vertexCount);
            addWokenVertices(tick, wokenVertices);
            for (int vertex : failures.keySet().toIntArray()) {
                if (type.findWakeFunction() == null || wokenVertices.contains(vertex)) {
                    checkFailure(vertex);
                }
            }
        }
    }

    void recordFailure(int vertex, ModelException failure) {
        failures.putIfAbsent(vertex, failure);
    }

    private void checkFailure(int vertex) {
        if (!failures.isEmpty() && recipients.contains(vertex) && failures.containsKey(vertex)) {
            throw failures.get(vertex);
        }
    }

    private void addWokenVertices(int tick, IndexSet activeVertices) {
        if (signalCount == 0) {
            return;
        }
        if (wakeFilter != null) {
            wakeFilter.setTick(tick);
        }
        if (!isDense()) {
            recipients.addDifference(targets, excluded);
            for (int word = targets.findNextWord(0);
                    word < targets.getWordCount();
                    word = targets.findNextWord(word + 1)) {
                wakeTargets(word, targets.getWord(word), activeVertices);
            }
            return;
        }
        recipients.setComplement(excluded);
        if (wakeFilter == null) {
            addWakingTargets(activeVertices);
        } else {
            wakeFilter.wakeAllVertices(signalCount, nonWaking, counts, activeVertices);
        }
    }

    /** Adds the vertices with a signal whose wake flag is on to {@code vertices}. */
    void addWakingTargets(IndexSet vertices) {
        vertices.addDifference(targets, nonWaking);
        for (int word = 0; isDense() && word < targets.getWordCount(); word++) {
            vertices.addWord(word, counts.findNonZero(word) & ~nonWaking.getWord(word));
        }
    }

    /** Returns whether {@link #openInbox} has anything to do. */
    boolean hasListedSignals() {
        return signalCount > 0 && lists != null;
    }

    /** Makes the signals readable for {@code activeVertices}, which must be final. */
    void openInbox(IndexSet activeVertices, IndexList scratch) {
        if (signalCount > 0 && lists != null) {
            recipients.retainAll(activeVertices);
            recipients.listMembers(scratch);
            lists.groupByTarget(recipients, scratch, counts);
        }
    }

    /** Prefetches the signals of {@code count} vertices. */
    void prefetchVertices(int[] vertices, int count) {
        if (signalCount > 0) {
            counts.prefetchChecksum = counts.prefetchCounts(vertices, count)
                    + (lists == null ? 0 : lists.prefetchStarts(vertices, count));
        }
    }

    /** Ends the visibility of the signals. */
    void closeInbox() {
        if (signalCount == 0) {
            return;
        }
        recipients.clear();
        if (lists != null) {
            lists.clear();
        }
    }

    /** Resets counts and words. It runs just before a delivery, which then finds them in the cache. */
    void clearAccumulators(IndexList scratch) {
        if (signalCount == 0) {
            return;
        }
        IndexList modified = null;
        if (!isDense()) {
            targets.listMembers(scratch);
            modified = scratch;
        }
        counts.clearCounts(modified);
        if (wakeFilter != null) {
            wakeFilter.clearUnits(modified);
        }
        for (WordAccumulator accumulator : accumulators) {
            accumulator.clearWords(modified);
        }
        targets.clear();
        failures.clear();
        signalCount = 0;
    }

    private void wakeTargets(int wordIndex, long targetBits, IndexSet activeVertices) {
        long candidates = targetBits & ~nonWaking.getWord(wordIndex);
        activeVertices.addWord(
                wordIndex, wakeFilter == null ? candidates : wakeFilter.selectVertices(wordIndex, candidates, counts));
    }

    private boolean isDense() {
        return signalCount > vertexCount / DENSE_RATIO;
    }

    private SignalLists getLists() {
        if (lists == null) {
            throw new IllegalArgumentException("Signal type '" + type.name() + "' is combined; use getCombined");
        }
        return lists;
    }
}
