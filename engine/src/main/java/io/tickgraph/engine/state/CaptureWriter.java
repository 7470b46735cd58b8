package io.tickgraph.engine.state;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Writes a capture, one {@link RowGroup} at a time. Equal states give equal bytes.
 *
 * @param auxiliaryCrc of {@code auxiliaryState}, which waits on the heap until the columns are written
 * @param remainingChecksums for each column, the checksum of the pages that have not been written yet
 */
record CaptureWriter(
        CaptureHeader header,
        byte[] auxiliaryState,
        long auxiliaryCrc,
        GraphShard graph,
        List<StateColumn> columns,
        long[] remainingChecksums,
        PreservedPages pages)
        implements StateCapture {
    @Override
    public long writeTo(OutputStream output) throws IOException {
        try (pages) {
            var blocks = new BlockWriter(output);
            byte[] encodedHeader = header.encodeHeader();
            blocks.writeBlock(encodedHeader, encodedHeader.length);
            ByteBuffer buffer = ByteBuffer.allocate(header.computeBufferBytes()).order(ByteOrder.LITTLE_ENDIAN);
            long[] vertexIds = new long[header.getRowCount(0)];
            long[] values = new long[vertexIds.length];
            long[] salts = new long[vertexIds.length];
            long digest = 0;
            for (int groupIndex = 0; groupIndex < header.getGroupCount(); groupIndex++) {
                digest += packGroup(groupIndex, vertexIds, values, salts, buffer.clear());
                blocks.writeBlock(buffer.array(), buffer.position());
            }
            verifyChecksums();
            blocks.writeBlock(auxiliaryState, auxiliaryState.length);
            return digest;
        }
    }

    @Override
    public void close() {
        pages.close();
    }

    /** Precedes the last block, without which a capture cannot be restored. */
    private void verifyChecksums() {
        if (Checksums.computeCrc(auxiliaryState) != auxiliaryCrc) {
            throw new CorruptStateException(graph.getShardIndex(), "auxiliary state of a capture");
        }
        for (StateColumn column : columns) {
            if (remainingChecksums[column.getIndex()] != 0) {
                throw new CorruptStateException(
                        graph.getShardIndex(), column.getFormat().name());
            }
        }
    }

    /** Packs one row group and returns the digest of its fields. The arrays are scratch space. */
    private long packGroup(int groupIndex, long[] vertexIds, long[] values, long[] salts, ByteBuffer output)
            throws IOException {
        int firstVertex = groupIndex << header.groupShift();
        int rowCount = header.getRowCount(groupIndex);
        StateDigest.loadVertexIds(graph, firstVertex, rowCount, vertexIds);
        long digest = 0;
        for (StateColumn column : columns) {
            pages.transferPage(column, firstVertex, values);
            if (column.getIndex() < header.fieldCount()) {
                digest += StateDigest.sumTerms(vertexIds, column.getIndex(), values, salts, rowCount);
            }
            if (PagePacker.packPage(values, rowCount, output) > 0) {
                remainingChecksums[column.getIndex()] -=
                        CheckedArray.sumTerms(pages.getSizeShift(column), firstVertex, values, 0, rowCount);
            }
        }
        if (header.hasVertexIds()) {
            long previousId = firstVertex == 0 ? 0 : graph.getVertexId(firstVertex - 1);
            for (int row = 0; row < rowCount; row++) {
                values[row] = vertexIds[row] - previousId;
                previousId = vertexIds[row];
            }
            PagePacker.packPage(values, rowCount, output);
        }
        return digest;
    }
}
