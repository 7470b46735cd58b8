package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A reusable buffer for one row group of a capture: a page per column, then the vertex ids if the capture has them. */
final class RowGroup {
    private final CaptureHeader header;

    /** Element {@code i} is the size of one row's values in the columns before {@code i}. */
    private final int[] rowOffsets;

    private final int rowBytes;
    private final ByteBuffer buffer;
    private final long[] vertexIds;
    private int firstVertex;
    private int rowCount;

    RowGroup(CaptureHeader header) {
        this.header = header;
        int columnCount = header.columns().size();
        rowOffsets = new int[columnCount + 1];
        for (int column = 0; column < columnCount; column++) {
            rowOffsets[column + 1] = Math.addExact(
                    rowOffsets[column], 1 << header.columns().get(column).sizeShift());
        }
        rowBytes = rowOffsets[columnCount] + (header.hasVertexIds() ? Long.BYTES : 0);
        vertexIds = new long[header.getRowCount(0)];
        buffer = ByteBuffer.allocate(Math.toIntExact((long) rowBytes * vertexIds.length + Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    int getFirstVertex() {
        return firstVertex;
    }

    int getRowCount() {
        return rowCount;
    }

    void selectGroup(int groupIndex) {
        firstVertex = groupIndex << header.groupShift();
        rowCount = header.getRowCount(groupIndex);
    }

    void readGroup(int groupIndex, BlockReader input) throws IOException {
        selectGroup(groupIndex);
        input.readBlock(buffer.array(), rowBytes * rowCount);
        long vertexId = 0;
        for (int row = 0; header.hasVertexIds() && row < rowCount; row++) {
            vertexId += buffer.getLong(getIdOffset(row));
            vertexIds[row] = vertexId;
        }
    }

    /** Writes the pages, with the vertex ids that {@link #computeDigest} loaded as compressible differences. */
    void writeGroup(BlockWriter output) throws IOException {
        for (int row = 0; header.hasVertexIds() && row < rowCount; row++) {
            buffer.putLong(getIdOffset(row), vertexIds[row] - (row == 0 ? 0 : vertexIds[row - 1]));
        }
        output.writeBlock(buffer.array(), rowBytes * rowCount);
    }

    void copyPageFrom(int column, long address) {
        NativeMemory.copyToArray(
                address, buffer.array(), rowOffsets[column] * rowCount, getValueBytes(column) * rowCount);
    }

    void copyPageTo(int column, long address) {
        NativeMemory.copyFromArray(
                buffer.array(), rowOffsets[column] * rowCount, address, getValueBytes(column) * rowCount);
    }

    long getVertexId(int row) {
        return vertexIds[row];
    }

    long getBits(int column, int row) {
        int valueBytes = getValueBytes(column);
        return buffer.getLong(rowOffsets[column] * rowCount + row * valueBytes)
                & (-1L >>> (Long.SIZE - valueBytes * Byte.SIZE));
    }

    /** Loads the group's vertex ids from {@code graph} and returns the digest of its fields. */
    long computeDigest(GraphShard graph) {
        for (int row = 0; row < rowCount; row++) {
            vertexIds[row] = graph.getVertexId(firstVertex + row);
        }
        long digest = 0;
        for (int field = 0; field < header.fieldCount(); field++) {
            for (int row = 0; row < rowCount; row++) {
                digest += StateDigest.computeTerm(vertexIds[row], field, getBits(field, row));
            }
        }
        return digest;
    }

    private int getValueBytes(int column) {
        return rowOffsets[column + 1] - rowOffsets[column];
    }

    private int getIdOffset(int row) {
        return (rowBytes - Long.BYTES) * rowCount + row * Long.BYTES;
    }
}
