package io.tickgraph.engine.state;

import io.tickgraph.engine.StateCapture;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes a capture, one row group at a time. Equal states give equal bytes. */
record CaptureWriter(
        CaptureHeader header, byte[] auxiliaryState, GraphShard graph, List<StateColumn> columns, PreservedPages pages)
        implements StateCapture {
    @Override
    public long writeTo(OutputStream output) throws IOException {
        try (pages) {
            var blocks = new BlockWriter(output);
            byte[] encodedHeader = header.encode();
            blocks.writeBlock(encodedHeader, encodedHeader.length);
            var group = new RowGroup(header);
            long digest = 0;
            for (int groupIndex = 0; groupIndex < header.getGroupCount(); groupIndex++) {
                group.selectGroup(groupIndex);
                for (StateColumn column : columns) {
                    pages.transferPage(column, group);
                }
                digest += group.computeDigest(graph);
                group.writeGroup(blocks);
            }
            blocks.writeBlock(auxiliaryState, auxiliaryState.length);
            return digest;
        }
    }

    @Override
    public void close() {
        pages.close();
    }
}
