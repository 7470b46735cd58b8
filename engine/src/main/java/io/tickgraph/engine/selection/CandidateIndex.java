package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.global.RankWindow;
import io.tickgraph.engine.global.SelectionState;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/** The class of each vertex in one selection, and the size of each class in each cohort. */
final class CandidateIndex implements SelectionIndex {
    // Approximate costs, relative to reading one word of a scan.
    private static final int COHORT_MEMBER_COST = 5;
    private static final int CLASS_MEMBER_COST = 6;
    private static final int COHORT_COST = 40;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final int[] vertices = new int[ColumnCache.BATCH_SIZE];
        final long[] ids = new long[ColumnCache.BATCH_SIZE];
        final int[] previousClasses = new int[ColumnCache.BATCH_SIZE];
        final int[] changedPositions = new int[ColumnCache.BATCH_SIZE];
        final IndexList members = new IndexList();

        /** By cohort, 1 if its rank is at most the last selected one, and otherwise 0. */
        final byte[] cohortFlags = new byte[Selection.COHORT_COUNT];
    }

    private final SelectionState state;
    private final GraphShard graph;
    private final CohortIndex cohorts;
    private final int classCount;

    private final VertexClasses classes;
    private final CohortSizes sizes;

    CandidateIndex(SelectionState state, GraphShard graph, CohortIndex cohorts, NativeArena arena) {
        this.state = state;
        this.graph = graph;
        this.cohorts = cohorts;
        classCount = state.getClassCount();
        classes = new VertexClasses(graph.getVertexCount(), classCount, arena);
        sizes = new CohortSizes(classCount, arena);
    }

    @Override
    public CheckedState getClasses() {
        return classes.words;
    }

    @Override
    public CheckedState getSizes() {
        return sizes;
    }

    @Override
    public void allocateMemory() {
        classes.words.ensureAllocated();
        sizes.allocateMemory();
    }

    @Override
    public void storeClasses(ColumnCache batch, int[] newClasses) {
        Scratch scratch = SCRATCH.get();
        int count = batch.copyBatch(scratch.vertices, scratch.ids);
        int[] previousClasses = scratch.previousClasses;
        classes.readClasses(scratch.vertices, count, previousClasses);
        // Listing the changes first avoids an unpredictable branch.
        int changeCount = Arrays.equals(previousClasses, 0, count, newClasses, 0, count)
                ? 0
                : listChanges(previousClasses, newClasses, count, scratch.changedPositions);
        for (int index = 0; index < changeCount; index++) {
            int position = scratch.changedPositions[index];
            classes.replaceClass(scratch.vertices[position], previousClasses[position], newClasses[position]);
            int cohort = Selection.computeCohort(scratch.ids[position]);
            sizes.moveMember(cohort, previousClasses[position], newClasses[position]);
        }
    }

    private static int listChanges(int[] previousClasses, int[] newClasses, int count, int[] positions) {
        int changeCount = 0;
        for (int position = 0; position < count; position++) {
            NativeMemory.setElement(positions, changeCount, position);
            changeCount += -((previousClasses[position] ^ newClasses[position]) & 0xFF) >>> (Integer.SIZE - 1);
        }
        return changeCount;
    }

    /** The first round reads only the sizes, and a later one a single cohort per class. */
    @Override
    public void appendTerm(long[] globals, SetupTerm term) {
        long[] counts = state.createCounts(globals);
        if (state.isCounted(globals)) {
            for (int classIndex = 0; classIndex < classCount; classIndex++) {
                counts[classIndex] =
                        state.getWindow(classIndex).isComplete(globals) ? 0 : listWindow(globals, classIndex, term);
            }
        } else {
            sizes.copySizes(counts);
        }
        state.appendCounts(term, counts);
    }

    /** For each class, visits the cohorts that can have a selected vertex, or all its members if that is cheaper. */
    @Override
    public void appendSelectedVertices(long[] globals, IndexList vertices) {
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
                retainCohorts(tickKey, lastRank, vertices, firstUndecided);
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

    /** Removes the elements of {@code vertices}, from {@code start}, whose cohort has a rank above {@code lastRank}. */
    private void retainCohorts(long tickKey, int lastRank, IndexList vertices, int start) {
        if (vertices.getSize() - start <= lastRank) {
            return; // Their ranks cost less than the flags.
        }
        byte[] flags = SCRATCH.get().cohortFlags;
        Arrays.fill(flags, (byte) 0);
        for (int cohortRank = 0; cohortRank <= lastRank; cohortRank++) {
            flags[Selection.findCohort(tickKey, cohortRank)] = 1;
        }
        int[] values = vertices.getValues();
        int count = start;
        for (int index = start, end = vertices.getSize(); index < end; index++) {
            int vertex = values[index];
            NativeMemory.setElement(values, count, vertex);
            count += flags[Selection.computeCohort(graph.getVertexId(vertex))];
        }
        vertices.resize(count);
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
        long classSize = sizes.getClassSize(classIndex);
        // A cohort without a member is skipped.
        long visitedCount = cohortCount * Math.min(classSize, Selection.COHORT_COUNT) / Selection.COHORT_COUNT;
        return classes.getWordCount() + CLASS_MEMBER_COST * classSize
                < COHORT_COST * visitedCount
                        + COHORT_MEMBER_COST * visitedCount * graph.getVertexCount() / Selection.COHORT_COUNT;
    }

    private void appendMembers(int classIndex, int cohort, IndexList vertices) {
        if (sizes.getSize(classIndex, cohort) > 0) {
            IndexList members = SCRATCH.get().members;
            cohorts.listVertices(cohort, members);
            classes.retainClass(classIndex, members);
            vertices.appendAll(members.getValues(), members.getSize());
        }
    }

    private long computeRank(long tickKey, int vertex) {
        return Selection.computeRank(tickKey, graph.getVertexId(vertex));
    }

    private long computeTickKey(long[] globals) {
        return state.getSelection().computeTickKey(state.getTick(globals));
    }
}
