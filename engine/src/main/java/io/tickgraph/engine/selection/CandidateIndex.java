package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.api.VertexState;
import io.tickgraph.engine.global.SelectionState;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** The class of each vertex in one selection, and the size of each class in each cohort. */
final class CandidateIndex {
    private static final int COHORTS_PER_BIN = Selection.COHORT_COUNT / SelectionState.BIN_COUNT;

    // Approximate costs, relative to reading one word of a scan.
    private static final int COHORT_MEMBER_COST = 6;
    private static final int RANK_COST = 16;

    private static final long LOW_BYTE_BITS = 0x01010101_01010101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BYTE_BITS;

    private final SelectionState state;
    private final GraphShard graph;
    private final CohortIndex cohorts;
    private final int classCount;

    /** The class plus one, by vertex. */
    final CheckedArray classes;

    /** By class, then by cohort. */
    final CheckedArray sizes;

    CandidateIndex(SelectionState state, GraphShard graph, CohortIndex cohorts, NativeArena arena) {
        this.state = state;
        this.graph = graph;
        this.cohorts = cohorts;
        classCount = state.selection().quota().classCount();
        classes = new CheckedArray(graph.getVertexCount(), Byte.BYTES, arena);
        classes.enableAccessTracking();
        sizes = new CheckedArray(classCount * Selection.COHORT_COUNT, Integer.BYTES, arena);
    }

    void allocateMemory() {
        classes.ensureAllocated();
        sizes.ensureAllocated();
    }

    void classifyVertex(int vertex, VertexState view) {
        int classIndex = state.selection().classifyVertex(view);
        int previousClass = getClass(vertex);
        if (classIndex != previousClass) {
            classes.set(vertex, classIndex + 1L);
            int cohort = Selection.computeCohort(view.getId());
            addToSize(previousClass, cohort, -1);
            addToSize(classIndex, cohort, 1);
        }
    }

    /** The first round reads only the sizes, and a later one at most {@link #COHORTS_PER_BIN} cohorts per class. */
    void fillHistograms(long[] globals, long[] term) {
        long tickKey = computeTickKey(globals);
        int[] cohortRanks = computeCohortRanks(tickKey);
        int[] incompleteClasses = state.findIncompleteClasses(globals);
        var candidates = new IndexList();
        for (int position = 0; position < incompleteClasses.length; position++) {
            int classIndex = incompleteClasses[position];
            int firstBin = position * SelectionState.BIN_COUNT;
            if (!state.isCounted(globals)) {
                for (int cohort = 0; cohort < cohortRanks.length; cohort++) {
                    term[firstBin + cohortRanks[cohort] / COHORTS_PER_BIN] += getSize(classIndex, cohort);
                }
                continue;
            }
            int firstRank = state.getLastCohortRank(globals, classIndex);
            int endRank = firstRank + state.countUndecidedCohorts(globals, classIndex);
            listCandidates(classIndex, cohortRanks, firstRank, endRank, candidates);
            for (int index = 0; index < candidates.getSize(); index++) {
                int bin = state.findBin(
                        globals, classIndex, computeRank(tickKey, candidates.getValues()[index]));
                if (bin >= 0) {
                    term[firstBin + bin]++;
                }
            }
        }
    }

    /** For each class, visits the cohorts that can have a selected vertex, or scans all vertices if that is cheaper. */
    void addSelectedVertices(long[] globals, BitSet vertices) {
        long tickKey = computeTickKey(globals);
        int[] cohortRanks = computeCohortRanks(tickKey);
        var candidates = new IndexList();
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            if (!state.selectsAny(globals, classIndex)) {
                continue;
            }
            int lastRank = state.getLastCohortRank(globals, classIndex);
            if (isScanCheaper(classIndex, cohortRanks, lastRank)) {
                scanCandidates(classIndex, candidates);
            } else {
                listCandidates(classIndex, cohortRanks, 0, lastRank, candidates);
                for (int index = 0; index < candidates.getSize(); index++) {
                    vertices.set(candidates.getValues()[index]);
                }
                listCandidates(classIndex, cohortRanks, lastRank, lastRank + 1, candidates);
            }
            for (int index = 0; index < candidates.getSize(); index++) {
                int vertex = candidates.getValues()[index];
                if (state.isSelected(globals, classIndex, computeRank(tickKey, vertex))) {
                    vertices.set(vertex);
                }
            }
        }
    }

    private boolean isScanCheaper(int classIndex, int[] cohortRanks, int lastRank) {
        long visitedCohortCount = 0;
        long classSize = 0;
        for (int cohort = 0; cohort < cohortRanks.length; cohort++) {
            long size = getSize(classIndex, cohort);
            classSize += size;
            visitedCohortCount += (-size & (cohortRanks[cohort] - lastRank - 1)) >>> (Long.SIZE - 1);
        }
        return graph.getVertexCount() / Long.BYTES + RANK_COST * classSize
                < COHORT_MEMBER_COST * visitedCohortCount * graph.getVertexCount() / Selection.COHORT_COUNT;
    }

    /** Replaces {@code candidates} with the vertices of a class whose cohort has a rank in {@code firstRank..endRank-1}. */
    private void listCandidates(int classIndex, int[] cohortRanks, int firstRank, int endRank, IndexList candidates) {
        candidates.resize(0);
        for (int cohort = 0; cohort < cohortRanks.length; cohort++) {
            if (Integer.compareUnsigned(cohortRanks[cohort] - firstRank, endRank - firstRank) < 0
                    && getSize(classIndex, cohort) > 0) {
                int start = candidates.getSize();
                cohorts.appendVertices(cohort, candidates);
                retainClass(classIndex, candidates, start);
            }
        }
    }

    /** Removes the elements of {@code vertices}, from {@code start}, that are in another class. */
    private void retainClass(int classIndex, IndexList vertices, int start) {
        int[] values = vertices.getValues();
        int end = vertices.getSize();
        Prefetcher.getCurrent().touchElements(classes.getAddress(0), Byte.BYTES, values, start, end);
        int count = start;
        for (int index = start; index < end; index++) {
            int vertex = values[index];
            values[count] = vertex;
            count += ((int) (classes.getAndMark(vertex) ^ (classIndex + 1)) - 1) >>> (Integer.SIZE - 1);
        }
        vertices.resize(count);
    }

    /** Replaces {@code candidates} with all vertices of a class. It compares eight elements at once. */
    private void scanCandidates(int classIndex, IndexList candidates) {
        candidates.resize(0);
        int vertexCount = graph.getVertexCount();
        classes.markAccessed(0, vertexCount);
        long address = classes.getAddress(0);
        long pattern = (classIndex + 1) * LOW_BYTE_BITS;
        for (int first = 0; first < vertexCount; first += Long.BYTES) {
            long differences = UnsafeApi.getLong(address + first) ^ pattern;
            long matches = ~(((differences & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | differences | LOW_SEVEN_BITS);
            for (; matches != 0; matches &= matches - 1) {
                // Corrupt padding must not become an address.
                candidates.append(
                        Objects.checkIndex(first + Long.numberOfTrailingZeros(matches) / Byte.SIZE, vertexCount));
            }
        }
    }

    private long computeRank(long tickKey, int vertex) {
        return Selection.computeRank(tickKey, graph.getVertexId(vertex));
    }

    private long computeTickKey(long[] globals) {
        return state.selection().computeTickKey(state.getTick(globals));
    }

    private static int[] computeCohortRanks(long tickKey) {
        int[] ranks = new int[Selection.COHORT_COUNT];
        for (int cohort = 0; cohort < ranks.length; cohort++) {
            ranks[cohort] = Selection.computeCohortRank(tickKey, cohort);
        }
        return ranks;
    }

    private int getClass(int vertex) {
        return (int) classes.getAndMark(vertex) - 1;
    }

    private long getSize(int classIndex, int cohort) {
        return sizes.get(Objects.checkIndex(classIndex, classCount) * Selection.COHORT_COUNT + cohort);
    }

    private void addToSize(int classIndex, int cohort, int delta) {
        if (classIndex != Selection.NO_CLASS) {
            long size = getSize(classIndex, cohort) + delta;
            sizes.set(classIndex * Selection.COHORT_COUNT + cohort, size);
        }
    }
}
