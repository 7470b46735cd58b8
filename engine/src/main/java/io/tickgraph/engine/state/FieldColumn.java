package io.tickgraph.engine.state;

import io.tickgraph.api.Field;
import io.tickgraph.engine.memory.NativeArena;

/** The column of a field, with the conversion between its integer values and its stored bits. */
public final class FieldColumn extends StateColumn {
    private final Field field;
    private final WriteLog writeLog;
    private final long saltOffset;
    private final long bitMask;

    /** The sign bit of the stored value; 0 if it is unsigned. */
    private final long signBit;

    /** The largest valid value plus {@link #signBit}, as an unsigned number. */
    private final long maxOffsetValue;

    FieldColumn(Field field, int vertexCount, WriteLog writeLog, NativeArena arena) {
        super(
                "field " + field.index() + " " + field.name(),
                field.index(),
                vertexCount,
                field.type().getSizeBytes(),
                arena);
        enableAccessTracking();
        enableCompactStorage();
        this.field = field;
        this.writeLog = writeLog;
        saltOffset = StateDigest.computeSaltInput(0, field.index());
        int bitCount = field.type().getSizeBytes() * Byte.SIZE;
        bitMask = -1L >>> (Long.SIZE - bitCount);
        signBit = field.type().isSigned() ? 1L << (bitCount - 1) : 0;
        maxOffsetValue = field.labels().isEmpty() ? bitMask : field.labels().size() - 1;
    }

    public long getValue(int vertex) {
        return (getAndMark(vertex) ^ signBit) - signBit;
    }

    /** Sets the zero-extended {@code bits} of a vertex and updates the digest. */
    public void writeField(int vertex, long vertexId, long bits) {
        writeLog.recordWrite(vertexId + saltOffset, setBits(vertex, bits), bits);
    }

    /** Returns the stored bits of {@code value}, which must be in the range of the field. */
    public long convertToBits(long value) {
        if (Long.compareUnsigned(value + signBit, maxOffsetValue) > 0) {
            throw createRangeError(value);
        }
        return value & bitMask;
    }

    private IllegalArgumentException createRangeError(long value) {
        return new IllegalArgumentException("value=" + value + " is outside the range " + -signBit + ".."
                + (maxOffsetValue - signBit) + " of field '" + field.name() + "'");
    }
}
