package io.tickgraph.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** Streams the rows of a capture that includes vertex ids, ascending by id. It buffers one row group. */
public final class CaptureReader {
    private final BlockReader blocks;
    private final CaptureHeader header;
    private final RowGroup group;
    private int nextGroupIndex;
    private int nextRow;
    private long vertexId;

    /** Reads the header. The caller closes {@code input}. */
    public CaptureReader(InputStream input) throws IOException {
        blocks = new BlockReader(input);
        header = CaptureHeader.decodeHeader(blocks.readBlock());
        if (!header.hasVertexIds()) {
            throw new IOException("The state capture was taken with includeVertexIds=false");
        }
        group = new RowGroup(header);
    }

    public int getVertexCount() {
        return header.vertexCount();
    }

    /**
     * Stores the next rows at the start of {@code values}, and returns their number, which is 0 at the end. A row is a
     * vertex id followed by the zero-extended bits of each field; {@code values} must have room for one.
     */
    public int readRows(long[] values) throws IOException {
        if (nextRow == group.getRowCount()) {
            if (nextGroupIndex == header.getGroupCount()) {
                return 0;
            }
            group.readGroup(nextGroupIndex++, blocks);
            nextRow = 0;
        }
        int rowLength = 1 + header.fieldCount();
        Objects.checkFromIndexSize(0, rowLength, values.length);
        int rowCount = Math.min(group.getRowCount() - nextRow, values.length / rowLength);
        for (int row = 0; row < rowCount; row++) {
            vertexId += group.getValue(header.columns().size(), nextRow + row);
            values[row * rowLength] = vertexId;
        }
        for (int field = 0; field < header.fieldCount(); field++) {
            group.copyValues(field, nextRow, rowCount, values, 1 + field, rowLength);
        }
        nextRow += rowCount;
        return rowCount;
    }
}
