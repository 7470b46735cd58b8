package io.tickgraph.engine.shard;

import io.tickgraph.engine.state.ColumnCache;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ascending vertices of a block: a whole batch of the {@link ColumnCache}, or a selection from another block. */
final class BlockRows {
    private final int[] ownVertices = new int[ColumnCache.BATCH_SIZE];
    private final long[] ownIds = new long[ColumnCache.BATCH_SIZE];

    /** The parent's row for each row, unless the block has all of them. */
    private final long[] parentRows = new long[ColumnCache.BATCH_SIZE];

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
        count = BlockLoops.listNonZero(conditions, source.count, parentRows);
        vertices = null;
        ids = null;
    }

    int getCount() {
        return count;
    }

    /** Returns the position of {@code row} in the batch. */
    int getPosition(int row) {
        return parent == null ? row : parent.getPosition(hasAllRows() ? row : (int) parentRows[row]);
    }

    int[] getVertices() {
        if (vertices == null) {
            int[] parentVertices = requireParent().getVertices();
            BlockLoops.gatherRows(parentVertices, parentRows, hasAllRows() ? 0 : count, ownVertices);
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
            BlockLoops.gatherRows(checkLength(parentColumn), parentRows, count, output);
        }
        return output;
    }

    void scatterColumn(long[] column, long[] parentColumn) {
        if (hasAllRows()) {
            System.arraycopy(column, 0, parentColumn, 0, count);
        } else {
            BlockLoops.scatterRows(column, parentRows, count, checkLength(parentColumn));
        }
    }

    private long[] checkLength(long[] parentColumn) {
        if (count > 0) {
            Objects.checkIndex(parentRows[count - 1], parentColumn.length);
        }
        return parentColumn;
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
