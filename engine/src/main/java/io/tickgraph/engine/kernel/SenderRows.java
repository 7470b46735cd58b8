package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.UniformSampler.MAX_ATTEMPT_COUNT;
import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RankedRows;

/** The graph rows of a block of senders, which turn attempts into the records of a calendar. One instance serves a thread. */
final class SenderRows {

    final RankedRows ranked = new RankedRows(MAX_ROW_COUNT);

    private final long[] orders = new long[MAX_ROW_COUNT];
    private final int[] missedRows = new int[MAX_ROW_COUNT];
    private final long[] addresses = new long[MAX_ATTEMPT_COUNT + VectorApi.STEP];
    private final int[] rowIndexes = new int[MAX_ATTEMPT_COUNT + VectorApi.STEP];

    /**
     * Loads the rows of the ascending {@code vertices[0..count)}.
     *
     * @param cachedOrders by vertex, the order of its row, or 0 until this method has computed one that fits
     */
    void loadRows(GraphShard graph, int[] vertices, int count, CheckedArray cachedOrders) {
        ranked.loadRows(graph, vertices, count);
        cachedOrders.gatherElements(vertices, orders, count);
        int missedCount = 0;
        for (int row = 0; row < count; row++) {
            missedRows[missedCount] = row;
            missedCount += 1 - (int) ((orders[row] | -orders[row]) >>> (Long.SIZE - 1));
        }
        if (missedCount > 0) {
            cachedOrders.ensureAllocated();
            ranked.computeOrders(graph, missedRows, missedCount, orders);
        }
        for (int index = 0; index < missedCount; index++) {
            long order = orders[missedRows[index]];
            cachedOrders.set(vertices[missedRows[index]], (order & ~cachedOrders.getValueMask()) == 0 ? order : 0);
        }
        ranked.setOrders(graph, orders, count);
    }

    /** See {@link RankedRows#resolveEdges}. All arrays have room for a further vector, and {@code attempts} is overwritten. */
    int resolveEdges(GraphShard graph, long[] attempts, int count, long[] localEdges, long[] cutEdges) {
        if (!VectorApi.isEnabled() || !graph.hasContiguousIds()) {
            return ranked.resolveEdges(graph, attempts, count, localEdges, cutEdges);
        }
        int localCount = SenderRowsSimd.selectLocalEdges(
                ranked.getLocalRanges(), ranked.getSourceOffsets(), attempts, count, rowIndexes, addresses, localEdges);
        RankedRows.addTargets(graph, addresses, localCount, localEdges);
        ranked.resolveEdges(graph, attempts, count - localCount, localEdges, cutEdges);
        return localCount;
    }
}
