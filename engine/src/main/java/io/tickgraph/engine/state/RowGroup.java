package io.tickgraph.engine.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A reusable buffer for reading one row group of a capture. It has a packed page per column, then a page with the
 * differences of consecutive vertex ids if the capture includes them.
 */
final class RowGroup {
    private final CaptureHeader header;
    private final ByteBuffer buffer;
    private final int[] pageOffsets;
    private final int[] bitWidths;
    private int rowCount;

    RowGroup(CaptureHeader header) {
        this.header = header;
        buffer = ByteBuffer.allocate(header.computeBufferBytes()).order(ByteOrder.LITTLE_ENDIAN);
        pageOffsets = new int[header.getPageCount()];
        bitWidths = new int[pageOffsets.length];
    }

    int getRowCount() {
        return rowCount;
    }

    void readGroup(int groupIndex, BlockReader input) throws IOException {
        rowCount = header.getRowCount(groupIndex);
        int sizeBytes = input.readBlock(buffer.array());
        int offset = 0;
        for (int page = 0; page < pageOffsets.length; page++) {
            pageOffsets[page] = offset;
            bitWidths[page] = Byte.toUnsignedInt(buffer.get(offset));
            if (bitWidths[page] > header.getMaxBitWidth(page)) {
                throw new IOException(
                        "Page " + page + " of a state capture has the invalid bitWidth=" + bitWidths[page]);
            }
            offset += PagePacker.computePageBytes(rowCount, bitWidths[page]);
        }
        BlockReader.checkSize(sizeBytes, offset);
    }

    long getValue(int page, int row) {
        return PagePacker.unpackValue(buffer, pageOffsets[page], bitWidths[page], row);
    }

    /** Stores {@code count} values of a page, from {@code firstRow} on, at every {@code stride}th index from {@code offset}. */
    void copyValues(int page, int firstRow, int count, long[] values, int offset, int stride) {
        int pageOffset = pageOffsets[page];
        int bitWidth = bitWidths[page];
        for (int index = 0; index < count; index++) {
            values[offset + index * stride] = PagePacker.unpackValue(buffer, pageOffset, bitWidth, firstRow + index);
        }
    }

    /** Reads a page into {@code values}, and stores it in an unmodified column from {@code firstVertex}. */
    void unpackPage(int page, long[] values, StateColumn column, int firstVertex) {
        int bitWidth = bitWidths[page];
        if (bitWidth == 0) {
            Arrays.fill(values, 0, rowCount, 0);
            return;
        }
        PagePacker.unpackValues(buffer, pageOffsets[page], bitWidth, values, rowCount);
        column.ensureFits(-1L >>> (Long.SIZE - bitWidth));
        column.initializeRange(firstVertex, values, rowCount);
    }
}
