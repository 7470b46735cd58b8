package io.tickgraph.engine.output;

import io.tickgraph.api.CounterTable;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the groups of a table in one shard without a hash table. A group's <b>slot</b> is the concatenation of the packed
 * values of its attributes, so slots ascend with keys.
 */
final class PackedKeys {
    private static final int MAX_SLOT_COUNT = 1 << 12;
    private static final int MIN_SLOT_LIMIT = 1 << 8;

    /** Every tick with an addition clears and scans all slots. */
    private static final int MIN_VERTICES_PER_SLOT = 32;

    private static final ThreadLocal<long[]> PACKED_VALUES =
            ThreadLocal.withInitial(() -> new long[ColumnCache.BATCH_SIZE]);

    private final Column[] columns;
    private final int slotCount;

    private PackedKeys(Column[] columns, int slotCount) {
        this.columns = columns;
        this.slotCount = slotCount;
    }

    /** Returns null if the table has computed keys or would need too many slots. */
    static @Nullable PackedKeys createKeys(CounterTable table, GraphShard graph) {
        if (!table.groupFunctions().isEmpty()) {
            return null;
        }
        Column[] columns = table.groupBy().stream()
                .map(attribute -> graph.getVertexAttribute(attribute.index()))
                .toArray(Column[]::new);
        long slotCount = 1L
                << Math.min(
                        Integer.SIZE,
                        Stream.of(columns).mapToInt(Column::getBitWidth).sum());
        return slotCount <= Math.clamp(graph.getVertexCount() / MIN_VERTICES_PER_SLOT, MIN_SLOT_LIMIT, MAX_SLOT_COUNT)
                ? new PackedKeys(columns, (int) slotCount)
                : null;
    }

    int getSlotCount() {
        return slotCount;
    }

    long getKey(int column, int vertex) {
        return columns[column].getLong(vertex);
    }

    /** Stores the slots of the first {@code count} of {@code vertices}. */
    void computeSlots(int[] vertices, int count, long[] slots) {
        long[] values = PACKED_VALUES.get();
        Arrays.fill(slots, 0, count, 0);
        for (Column column : columns) {
            if (column.getBitWidth() > 0) {
                column.gatherPackedNearby(vertices, count, values);
                appendBits(values, column.getBitWidth(), count, slots);
            }
        }
    }

    private static void appendBits(long[] values, int bitCount, int count, long[] slots) {
        for (int index = 0; index < count; index++) {
            slots[index] = (slots[index] << bitCount) | values[index];
        }
    }
}
