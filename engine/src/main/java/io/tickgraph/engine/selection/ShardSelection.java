package io.tickgraph.engine.selection;

import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.global.SelectionState;
import io.tickgraph.engine.global.SelectionWords;
import io.tickgraph.engine.global.StratifiedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** One selection in one shard. The index is a cache: it is built when first needed, and dropped after the last tick. */
public final class ShardSelection {
    private final SelectionWords state;
    private final SelectionIndex index;

    // The selected vertices of the current tick, in both forms.
    private final IndexList selectedList = new IndexList();
    private long[] selectedWords = LongArrays.EMPTY_ARRAY;

    private final int vertexCount;

    private final NavigableMap<Integer, long[]> wordsByTick = new TreeMap<>();
    private boolean isIndexed;

    private ShardSelection(SelectionWords state, SelectionIndex index, int vertexCount) {
        this.vertexCount = vertexCount;
        this.state = state;
        this.index = index;
    }

    public static ShardSelection[] createSelections(
            DeclaredPlan plan, GraphShard graph, ShardState shardState, NativeArena arena) {
        if (plan.getSelections().isEmpty()) {
            return new ShardSelection[0];
        }
        var cohorts = new CohortIndex(graph, arena);
        shardState.addCheckedState("cohorts", cohorts.entries);
        return plan.getSelections().stream()
                .map(state -> {
                    SelectionIndex index = switch (state) {
                        case SelectionState whole -> new CandidateIndex(whole, graph, cohorts, arena);
                        case StratifiedState stratified -> new StratifiedIndex(stratified, graph, arena);
                    };
                    shardState.addCheckedState(
                            "classes of selection " + state.getSelection().name(), index.getClasses());
                    shardState.addCheckedState(
                            "class sizes of selection " + state.getSelection().name(), index.getSizes());
                    return new ShardSelection(state, index, graph.getVertexCount());
                })
                .toArray(ShardSelection[]::new);
    }

    /**
     * Starts the index if the tick after that of {@code globals} needs it.
     *
     * @return whether the caller must now pass every vertex to {@link #storeClasses}
     */
    public boolean startIndex(long[] globals) {
        if (isIndexed || !state.isActive(globals)) {
            return false;
        }
        index.allocateMemory();
        isIndexed = true;
        return true;
    }

    /** Returns whether each updated vertex must be passed to {@link #storeClasses}. */
    public boolean isIndexed() {
        return isIndexed;
    }

    /** Returns whether the tick of {@code globals} reads or maintains the index. */
    public boolean isInUse(long[] globals) {
        return isIndexed || state.isActive(globals);
    }

    /** Makes the next active tick classify every vertex. */
    public void discardIndex() {
        isIndexed = false;
    }

    /** Returns the index of the selection in its model. */
    public int getIndex() {
        return state.getSelection().index();
    }

    /** Stores the class of each vertex of the current batch of {@code batch}. */
    public void storeClasses(ColumnCache batch, int[] classes) {
        index.storeClasses(batch, classes);
    }

    /** Returns whether an executor whose last tick is {@code lastTick} has the state or the outcome of a setup round. */
    public boolean canAnswerRound(long[] globals, int lastTick) {
        int tick = state.getTick(globals);
        return lastTick < tick || !state.needsRound(globals) || wordsByTick.containsKey(tick);
    }

    /** Appends the term of a setup round. Requires {@link #canAnswerRound}. */
    public void appendTerm(long[] globals, int lastTick, SetupTerm term) {
        if (!state.needsRound(globals)) {
            return;
        }
        int tick = state.getTick(globals);
        if (lastTick < tick) {
            index.appendTerm(globals, term);
        } else {
            state.appendWords(term, globals, Objects.requireNonNull(wordsByTick.get(tick)));
        }
    }

    /** Finds the selected vertices, before any vertex changes. {@code changesAll} discards the index afterwards. */
    public void beginTick(GlobalsView view, boolean changesAll) {
        selectedList.resize(0);
        if (state.isActive(view.globals())) {
            index.appendSelectedVertices(view.globals(), selectedList);
            markSelectedVertices();
            wordsByTick.put(view.tick(), state.copyWords(view.globals()));
            if (wordsByTick.size() > ShardExecutor.MAX_REPEATABLE_SETUP_COUNT) {
                wordsByTick.pollFirstEntry();
            }
        }
        // The initialization in tick 0 does not classify its vertices.
        isIndexed &= !changesAll
                && view.tick() > 0
                && view.tick() < state.getSelection().trigger().rule().lastTick();
    }

    public void wakeVertices(IndexSet activeVertices) {
        activeVertices.addIndexes(selectedList.getValues(), selectedList.getSize());
    }

    public boolean isSelected(int vertex) {
        return selectedList.getSize() > 0 && getBit(vertex) != 0;
    }

    /** Stores 1 for each selected one of the first {@code count} of {@code vertices}, and 0 for the others. */
    public void flagSelected(int[] vertices, int count, long[] flags) {
        if (selectedList.getSize() == 0) {
            Arrays.fill(flags, 0, count, 0);
            return;
        }
        for (int row = 0; row < count; row++) {
            flags[row] = getBit(vertices[row]);
        }
    }

    private long getBit(int vertex) {
        return (selectedWords[vertex >>> IndexSet.WORD_SHIFT] >>> vertex) & 1;
    }

    /** Overwrites all words, since they have no checksum. */
    private void markSelectedVertices() {
        int count = selectedList.getSize();
        if (count > 0) {
            selectedWords = LongArrays.ensureCapacity(selectedWords, IndexSet.countWords(vertexCount), 0);
            Arrays.fill(selectedWords, 0);
        }
        int[] vertices = selectedList.getValues();
        for (int position = 0; position < count; position++) {
            selectedWords[vertices[position] >>> IndexSet.WORD_SHIFT] |= 1L << vertices[position];
        }
    }
}
