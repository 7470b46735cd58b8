package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import java.util.Objects;
import org.agrona.UnsafeApi;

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
        listVertices(tick, signalCount, false, candidates.getSources());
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
        IndexList recipients = Workspace.getCurrent().wakeDraws.recipients;
        recipients.resize(selectWaking(nonWaking.getWords(), vertices, count, recipients.resize(count)));
        // A count that increases again repeats this draw.
        retainSuccesses(computeTickKey((int) preparedTick.get()), recipients);
        int first = candidates.getSize();
        candidates.getSources().appendAll(recipients.getValues(), recipients.getSize());
        candidates.addToChecksum(first);
    }

    /** Replaces the content of {@code output} with the vertices of {@code tick}, in any order and with duplicates. */
    void findVertices(int tick, long signalCount, IndexList output) {
        output.resize(0);
        if (preparedTick.get() == tick) {
            candidates.appendSourcesTo(output);
            retainSuccesses(computeTickKey(tick), output);
        } else {
            listVertices(tick, signalCount, true, output);
        }
        discardDraws();
    }

    long computeTickKey(int tick) {
        return stream.computeTickKey(tick, 0);
    }

    /** Returns the draw of {@code vertex} in units. A larger sum of units wakes it. */
    long drawUnits(long tickKey, int vertex) {
        return RandomStream.drawWithKey(tickKey, graph.getVertexId(vertex)) >>> (Long.SIZE - RandomWake.UNIT_BITS);
    }

    /** Appends the vertices of {@code tick}. Unless {@code exact}, a few whose draw fails narrowly may be among them. */
    private void listVertices(int tick, long signalCount, boolean exact, IndexList output) {
        long tickKey = computeTickKey(tick);
        boolean drawsInBulk = prefersBulkDraws(signalCount);
        int wordCount = nonWaking.getWordCount();
        IndexSet targets = counts.getTargets();
        IndexList block = Workspace.getCurrent().wakeDraws.recipients;
        for (int word = counts.findNextWord(0); word < wordCount; word = counts.findNextWord(word + BLOCK_WORD_COUNT)) {
            block.resize(0);
            int endWord = Math.min(wordCount, word + BLOCK_WORD_COUNT);
            if (targets != null) {
                listSparseRecipients(targets, word, endWord, block);
            } else if (drawsInBulk) {
                drawInBulk(tick, word, endWord, block);
            } else if (supportsBulkDraws) {
                WakeDraws draws = Workspace.getCurrent().wakeDraws;
                draws.clearDraws((endWord - word) * Long.BYTES);
                listCandidates(draws, word, endWord, block);
            } else {
                listRecipients(word, endWord, block);
            }
            if (exact || !drawsInBulk) {
                retainSuccesses(tickKey, block, counts.getCarriers().findNextWord(word) < endWord);
            }
            output.appendAll(block.getValues(), block.getSize());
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
        int firstVertex = firstWord << IndexSet.WORD_SHIFT;
        int wordCount = endWord - firstWord;
        long[] bitmap = draws.compareWithCounts(counts.getAddress(firstVertex), wordCount, unitsPerCount);
        IndexSet carriers = counts.getCarriers();
        for (int word = carriers.findNextWord(firstWord); word < endWord; word = carriers.findNextWord(word + 1)) {
            bitmap[word - firstWord] |= carriers.getWord(word);
        }
        long[] nonWakingWords = nonWaking.getWords();
        for (int offset = 0; offset < wordCount; offset++) {
            bitmap[offset] &= ~nonWakingWords[firstWord + offset];
        }
        output.appendSparseWords(firstVertex, bitmap, wordCount);
    }

    /** Removes the vertices whose draw fails. */
    private void retainSuccesses(long tickKey, IndexList vertices) {
        retainSuccesses(tickKey, vertices, !counts.getCarriers().isEmpty());
    }

    private void retainSuccesses(long tickKey, IndexList vertices, boolean mayHaveCarriers) {
        int[] values = vertices.getValues();
        int count = vertices.getSize();
        if (count == 0) {
            return;
        }
        long[] draws = Workspace.getCurrent().wakeDraws.drawExactly(graph, tickKey, values, count);
        if (mayHaveCarriers) {
            subtractCarries(values, count, draws);
        }
        vertices.resize(retainBelowLowBytes(counts.getAddress(0), unitsPerCount, values, count, draws));
    }

    /** Subtracts the units of all but the low byte of each vertex's count from its draw. */
    private void subtractCarries(int[] vertices, int count, long[] draws) {
        IndexSet carriers = counts.getCarriers();
        for (int index = 0; index < count; index++) {
            if (carriers.containsRare(vertices[index])) {
                draws[index] -= (counts.getTargetCount(vertices[index]) & ~0xFFL) * unitsPerCount;
            }
        }
    }

    private static int retainBelowLowBytes(long address, long unitsPerCount, int[] vertices, int count, long[] draws) {
        int size = 0;
        for (int index = 0; index < count; index++) {
            int vertex = vertices[index];
            long margin = draws[index] - Byte.toUnsignedLong(UnsafeApi.getByte(address + vertex)) * unitsPerCount;
            vertices[size] = vertex;
            size += (int) (margin >>> (Long.SIZE - 1));
        }
        return size;
    }

    /** Copies those of {@code vertices[0..count)} whose bit is 0 to {@code output}, and returns their number. */
    private static int selectWaking(long[] nonWakingWords, int[] vertices, int count, int[] output) {
        int size = 0;
        for (int index = 0; index < count; index++) {
            int vertex = vertices[index];
            output[size] = vertex;
            size += (int) (~nonWakingWords[vertex >>> IndexSet.WORD_SHIFT] >>> vertex) & 1;
        }
        return size;
    }
}
