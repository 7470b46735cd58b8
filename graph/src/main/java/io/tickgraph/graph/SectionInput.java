package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Splits a shard file into the sections that {@link SectionOutput} wrote, with bounds checks. */
final class SectionInput {
    private final MemorySegment file;
    private long offset;

    SectionInput(MemorySegment file) {
        this.file = file.isNative()
                ? file
                : Arena.ofAuto().allocate(file.byteSize()).copyFrom(file);
    }

    long readLong() {
        return advanceTo(offset + Long.BYTES).get(ShardFormat.LONG, 0);
    }

    int readInt(String name, int minimum, int maximum) {
        int value = advanceTo(offset + Integer.BYTES).get(ShardFormat.INT, 0);
        checkRange(name, value, minimum, maximum);
        return value;
    }

    /** Returns the next {@code sizeBytes} bytes and the padding that ends their section. */
    Section readSection(long sizeBytes) {
        return new Section(advanceTo(ShardFormat.getNextSectionOffset(offset + sizeBytes)));
    }

    Column readColumn(int count) {
        long base = readLong();
        int bitWidth = readInt("a column's bit width", 0, Long.SIZE);
        checkInput(
                bitWidth <= ShardFormat.MAX_PACKED_BITS || bitWidth == Long.SIZE,
                "a column has the unsupported bit width %d",
                bitWidth);
        int shift = readInt("a column's shift", 0, Long.SIZE - 1);
        return new Column(
                readSection(Math.ceilDiv((long) count * bitWidth, Long.SIZE) * Long.BYTES), base, bitWidth, shift);
    }

    void checkEnd() {
        InputChecks.checkEqual("the file size", file.byteSize(), offset);
    }

    private MemorySegment advanceTo(long end) {
        checkRange("the end offset of a section", end, offset, file.byteSize());
        MemorySegment slice = file.asSlice(offset, end - offset);
        offset = end;
        return slice;
    }
}
