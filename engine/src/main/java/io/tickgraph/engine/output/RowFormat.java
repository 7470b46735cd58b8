package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.engine.memory.ByteReader;

/**
 * The encoding of a row's values. It exchanges {@link Column#NULL} and {@code -version}, so that the first takes one byte
 * and the second ten. Version 1 thus makes the frequent value -1 long; see journal/realistic-on-a-cluster.md.
 */
record RowFormat(int version) {
    private static final int FIRST_VERSION = 1;
    private static final int CURRENT_VERSION = 2;

    /** A run that an earlier release stored keeps its format, because its log positions hash the output bytes. */
    static RowFormat selectFormat(ModelDefinition model) {
        return new RowFormat(
                model.scenarioVersion() > ScenarioHistory.SECOND_VERSION ? CURRENT_VERSION : FIRST_VERSION);
    }

    static RowFormat readFormat(ByteReader input) {
        int version = input.readCount();
        if (version < FIRST_VERSION || version > CURRENT_VERSION) {
            throw new IllegalArgumentException(
                    "The tick output has version=" + version + ", expected " + FIRST_VERSION + ".." + CURRENT_VERSION);
        }
        return new RowFormat(version);
    }

    /** Is its own inverse. */
    long encodeValue(long value) {
        long nullCode = -version;
        // Without a branch, which would be unpredictable.
        long exchangeMask = computeZeroMask(value ^ Column.NULL) | computeZeroMask(value ^ nullCode);
        return value ^ (exchangeMask & (Column.NULL ^ nullCode));
    }

    private static long computeZeroMask(long value) {
        return ~(value | -value) >> (Long.SIZE - 1);
    }
}
