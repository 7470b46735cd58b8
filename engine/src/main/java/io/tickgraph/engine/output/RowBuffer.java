package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.memory.ByteWriter;

/** The encoded rows of one table in the current tick. */
final class RowBuffer {
    private static final int RETAINED_BYTES = 256 << 10;

    private final RowTable table;

    /** The label count of each category column; -1 for other columns. */
    private final int[] labelCounts;

    private final ByteWriter rows = new ByteWriter();
    private int rowCount;
    private long previousVertexId;

    RowBuffer(RowTable table) {
        this.table = table;
        labelCounts = table.columns().stream()
                .mapToInt(column ->
                        column.type() == ValueType.CATEGORY ? column.labels().size() : -1)
                .toArray();
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    void appendRow(long vertexId, long[] values) {
        if (values.length != labelCounts.length) {
            throw new IllegalArgumentException("Table '" + table.name() + "' requires " + labelCounts.length
                    + " values per row, found " + values.length);
        }
        rows.writeSigned(vertexId - previousVertexId);
        previousVertexId = vertexId;
        for (int column = 0; column < values.length; column++) {
            long value = values[column];
            if (labelCounts[column] >= 0 && value != Column.NULL && (value < 0 || value >= labelCounts[column])) {
                throw new IllegalArgumentException(
                        "Column '" + table.columns().get(column).name() + "' has no label with index " + value);
            }
            rows.writeSigned(OutputDecoder.encodeValue(value));
        }
        rowCount++;
    }

    void drainTo(ByteWriter output) {
        output.writeVarint(rowCount);
        output.writeBytes(rows.copyBytes());
        rows.clear(RETAINED_BYTES);
        rowCount = 0;
        previousVertexId = 0;
    }
}
