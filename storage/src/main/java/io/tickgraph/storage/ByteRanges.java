package io.tickgraph.storage;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A byte string that consists of ranges of other arrays, which must not change. {@link RecordCodec} encodes it like a
 * {@code byte[]} without concatenating the ranges.
 */
public final class ByteRanges {
    private final List<ByteBuffer> ranges;

    private ByteRanges(List<ByteBuffer> ranges) {
        this.ranges = ranges;
    }

    /** Copies small ranges and refers to large ones. */
    public static final class Builder {
        private final BinaryOutput output;

        public Builder(int expectedBytes) {
            output = new BinaryOutput(expectedBytes);
        }

        public void addVarint(int value) {
            output.writeUnsigned(value);
        }

        /** Appends {@code sizeBytes} as a varint, then that many bytes of {@code source}. */
        public void addSizedRange(byte[] source, int offset, int sizeBytes) {
            output.writeUnsigned(sizeBytes);
            output.writeRange(source, offset, sizeBytes);
        }

        public ByteRanges build() {
            return new ByteRanges(output.finishSegments());
        }

        /** Returns a value that refers to no source array. */
        public ByteRanges buildCopy() {
            return wrapArray(BinaryOutput.concatenateSegments(output.finishSegments()));
        }
    }

    static ByteRanges wrapArray(byte[] bytes) {
        return new ByteRanges(List.of(ByteBuffer.wrap(bytes)));
    }

    /** Returns the concatenation of the ranges. A decoded value returns its own array. */
    public byte[] toArray() {
        boolean isWholeArray = ranges.size() == 1
                && ranges.getFirst().remaining() == ranges.getFirst().array().length;
        return isWholeArray ? ranges.getFirst().array() : BinaryOutput.concatenateSegments(ranges);
    }

    void writeTo(BinaryOutput output) {
        output.writeUnsigned(BinaryOutput.countBytes(ranges));
        for (ByteBuffer range : ranges) {
            output.writeRange(range.array(), range.arrayOffset(), range.remaining());
        }
    }
}
