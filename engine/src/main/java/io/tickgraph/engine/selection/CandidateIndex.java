package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.api.VertexState;
import io.tickgraph.engine.global.SelectionState;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;

/** The class of each vertex in one selection, and the size of each class in each cohort. */
final class CandidateIndex {
    private static final int COHORTS_PER_BIN = Selection.COHORT_COUNT / SelectionState.BIN_COUNT;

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

    /** The first round reads only the sizes, and a later one the vertices of {@link #COHORTS_PER_BIN} cohorts per class. */
    void fillHistograms(long[] globals, long[] term) {
        long tickKey = computeTickKey(globals);
        int[] cohortsByRank = sortCohorts(tickKey);
        int[] incompleteClasses = state.findIncompleteClasses(globals);
        for (int position = 0; position < incompleteClasses.length; position++) {
            int classIndex = incompleteClasses[position];
            int firstBin = position * SelectionState.BIN_COUNT;
            if (!state.isCounted(globals)) {
                for (int rank = 0; rank < cohortsByRank.length; rank++) {
                    term[firstBin + rank / COHORTS_PER_BIN] += getSize(classIndex, cohortsByRank[rank]);
                }
                continue;
            }
            int firstRank = state.getLastCohortRank(globals, classIndex) & -COHORTS_PER_BIN;
            for (int rank = firstRank; rank < firstRank + COHORTS_PER_BIN; rank++) {
                cohorts.visitCohort(cohortsByRank[rank], vertex -> {
                    int bin = getClass(vertex) == classIndex
                            ? state.findBin(
                                    globals, classIndex, Selection.computeRank(tickKey, graph.getVertexId(vertex)))
                            : -1;
                    if (bin >= 0) {
                        term[firstBin + bin]++;
                    }
                });
            }
        }
    }

    /** Visits only the cohorts that can have a selected vertex. */
    void addSelectedVertices(long[] globals, BitSet vertices) {
        int[] lastRanks = new int[1 + classCount];
        Arrays.setAll(
                lastRanks,
                index -> index > 0 && state.selectsAny(globals, index - 1)
                        ? state.getLastCohortRank(globals, index - 1)
                        : -1);
        int[] cohortsByRank = sortCohorts(computeTickKey(globals));
        classes.markAccessed(0, graph.getVertexCount()); // A few cohorts touch every page.
        IntStream.rangeClosed(0, Arrays.stream(lastRanks).max().orElseThrow()).forEach(rank -> {
            boolean hasCandidate = false;
            for (int classIndex = 0; classIndex < classCount; classIndex++) {
                hasCandidate |= rank <= lastRanks[classIndex + 1] && getSize(classIndex, cohortsByRank[rank]) > 0;
            }
            if (hasCandidate) {
                cohorts.visitCohort(cohortsByRank[rank], vertex -> {
                    int lastRank = lastRanks[(int) classes.get(vertex)];
                    if (rank < lastRank || (rank == lastRank && isSelected(globals, vertex))) {
                        vertices.set(vertex);
                    }
                });
            }
        });
    }

    private boolean isSelected(long[] globals, int vertex) {
        int classIndex = state.getTick(globals) == 0 ? Selection.NO_CLASS : getClass(vertex);
        return classIndex != Selection.NO_CLASS
                && state.selectsAny(globals, classIndex)
                && state.isSelected(
                        globals, classIndex, Selection.computeRank(computeTickKey(globals), graph.getVertexId(vertex)));
    }

    private long computeTickKey(long[] globals) {
        return state.selection().computeTickKey(state.getTick(globals));
    }

    private static int[] sortCohorts(long tickKey) {
        int[] cohortsByRank = new int[Selection.COHORT_COUNT];
        for (int cohort = 0; cohort < cohortsByRank.length; cohort++) {
            cohortsByRank[Selection.computeCohortRank(tickKey, cohort)] = cohort;
        }
        return cohortsByRank;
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
