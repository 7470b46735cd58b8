package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.global.StratifiedState;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.agrona.UnsafeApi;

/** The class of each vertex in a stratified selection, and the size of each class. Both are indexed by the class plus 1. */
final class StratifiedIndex implements SelectionIndex {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final int[] vertices = new int[ColumnCache.BATCH_SIZE];
        final long[] values = new long[ColumnCache.BATCH_SIZE];
        final IndexList members = new IndexList();
    }

    private final StratifiedState state;
    private final GraphShard graph;
    private final int classCount;
    private final CheckedArray classes;
    private final CheckedArray sizes;

    StratifiedIndex(StratifiedState state, GraphShard graph, NativeArena arena) {
        this.state = state;
        this.graph = graph;
        classCount = state.getSelection().countClasses();
        classes = new CheckedArray(graph.getVertexCount(), Short.BYTES, arena);
        classes.enableAccessTracking();
        sizes = new CheckedArray(classCount + 1, Integer.BYTES, arena);
        sizes.enableAccessTracking();
    }

    @Override
    public CheckedState getClasses() {
        return classes;
    }

    @Override
    public CheckedState getSizes() {
        return sizes;
    }

    @Override
    public void allocateMemory() {
        classes.ensureAllocated();
        sizes.ensureAllocated();
    }

    @Override
    public void storeClasses(ColumnCache batch, int[] newClasses) {
        Scratch scratch = SCRATCH.get();
        int count = batch.copyBatch(scratch.vertices, scratch.values);
        for (int position = 0; position < count; position++) {
            int vertex = scratch.vertices[position];
            int previousSlot = (int) classes.getAndMark(vertex);
            int slot = newClasses[position] + 1;
            if (slot != previousSlot) {
                addToSize(previousSlot, -1);
                addToSize(slot, 1);
                classes.set(vertex, slot);
            }
        }
    }

    private void addToSize(int slot, int delta) {
        if (slot != 0) {
            // A corrupt class must not become an address.
            sizes.set(slot, sizes.getAndMark(Objects.checkIndex(slot, classCount + 1)) + delta);
        }
    }

    @Override
    public void appendTerm(long[] globals, SetupTerm term) {
        long[] counts = new long[classCount];
        if (state.isCounted(globals)) {
            listWindows(globals, term, counts);
        } else {
            for (int classIndex = 0; classIndex < classCount; classIndex++) {
                counts[classIndex] = state.isComplete(globals, classIndex) ? 0 : sizes.getAndMark(classIndex + 1);
            }
        }
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            state.appendCount(term, classIndex, counts[classIndex]);
        }
    }

    private void listWindows(long[] globals, SetupTerm term, long[] precedingCounts) {
        long tickKey = state.getSelection().computeTickKey(state.getTick(globals));
        IndexList members = SCRATCH.get().members;
        members.resize(0);
        appendMembers(globals, classIndex -> !state.isComplete(globals, classIndex), members);
        for (int index = 0; index < members.getSize(); index++) {
            int vertex = members.getValues()[index];
            int classIndex = (int) classes.get(vertex) - 1;
            long rank = Selection.computeStratumRank(tickKey, graph.getVertexId(vertex));
            if (rank < state.getFirstRank(globals, classIndex)) {
                precedingCounts[classIndex]++;
            } else {
                state.appendRank(term, classIndex, rank);
            }
        }
    }

    @Override
    public void appendSelectedVertices(long[] globals, IndexList vertices) {
        appendMembers(globals, _ -> true, vertices);
    }

    /** Appends the members of the classes that {@code classFilter} accepts, up to {@link StratifiedState#getLastRank}. */
    private void appendMembers(long[] globals, IntPredicate classFilter, IndexList vertices) {
        long[] lastRanks = new long[classCount + 1];
        lastRanks[0] = -1;
        long maxRank = -1;
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            boolean isIncluded = sizes.getAndMark(classIndex + 1) != 0 && classFilter.test(classIndex);
            lastRanks[classIndex + 1] = isIncluded ? state.getLastRank(globals, classIndex) : -1;
            maxRank = Math.max(maxRank, lastRanks[classIndex + 1]);
        }
        long tickKey = state.getSelection().computeTickKey(state.getTick(globals));
        int vertexCount = graph.getVertexCount();
        int[] members = SCRATCH.get().vertices;
        for (int start = 0; maxRank >= 0 && start < vertexCount; start += members.length) {
            int end = Math.min(vertexCount, start + members.length);
            classes.markAccessed(start, end);
            vertices.appendAll(members, listRange(tickKey, start, end, lastRanks, members));
        }
    }

    /** Stores the vertices whose rank is at most the last one of their class, and returns their number. */
    private int listRange(long tickKey, int start, int end, long[] lastRanks, int[] members) {
        long address = classes.getAddress(0);
        int count = 0;
        for (int vertex = start; vertex < end; vertex++) {
            long lastRank = lastRanks[UnsafeApi.getShort(address + (long) vertex * Short.BYTES)];
            if (Selection.computeStratumRank(tickKey, graph.getVertexId(vertex)) <= lastRank) {
                members[count++] = vertex;
            }
        }
        return count;
    }
}
