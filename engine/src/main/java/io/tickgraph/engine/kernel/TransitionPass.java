package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

import io.tickgraph.api.event.EventTables;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;

/** Applies the changes of state that {@link EventTables} specify, in blocks of vertices. */
final class TransitionPass {
    /** The regions whose vertices are listed at once. */
    private static final int STRIPE_REGION_COUNT = 64;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final IndexList stripe = new IndexList();
        final ChangeBlock block = new ChangeBlock();
        final long[] values = new long[MAX_ROW_COUNT];

        // The rows that write a further field.
        final int[] selectedRows = new int[MAX_ROW_COUNT];
        final int[] selectedVertices = new int[MAX_ROW_COUNT];
        final long[] selectedIds = new long[MAX_ROW_COUNT];
    }

    private final GraphShard graph;
    private final PersonColumns columns;

    private final EventTables tables;
    private final long[] contagiousFlags;
    private final IndexSet infected;
    private final AttemptSchedule schedule;

    private final ChangeCounts counts;

    TransitionPass(
            GraphShard graph,
            PersonColumns columns,
            KernelTables kernelTables,
            IndexSet infected,
            AttemptSchedule schedule,
            ChangeCounts counts) {
        this.graph = graph;
        this.columns = columns;

        this.infected = infected;
        this.schedule = schedule;
        tables = kernelTables.program().getTables();
        contagiousFlags = kernelTables.program().getProcess().contagiousFlags();
        this.counts = counts;
    }

    /**
     * Changes those of {@code vertices} that are not in {@code others} and whose cause has one of {@code targets}, and adds the
     * rest to {@code others}. Each of {@code vertices} is infected, or its exit is due in {@code tick}.
     */
    void applyChanges(IndexSet vertices, long[] targets, int tick, IndexSet others) {
        Scratch scratch = SCRATCH.get();
        ChangeBlock block = scratch.block;
        IndexSet excluded = others.isEmpty() ? null : others;
        int[] causeCounts = counts.beginUpdate();
        try {
            for (int region = 0; region < vertices.getRegionCount(); region += STRIPE_REGION_COUNT) {
                int endRegion = Math.min(vertices.getRegionCount(), region + STRIPE_REGION_COUNT);
                vertices.listDifference(excluded, region, endRegion, scratch.stripe);
                for (int first = 0; first < scratch.stripe.getSize(); first += MAX_ROW_COUNT) {
                    int count = Math.min(MAX_ROW_COUNT, scratch.stripe.getSize() - first);
                    System.arraycopy(scratch.stripe.getValues(), first, block.vertices, 0, count);
                    count = findTargets(block, count, targets, causeCounts, others);
                    if (count > 0) {
                        applyBlock(scratch, count, tick);
                    }
                }
            }
        } finally {
            counts.endUpdate();
        }
    }

    /** Loads the old and new states, removes the rows without a target, and returns the number of the others. */
    private int findTargets(ChangeBlock block, int count, long[] targets, int[] causeCounts, IndexSet others) {
        // A corrupt set can list the padding of the columns.
        Objects.checkIndex(block.vertices[count - 1], graph.getVertexCount());
        columns.state().readValues(block.vertices, block.oldStates, count);
        long signs = 0;
        for (int row = 0; row < count; row++) {
            int cause = 2 * (int) block.oldStates[row] + infected.getBit(block.vertices[row]);
            causeCounts[cause]++;
            block.states[row] = targets[cause];
            signs |= block.states[row];
        }
        return signs >= 0 ? count : removeUntabulated(block, count, causeCounts, others);
    }

    private int removeUntabulated(ChangeBlock block, int count, int[] causeCounts, IndexSet others) {
        int retainedCount = 0;
        for (int row = 0; row < count; row++) {
            int vertex = block.vertices[row];
            if (block.states[row] < 0) {
                causeCounts[2 * (int) block.oldStates[row] + infected.getBit(vertex)]--;
                others.add(vertex);
            } else {
                block.vertices[retainedCount] = vertex;
                block.oldStates[retainedCount] = block.oldStates[row];
                block.states[retainedCount++] = block.states[row];
            }
        }
        return retainedCount;
    }

    private void applyBlock(Scratch scratch, int count, int tick) {
        ChangeBlock block = scratch.block;
        graph.gatherVertexIds(block.vertices, count, block.ids, 0);
        columns.state().writeValues(block.vertices, block.ids, block.states, count);
        columns.episode().readValues(block.vertices, block.episodes, count);
        int advancedCount = selectReturning(block, count, scratch.selectedRows);
        advanceEpisodes(scratch, advancedCount);
        columns.episode().writeValues(scratch.selectedVertices, scratch.selectedIds, scratch.values, advancedCount);
        Draws.drawForStays(tables.dwellStream(), block.ids, block.episodes, block.states, 1, count, scratch.values);
        tables.exitSampler().sampleExitTicks(tick, block.states, scratch.values, count, block.exitTicks);
        columns.exitTick().writeValues(block.vertices, block.ids, block.exitTicks, count);
        schedule.beginPeriods(scratch.selectedVertices, selectContagious(block, count, scratch.selectedVertices), tick);
    }

    /** Lists the rows whose new state has no higher index than their old one. */
    private static int selectReturning(ChangeBlock block, int count, int[] rows) {
        long selectedCount = 0;
        for (int row = 0; row < count; row++) {
            NativeMemory.setElement(rows, selectedCount, row);
            selectedCount += (block.states[row] - block.oldStates[row] - 1) >>> (Long.SIZE - 1);
        }
        return (int) selectedCount;
    }

    /** Increments the episodes of the selected rows, and stores them as the values. */
    private static void advanceEpisodes(Scratch scratch, int count) {
        ChangeBlock block = scratch.block;
        for (int index = 0; index < count; index++) {
            int row = scratch.selectedRows[index];
            scratch.values[index] = ++block.episodes[row];
            scratch.selectedVertices[index] = block.vertices[row];
            scratch.selectedIds[index] = block.ids[row];
        }
    }

    private int selectContagious(ChangeBlock block, int count, int[] vertices) {
        long selectedCount = 0;
        for (int row = 0; row < count; row++) {
            NativeMemory.setElement(vertices, selectedCount, block.vertices[row]);
            selectedCount += NativeMemory.getElement(contagiousFlags, block.states[row]);
        }
        return (int) selectedCount;
    }
}
