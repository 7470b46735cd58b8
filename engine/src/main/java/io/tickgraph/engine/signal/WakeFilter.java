package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Decides which recipients the signals of a type with a {@link RandomWake} wake. */
final class WakeFilter {
    private final GraphShard graph;
    private final RandomStream stream;
    private final int unitsPerSignal;

    /** The saturated sum of units per vertex. It stays unallocated while all signals have {@link #unitsPerSignal}. */
    private final NativeArray unitSums;

    WakeFilter(RandomWake rule, GraphShard graph, NativeArena arena) {
        this.graph = graph;
        stream = rule.stream();
        unitsPerSignal = RandomWake.convertToUnits(rule.probability());
        unitSums = new NativeArray(graph.getVertexCount(), Character.BYTES, arena);
    }

    /** Adds the units that an edge function gave to each signal. The targets must be valid vertices. */
    void addUnits(int[] targets, int[] units, int signalCount) {
        unitSums.allocate();
        for (int index = 0; index < signalCount; index++) {
            long address = unitSums.getAddress(targets[index]);
            UnsafeApi.putChar(
                    address, (char) Math.min(RandomWake.UNIT_COUNT, UnsafeApi.getChar(address) + units[index]));
        }
    }

    /** Adds the {@code targets} outside {@code nonWaking} whose draw succeeds to {@code activeVertices}. */
    void wakeVertices(int tick, IndexSet targets, IndexSet nonWaking, SignalCounts counts, IndexSet activeVertices) {
        long tickKey = stream.computeTickKey(tick, 0);
        for (int word = targets.findNextWord(0); word < targets.getWordCount(); word = targets.findNextWord(word + 1)) {
            activeVertices.addWord(
                    word,
                    selectVertices(
                            tickKey,
                            word << IndexSet.WORD_SHIFT,
                            targets.getWord(word) & ~nonWaking.getWord(word),
                            counts));
        }
    }

    void clearUnits(@Nullable IndexList vertices) {
        unitSums.clear(vertices);
    }

    private long selectVertices(long tickKey, int firstVertex, long candidates, SignalCounts counts) {
        long selected = 0;
        for (long bits = candidates; bits != 0; bits &= bits - 1) {
            int vertex = firstVertex + Long.numberOfTrailingZeros(bits);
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
