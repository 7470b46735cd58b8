package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.jit.VectorSupport;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Decides which recipients the signals of a type with a {@link RandomWake} wake. */
final class WakeFilter {
    /** With more signals and more waking vertices than one per this many vertices, all vertices draw. */
    private static final int BULK_DRAW_RATIO = 6;

    private final GraphShard graph;
    private final RandomStream stream;
    private final int unitsPerSignal;

    /** The saturated sum of units per vertex. It stays unallocated while all signals have {@link #unitsPerSignal}. */
    private final NativeArray unitSums;

    private long tickKey;

    WakeFilter(RandomWake rule, GraphShard graph, NativeArena arena) {
        this.graph = graph;
        stream = rule.stream();
        unitsPerSignal = RandomWake.convertToUnits(rule.probability());
        unitSums = new NativeArray(graph.getVertexCount(), Character.BYTES, arena);
    }

    /** Adds the units that an edge function gave to each signal. The targets must be valid vertices. */
    void addUnits(int[] targets, int[] units, int signalCount) {
        unitSums.ensureAllocated();
        for (int index = 0; index < signalCount; index++) {
            long address = unitSums.getAddress(targets[index]);
            UnsafeApi.putChar(
                    address, (char) Math.min(RandomWake.UNIT_COUNT, UnsafeApi.getChar(address) + units[index]));
        }
    }

    void setTick(int tick) {
        tickKey = stream.computeTickKey(tick, 0);
    }

    /**
     * Adds the vertices outside {@code nonWaking} whose draw succeeds to {@code activeVertices}, scanning all counts.
     */
    void wakeAllVertices(long signalCount, IndexSet nonWaking, SignalCounts counts, IndexSet activeVertices) {
        if (prefersBulkDraws(signalCount, nonWaking)) {
            drawInBulk(nonWaking, counts, activeVertices, Workspace.getCurrent().wakeDraws);
            return;
        }
        for (int word = 0; word < nonWaking.getWordCount(); word++) {
            activeVertices.addWord(
                    word, selectVertices(word, counts.findNonZero(word) & ~nonWaking.getWord(word), counts));
        }
    }

    /** Returns whether {@link #drawInBulk} is possible, and cheaper than a draw for each waking recipient. */
    private boolean prefersBulkDraws(long signalCount, IndexSet nonWaking) {
        int minCount = graph.getVertexCount() / BULK_DRAW_RATIO;
        return graph.getVertexCount() >= IndexSet.REGION_SIZE
                && signalCount > minCount
                && !unitSums.isAllocated()
                && graph.hasContiguousIds()
                && graph.getVertexCount() - nonWaking.countMembers() > minCount
                && VectorSupport.hasWideVectors();
    }

    private void drawInBulk(IndexSet nonWaking, SignalCounts counts, IndexSet activeVertices, WakeDraws draws) {
        int paddedCount = nonWaking.getWordCount() * Long.SIZE;
        for (int first = 0; first < paddedCount; first += WakeDraws.MAX_VERTEX_COUNT) {
            int count = Math.min(WakeDraws.MAX_VERTEX_COUNT, paddedCount - first);
            draws.drawRange(
                    counts.getBytes(),
                    first,
                    count,
                    tickKey + graph.getVertexId(first) * Hashing.GAMMA,
                    unitsPerSignal);
            for (int offset = 0; offset < count / Long.SIZE; offset++) {
                int word = first / Long.SIZE + offset;
                activeVertices.addWord(word, draws.getWord(offset) & ~nonWaking.getWord(word));
            }
        }
        counts.forEachCarry(vertex -> {
            int word = vertex >>> IndexSet.WORD_SHIFT;
            activeVertices.addWord(word, selectVertices(word, (1L << vertex) & ~nonWaking.getWord(word), counts));
        });
    }

    void clearUnits(@Nullable IndexList vertices) {
        unitSums.clear(vertices);
    }

    /** Returns the {@code candidates} in one word of an {@link IndexSet} whose draw succeeds. */
    long selectVertices(int wordIndex, long candidates, SignalCounts counts) {
        long selected = 0;
        for (long bits = candidates; bits != 0; bits &= bits - 1) {
            int vertex = (wordIndex << IndexSet.WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
            long units =
                    unitSums.isAllocated() ? unitSums.get(vertex) : (long) counts.getCount(vertex) * unitsPerSignal;
            if (RandomStream.drawWithKey(tickKey, graph.getVertexId(vertex)) >>> (Long.SIZE - RandomWake.UNIT_BITS)
                    < units) {
                selected |= Long.lowestOneBit(bits);
            }
        }
        return selected;
    }
}
