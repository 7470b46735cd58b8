package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.global.RankWindow;
import io.tickgraph.engine.global.SelectionState;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;

/** The class of each vertex in one selection, and the size of each class in each cohort. */
final class CandidateIndex {
    // Approximate costs, relative to reading one word of a scan.
    private static final int COHORT_MEMBER_COST = 5;
    private static final int RANK_COST = 20;

    private static final ThreadLocal<IndexList> CHANGES = ThreadLocal.withInitial(IndexList::new);

    private final SelectionState state;
    private final GraphShard graph;
    private final CohortIndex cohorts;
    private final int classCount;

    final VertexClasses classes;

    /** By class, then by cohort. */
    final CheckedArray sizes;

    /** They only choose between two ways to the same result, so they need no checksum. */
    private final int[] classSizes;

    CandidateIndex(SelectionState state, GraphShard graph, CohortIndex cohorts, NativeArena arena) {
        this.state = state;
        this.graph = graph;
        this.cohorts = cohorts;
        classCount = state.getClassCount();
        classes = new VertexClasses(graph.getVertexCount(), classCount, arena);
        sizes = new CheckedArray(classCount * Selection.COHORT_COUNT, Integer.BYTES, arena);
        classSizes = new int[classCount];
    }

    void allocateMemory() {
        classes.words.ensureAllocated();
        sizes.ensureAllocated();
    }

    void storeClasses(ColumnCache batch, int[] newClasses) {
        // A change has the position in the batch above the previous class. Listing them first avoids an unpredictable
        // branch.
        int[] changes = CHANGES.get().resize(batch.getVertexCount());
        int changeCount = 0;
        for (int position = 0; position < batch.getVertexCount(); position++) {
            int previousClass = classes.getClass(batch.getVertex(position));
            changes[changeCount] = (position << Byte.SIZE) | (previousClass & 0xFF);
            changeCount += -((previousClass ^ newClasses[position]) & 0xFF) >>> (Integer.SIZE - 1);
        }
        for (int index = 0; index < changeCount; index++) {
            int position = changes[index] >>> Byte.SIZE;
            int previousClass = (byte) changes[index];
            classes.replaceClass(batch.getVertex(position), previousClass, newClasses[position]);
            int cohort = Selection.computeCohort(batch.getVertexId(position));
            addToSize(previousClass, cohort, -1);
            addToSize(newClasses[position], cohort, 1);
        }
    }

    /** The first round reads only the sizes, and a later one a single cohort per class. */
    void appendTerm(long[] globals, SetupTerm term) {
        long[] counts = state.createCounts(globals);
        if (state.isCounted(globals)) {
            for (int classIndex = 0; classIndex < classCount; classIndex++) {
                counts[classIndex] =
                        state.getWindow(classIndex).isComplete(globals) ? 0 : listWindow(globals, classIndex, term);
            }
        } else {
            sizes.getAll(0, counts.length, counts);
        }
        state.appendCounts(term, counts);
    }

    /** For each class, visits the cohorts that can have a selected vertex, or all its members if that is cheaper. */
    void appendSelectedVertices(long[] globals, IndexList vertices) {
        long tickKey = computeTickKey(globals);
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            RankWindow window = state.getWindow(classIndex);
            if (!window.selectsAny(globals)) {
                continue;
            }
            int lastRank = window.getCohortRank(globals);
            int firstUndecided = vertices.getSize();
            if (isScanCheaper(classIndex, lastRank + 1)) {
                classes.appendMembers(classIndex, vertices);
            } else {
                for (int cohortRank = 0; cohortRank <= lastRank; cohortRank++) {
                    firstUndecided = vertices.getSize();
                    appendMembers(classIndex, Selection.findCohort(tickKey, cohortRank), vertices);
                }
            }
            retainSelected(globals, window, vertices, firstUndecided);
        }
    }

    /** Appends the positions of a class's members in its window, and returns the number of those before it in its cohort. */
    private long listWindow(long[] globals, int classIndex, SetupTerm term) {
        long tickKey = computeTickKey(globals);
        RankWindow window = state.getWindow(classIndex);
        var members = new IndexList();
        appendMembers(classIndex, Selection.findCohort(tickKey, window.getCohortRank(globals)), members);
        long precedingCount = 0;
        for (int index = 0; index < members.getSize(); index++) {
            long position = window.locateRank(globals, computeRank(tickKey, members.getValues()[index]));
            precedingCount += position >>> (Long.SIZE - 1);
            if (Long.compareUnsigned(position, window.getLength(globals)) < 0) {
                SelectionState.appendPosition(term, window, position);
            }
        }
        return precedingCount;
    }

    private void retainSelected(long[] globals, RankWindow window, IndexList vertices, int start) {
        long tickKey = computeTickKey(globals);
        int[] values = vertices.getValues();
        int count = start;
        for (int index = start; index < vertices.getSize(); index++) {
            values[count] = values[index];
            count += window.isSelected(globals, computeRank(tickKey, values[count])) ? 1 : 0;
        }
        vertices.resize(count);
    }

    private boolean isScanCheaper(int classIndex, long cohortCount) {
        long classSize = classSizes[classIndex];
        // A cohort without a member is skipped.
        long visitedCount = cohortCount * Math.min(classSize, Selection.COHORT_COUNT) / Selection.COHORT_COUNT;
        return classes.getWordCount() + RANK_COST * classSize
                < RANK_COST * cohortCount
                        + COHORT_MEMBER_COST * visitedCount * graph.getVertexCount() / Selection.COHORT_COUNT;
    }

    private void appendMembers(int classIndex, int cohort, IndexList vertices) {
        if (sizes.get(classIndex * Selection.COHORT_COUNT + cohort) > 0) {
            int start = vertices.getSize();
            cohorts.appendVertices(cohort, vertices);
            classes.retainClass(classIndex, vertices, start);
        }
    }

    private long computeRank(long tickKey, int vertex) {
        return Selection.computeRank(tickKey, graph.getVertexId(vertex));
    }

    private long computeTickKey(long[] globals) {
        return state.selection().computeTickKey(state.getTick(globals));
    }

    private void addToSize(int classIndex, int cohort, int delta) {
        if (classIndex != Selection.NO_CLASS) {
            // A corrupt class must not become an address.
            int index = Objects.checkIndex(classIndex, classCount) * Selection.COHORT_COUNT + cohort;
            sizes.set(index, sizes.get(index) + delta);
            classSizes[classIndex] += delta;
        }
    }
}
