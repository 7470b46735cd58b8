package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.engine.memory.ByteReader;

/**
 * The encoding of a row's values. It exchanges {@link Column#NULL} and {@code -version}, so that the first takes one byte
 * and the second ten. Version 1 thus makes the frequent value -1 long; see journal/realistic-on-a-cluster.md.
 */
record RowFormat(int version) {
    private static final int FIRST_VERSION = 1;
    private static final int CURRENT_VERSION = 2;

    /** The format of all new rows. Output parts and snapshots may have the first one. */
    static final RowFormat CURRENT = new RowFormat(CURRENT_VERSION);

    static RowFormat readFormat(ByteReader input) {
        int version = input.readCount();
        if (version < FIRST_VERSION || version > CURRENT_VERSION) {
            throw new IllegalArgumentException(
                    "The tick output has version=" + version + ", expected " + FIRST_VERSION + ".." + CURRENT_VERSION);
        }
        return new RowFormat(version);
    }

    long getNullCode() {
        return -version;
    }

    /** Is its own inverse. */
    long encodeValue(long value) {
        long nullCode = getNullCode();
        // Without a branch, which would be unpredictable.
        long exchangeMask = computeZeroMask(value ^ Column.NULL) | computeZeroMask(value ^ nullCode);
        return value ^ (exchangeMask & (Column.NULL ^ nullCode));
    }

    private static long computeZeroMask(long value) {
        return ~(value | -value) >> (Long.SIZE - 1);
    }
}
