package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The first block of a capture. One block per row group follows, then one with the auxiliary state.
 *
 * @param groupShift a row group has {@code 1 << groupShift} vertices; its part of one column is a page
 * @param fieldCount how many of the first {@code columns} are fields
 */
record CaptureHeader(
        int vertexCount, int groupShift, boolean hasVertexIds, int fieldCount, List<ColumnFormat> columns) {
    private static final String MAGIC = "tickgraph state";
    private static final int FORMAT_VERSION = 1;

    /** An export buffers one row group of every shard. */
    private static final int TARGET_GROUP_BYTES = 256 << 10;

    private static final int MIN_GROUP_SHIFT = 9;
    private static final int MAX_GROUP_SHIFT = Character.SIZE;

    static CaptureHeader createHeader(
            int vertexCount, boolean hasVertexIds, int fieldCount, List<ColumnFormat> columns) {
        int rowBytes = Long.BYTES
                + columns.stream().mapToInt(column -> 1 << column.sizeShift()).sum();
        int groupShift = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(TARGET_GROUP_BYTES / rowBytes);
        return new CaptureHeader(
                vertexCount,
                Math.clamp(groupShift, MIN_GROUP_SHIFT, MAX_GROUP_SHIFT),
                hasVertexIds,
                fieldCount,
                columns);
    }

    static CaptureHeader decodeHeader(byte[] block) throws IOException {
        try {
            var input = new ByteReader(block);
            ByteReader.checkFormat(input.readString().equals(MAGIC), "the magic string is missing");
            input.readVersion("state capture", FORMAT_VERSION);
            var header = new CaptureHeader(
                    input.readCount(GraphShard.MAX_VERTEX_COUNT),
                    input.readCount(MAX_GROUP_SHIFT),
                    input.readCount(1) == 1,
                    input.readCount(),
                    input.readList(
                            _ -> new ColumnFormat(input.readString(), input.readCount(NativeMemory.LONG_SHIFT))));
            ByteReader.checkFormat(
                    header.fieldCount <= header.columns.size(),
                    "fieldCount=" + header.fieldCount + " exceeds columnCount=" + header.columns.size());
            ByteReader.checkFormat(
                    header.groupShift >= MIN_GROUP_SHIFT, "groupShift=" + header.groupShift + " is too small");
            return header;
        } catch (IllegalArgumentException exception) {
            throw new IOException("Cannot read the header of a state capture: " + exception.getMessage(), exception);
        }
    }

    byte[] encodeHeader() {
        var output = new ByteWriter();
        output.writeString(MAGIC);
        IntStream.of(FORMAT_VERSION, vertexCount, groupShift, hasVertexIds ? 1 : 0, fieldCount)
                .forEach(output::writeVarint);
        output.writeList(columns, column -> {
            output.writeString(column.name());
            output.writeVarint(column.sizeShift());
        });
        return output.copyBytes();
    }

    int getGroupCount() {
        return Math.ceilDiv(vertexCount, 1 << groupShift);
    }

    int getRowCount(int groupIndex) {
        return Math.min(1 << groupShift, vertexCount - (groupIndex << groupShift));
    }

    int getPageCount() {
        return columns.size() + (hasVertexIds ? 1 : 0);
    }

    int getMaxBitWidth(int page) {
        return page < columns.size() ? Byte.SIZE << columns.get(page).sizeShift() : Long.SIZE;
    }

    /** Returns the size of the largest row group plus 8 bytes of padding. */
    int computeBufferBytes() {
        long sizeBytes = IntStream.range(0, getPageCount())
                .mapToLong(page -> PagePacker.computePageBytes(getRowCount(0), getMaxBitWidth(page)))
                .sum();
        return Math.toIntExact(sizeBytes + Long.BYTES);
    }
}
