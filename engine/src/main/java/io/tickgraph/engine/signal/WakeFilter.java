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

    /** Adds the {@code candidates} whose draw succeeds to {@code activeVertices}, and overwrites the list. */
    void wakeVertices(int tick, IndexList candidates, SignalCounts counts, IndexSet activeVertices) {
        int[] vertices = candidates.getValues();
        int wokenCount = selectVertices(stream.computeTickKey(tick, 0), vertices, candidates.getSize(), counts);
        for (int index = 0; index < wokenCount; index++) {
            activeVertices.add(vertices[index]);
        }
    }

    void clearUnits(@Nullable IndexList vertices) {
        unitSums.clear(vertices);
    }

    private int selectVertices(long tickKey, int[] vertices, int vertexCount, SignalCounts counts) {
        int selectedCount = 0;
        for (int index = 0; index < vertexCount; index++) {
            int vertex = vertices[index];
            long units =
                    unitSums.isAllocated() ? unitSums.get(vertex) : (long) counts.getCount(vertex) * unitsPerSignal;
            long draw =
                    RandomStream.drawWithKey(tickKey, graph.getVertexId(vertex)) >>> (Long.SIZE - RandomWake.UNIT_BITS);
            vertices[selectedCount] = vertex;
            selectedCount += (int) ((draw - units) >>> (Long.SIZE - 1));
        }
        return selectedCount;
    }
}
