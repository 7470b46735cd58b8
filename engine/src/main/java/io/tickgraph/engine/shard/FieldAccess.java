package io.tickgraph.engine.shard;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;

/**
 * The column of a field and the conversion between its values and its stored bits.
 *
 * @param signBit the sign bit of the stored value; 0 if it is unsigned
 * @param maxOffsetValue the largest valid value plus {@code signBit}, as an unsigned number
 */
record FieldAccess(Field field, StateColumn column, boolean real, long bitMask, long signBit, long maxOffsetValue) {
    static FieldAccess create(Field field, ShardState state) {
        int bitCount = field.type().getSizeBytes() * Byte.SIZE;
        long bitMask = -1L >>> (Long.SIZE - bitCount);
        return new FieldAccess(
                field,
                state.getField(field.index()),
                field.type() == FieldType.DOUBLE,
                bitMask,
                field.type().isSigned() ? 1L << (bitCount - 1) : 0,
                field.labels().isEmpty() ? bitMask : field.labels().size() - 1);
    }

    long getValue(int vertex) {
        return (column.getBits(vertex) ^ signBit) - signBit;
    }

    long convertToBits(long value) {
        if (Long.compareUnsigned(value + signBit, maxOffsetValue) > 0) {
            throw createRangeError(value);
        }
        return value & bitMask;
    }

    FieldAccess checkReal(boolean expectedReal) {
        if (real != expectedReal) {
            throw createTypeError();
        }
        return this;
    }

    private IllegalArgumentException createRangeError(long value) {
        return new IllegalArgumentException("value=" + value + " is outside the range " + -signBit + ".."
                + (maxOffsetValue - signBit) + " of field '" + field.name() + "'");
    }

    private IllegalArgumentException createTypeError() {
        return new IllegalArgumentException("Field '" + field.name() + "' has type " + field.type() + "; use "
                + (real ? "getDouble and setDouble" : "getLong and setLong"));
    }
}
