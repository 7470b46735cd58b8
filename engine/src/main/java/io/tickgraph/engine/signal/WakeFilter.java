package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import java.util.Objects;

/** Finds the vertices whose wake flag is on and whose draw of a {@link RandomWake} is below their sum of units. */
final class WakeFilter {
    /** With more signals and more waking vertices than one per this many vertices, all vertices draw. */
    private static final int BULK_DRAW_RATIO = 6;

    private static final int BLOCK_WORD_COUNT = WakeDraws.MAX_VERTEX_COUNT / Long.SIZE;

    private final GraphShard graph;
    private final RandomStream stream;
    private final SignalCounts counts;
    private final IndexSet nonWaking;
    private final int unitsPerCount;
    private final boolean supportsBulkDraws;
    private final WakeDrawCache drawCache;

    /** After {@link #prepareDraws}, a superset of the vertices to find, in any order and with duplicates. */
    private final SourceList candidates;

    /** The tick that {@link #candidates} belongs to, or 0. */
    private final CheckedLong preparedTick;

    /** Creates a filter in which a vertex has {@code unitsPerCount} times its element of {@code counts}. */
    WakeFilter(
            SignalProgram.Plan plan,
            GraphShard graph,
            SignalCounts counts,
            int unitsPerCount,
            IndexSet nonWaking,
            NativeArena arena,
            CheckedParts parts) {
        this.graph = graph;
        this.counts = counts;
        this.unitsPerCount = unitsPerCount;
        this.nonWaking = nonWaking;
        stream = Objects.requireNonNull(plan.type().randomWake()).stream();
        supportsBulkDraws = plan.hasWideVectors() && unitsPerCount <= WakeDraws.MAX_UNITS_PER_COUNT;
        drawCache = parts.addPart(new WakeDrawCache(graph.getVertexCount(), arena));
        candidates = parts.addPart(new SourceList(0));
        preparedTick = parts.addPart(new CheckedLong());
    }

    /** Draws before the counts are final. {@link #addCandidates} must then get each vertex whose count increases. */
    void prepareDraws(int tick, long signalCount) {
        discardDraws();
        listVertices(tick, signalCount, candidates.getSources());
        candidates.addToChecksum(0);
        preparedTick.set(tick);
    }

    void discardDraws() {
        candidates.clear();
        preparedTick.set(0);
    }

    void addCandidates(int[] vertices, int count) {
        if (preparedTick.get() == 0) {
            return;
        }
        int first = candidates.getSize();
        int size = first;
        int[] values = candidates.getSources().resize(first + count);
        for (int index = 0; index < count; index++) {
            values[size] = vertices[index];
            size += 1 - nonWaking.getBit(vertices[index]);
        }
        candidates.getSources().resize(size);
        candidates.addToChecksum(first);
    }

    /** Replaces the content of {@code output} with the vertices of {@code tick}, in any order and with duplicates. */
    void findVertices(int tick, long signalCount, IndexList output) {
        output.resize(0);
        if (preparedTick.get() == tick) {
            candidates.appendSourcesTo(output);
            retainSuccesses(computeTickKey(tick), output, 0);
        } else {
            listVertices(tick, signalCount, output);
        }
        discardDraws();
    }

    long computeTickKey(int tick) {
        return stream.computeTickKey(tick, 0);
    }

    /** Returns the draw of {@code vertex} in units. A larger sum of units wakes it. */
    long drawUnits(long tickKey, int vertex) {
        return drawUnitsForId(tickKey, graph.getVertexId(vertex));
    }

    private void listVertices(int tick, long signalCount, IndexList output) {
        long tickKey = computeTickKey(tick);
        boolean drawsInBulk = prefersBulkDraws(signalCount);
        int wordCount = nonWaking.getWordCount();
        IndexSet targets = counts.getTargets();
        for (int word = counts.findNextWord(0); word < wordCount; word = counts.findNextWord(word + BLOCK_WORD_COUNT)) {
            int first = output.getSize();
            int endWord = Math.min(wordCount, word + BLOCK_WORD_COUNT);
            if (targets != null) {
                listSparseRecipients(targets, word, endWord, output);
            } else if (drawsInBulk) {
                drawInBulk(tick, word, endWord, output);
            } else if (supportsBulkDraws) {
                WakeDraws draws = Workspace.getCurrent().wakeDraws;
                draws.clearDraws((endWord - word) * Long.BYTES);
                listCandidates(draws, word, endWord, output);
            } else {
                listRecipients(word, endWord, output);
            }
            retainSuccesses(tickKey, output, first);
        }
    }

    /** Returns whether {@link #drawInBulk} is possible, and cheaper than a draw for each waking recipient. */
    private boolean prefersBulkDraws(long signalCount) {
        int minCount = graph.getVertexCount() / BULK_DRAW_RATIO;
        return supportsBulkDraws
                && counts.isDense()
                && signalCount > minCount
                && graph.getVertexCount() - nonWaking.countMembers() > minCount;
    }

    /** Like {@link #listRecipients}, but reads only the counts of {@code targets}. */
    private void listSparseRecipients(IndexSet targets, int firstWord, int endWord, IndexList output) {
        IndexList members = Workspace.getCurrent().positions;
        targets.listWords(firstWord, endWord, members);
        Prefetcher.getCurrent()
                .touchElements(
                        counts.getAddress(0),
                        counts.getAddress(1) - counts.getAddress(0),
                        members.getValues(),
                        0,
                        members.getSize());
        int size = output.getSize();
        int[] values = output.resize(size + members.getSize());
        for (int index = 0; index < members.getSize(); index++) {
            int vertex = members.getValues()[index];
            values[size] = vertex;
            size += Long.signum(counts.getTargetCount(vertex)) & ~nonWaking.getBit(vertex);
        }
        output.resize(size);
    }

    private void listRecipients(int firstWord, int endWord, IndexList output) {
        for (int word = firstWord; word < endWord; word = counts.findNextWord(word + 1)) {
            output.appendBits(word << IndexSet.WORD_SHIFT, counts.findPositive(word) & ~nonWaking.getWord(word));
        }
    }

    /** Appends the waking vertices whose draw may succeed by the low byte of their count, or whose count has more. */
    private void drawInBulk(int tick, int firstWord, int endWord, IndexList output) {
        WakeDraws draws = Workspace.getCurrent().wakeDraws;
        int firstVertex = firstWord << IndexSet.WORD_SHIFT;
        int groupCount = (endWord - firstWord) * Long.BYTES;
        if (graph.hasContiguousIds()) {
            draws.drawForConsecutiveIds(computeTickKey(tick), graph.getVertexId(firstVertex), groupCount);
        } else {
            draws.drawForAnyIds(graph, stream, tick, firstVertex, groupCount, drawCache);
        }
        listCandidates(draws, firstWord, endWord, output);
    }

    private void listCandidates(WakeDraws draws, int firstWord, int endWord, IndexList output) {
        long countsAddress = counts.getAddress(firstWord << IndexSet.WORD_SHIFT);
        draws.compareWithCounts(countsAddress, (endWord - firstWord) * Long.BYTES, unitsPerCount);
        long[] carrierWords = counts.getCarriers().getWords();
        long[] nonWakingWords = nonWaking.getWords();
        for (int word = firstWord; word < endWord; word++) {
            long bits = draws.getWord(word - firstWord) | carrierWords[word];
            output.appendBits(word << IndexSet.WORD_SHIFT, bits & ~nonWakingWords[word]);
        }
    }

    /** Removes the vertices from index {@code first} whose draw fails. */
    private void retainSuccesses(long tickKey, IndexList vertices, int first) {
        int[] values = vertices.getValues();
        int end = vertices.getSize();
        if (first == end) {
            return;
        }
        graph.touchVertexIds(values, first, end);
        long[] carrierWords = counts.getCarriers().getWords();
        long address = counts.getAddress(0);
        long strideBytes = counts.getAddress(1) - address;
        long firstId = graph.hasContiguousIds() ? graph.getVertexId(0) : -1;
        long hasCarrier = 0;
        int size = first;
        for (int index = first; index < end; index++) {
            int vertex = values[index];
            long carries = (carrierWords[vertex >>> IndexSet.WORD_SHIFT] >>> vertex) & 1;
            long draw = drawUnitsForId(tickKey, firstId >= 0 ? firstId + vertex : graph.getVertexId(vertex));
            long margin = draw - NativeMemory.getUnsigned(address + vertex * strideBytes, 0) * unitsPerCount;
            values[size] = vertex;
            size += (int) ((margin >>> (Long.SIZE - 1)) | carries);
            hasCarrier |= carries;
        }
        vertices.resize(hasCarrier == 0 ? size : retainCarriers(tickKey, values, first, size));
    }

    /** Removes the failed draws among the counts that exceed a byte from {@code values[first..end)}. Returns the new end. */
    private int retainCarriers(long tickKey, int[] values, int first, int end) {
        int size = first;
        for (int index = first; index < end; index++) {
            int vertex = values[index];
            if (!counts.getCarriers().contains(vertex)
                    || drawUnits(tickKey, vertex) < counts.getTargetCount(vertex) * unitsPerCount) {
                values[size++] = vertex;
            }
        }
        return size;
    }

    private static long drawUnitsForId(long tickKey, long vertexId) {
        return RandomStream.drawWithKey(tickKey, vertexId) >>> (Long.SIZE - RandomWake.UNIT_BITS);
    }
}
