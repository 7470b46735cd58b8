package io.tickgraph.engine.shard;

import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.state.ColumnCache;
import org.jspecify.annotations.Nullable;

/** The ascending vertices of a block: a whole batch of the {@link ColumnCache}, or a selection from another block. */
final class BlockRows {
    private final int[] ownVertices = new int[ColumnCache.BATCH_SIZE];
    private final long[] ownIds = new long[ColumnCache.BATCH_SIZE];

    /** The parent's row for each row, unless the block has all of them. */
    private final int[] parentRows = new int[ColumnCache.BATCH_SIZE];

    private @Nullable BlockRows parent;
    private int count;

    // Each is null until its first use.
    private int @Nullable [] vertices;
    private long @Nullable [] ids;

    void selectBatch(ColumnCache cache) {
        parent = null;
        count = cache.copyBatch(ownVertices, ownIds);
        vertices = ownVertices;
        ids = ownIds;
    }

    void selectRows(BlockRows source, long[] conditions) {
        parent = source;
        count = countNonZero(conditions, source.count);
        if (count > 0 && !hasAllRows()) {
            listNonZero(conditions, source.count, parentRows);
        }
        vertices = null;
        ids = null;
    }

    int getCount() {
        return count;
    }

    /** Returns the position of {@code row} in the batch. */
    int getPosition(int row) {
        return parent == null ? row : parent.getPosition(hasAllRows() ? row : parentRows[row]);
    }

    int[] getVertices() {
        if (vertices == null) {
            int[] parentVertices = requireParent().getVertices();
            for (int row = 0; !hasAllRows() && row < count; row++) {
                ownVertices[row] = parentVertices[parentRows[row]];
            }
            vertices = hasAllRows() ? parentVertices : ownVertices;
        }
        return vertices;
    }

    long[] getIds() {
        if (ids == null) {
            ids = hasAllRows()
                    ? requireParent().getIds()
                    : gatherColumn(requireParent().getIds(), ownIds);
        }
        return ids;
    }

    /** Returns {@code output}. */
    long[] gatherColumn(long[] parentColumn, long[] output) {
        if (hasAllRows()) {
            System.arraycopy(parentColumn, 0, output, 0, count);
        } else {
            for (int row = 0; row < count; row++) {
                output[row] = parentColumn[parentRows[row]];
            }
        }
        return output;
    }

    void scatterColumn(long[] column, long[] parentColumn) {
        if (hasAllRows()) {
            System.arraycopy(column, 0, parentColumn, 0, count);
        } else {
            for (int row = count - 1; row >= 0; row--) {
                parentColumn[parentRows[row]] = column[row];
            }
        }
    }

    /** Is vectorized, and most selections have no row or all rows. */
    private static int countNonZero(long[] conditions, int rowCount) {
        long sum = 0;
        for (int row = 0; row < rowCount; row++) {
            sum += testNonZero(conditions[row]);
        }
        return (int) sum;
    }

    private static void listNonZero(long[] conditions, int rowCount, int[] rows) {
        long size = 0;
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setElement(rows, size, row);
            size += testNonZero(conditions[row]);
        }
    }

    private static long testNonZero(long value) {
        return (value | -value) >>> (Long.SIZE - 1);
    }

    private boolean hasAllRows() {
        return count == requireParent().count;
    }

    private BlockRows requireParent() {
        if (parent == null) {
            throw new IllegalStateException("gatherColumn and scatterColumn require a result of selectRows");
        }
        return parent;
    }
}
