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
    private int row = -1;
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

    /** Advances to the next vertex; returns false after the last. */
    public boolean readNextRow() throws IOException {
        if (row + 1 >= group.getRowCount()) {
            if (nextGroupIndex == header.getGroupCount()) {
                return false;
            }
            group.readGroup(nextGroupIndex++, blocks);
            row = -1;
        }
        row++;
        vertexId += group.getValue(header.columns().size(), row);
        return true;
    }

    public long getVertexId() {
        return vertexId;
    }

    /** Returns the raw bits of a field of the current vertex, zero-extended. */
    public long getFieldBits(int fieldIndex) {
        return group.getValue(Objects.checkIndex(fieldIndex, header.fieldCount()), row);
    }
}
