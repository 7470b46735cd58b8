package io.tickgraph.engine.state;

import io.tickgraph.api.Field;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.NativeArena;
import org.jspecify.annotations.Nullable;

/**
 * The column of a field or timer. It converts between values and stored bits, and its writes update the digest and the
 * timer's index.
 */
public final class FieldColumn extends StateColumn {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private record Scratch(long[] oldBits, long[] newBits, long[] salts) {
        Scratch() {
            this(new long[ColumnCache.BATCH_SIZE], new long[ColumnCache.BATCH_SIZE], new long[ColumnCache.BATCH_SIZE]);
        }
    }

    private final Field field;
    private final long bitMask;

    /** The sign bit of the stored value; 0 if it is unsigned. */
    private final long signBit;

    /** The largest valid value plus {@link #signBit}, as an unsigned number. */
    private final long maxOffsetValue;

    /** Null for a derived timer. */
    private final @Nullable CheckedLong digest;

    private final UndoLog undoLog;
    private @Nullable TimerIndex timerIndex;

    FieldColumn(
            String name,
            Field field,
            int vertexCount,
            @Nullable CheckedLong digest,
            UndoLog undoLog,
            NativeArena arena) {
        super(name, field.index(), vertexCount, field.type().getSizeBytes(), arena);
        enableAccessTracking();
        if (digest != null) {
            // The checksums of a derived timer are compared, so its element size must not depend on earlier values.
            enableCompactStorage();
        }
        this.field = field;
        this.digest = digest;
        this.undoLog = undoLog;
        int bitCount = field.type().getSizeBytes() * Byte.SIZE;
        bitMask = -1L >>> (Long.SIZE - bitCount);
        signBit = field.type().isSigned() ? 1L << (bitCount - 1) : 0;
        maxOffsetValue = field.labels().isEmpty() ? bitMask : field.labels().size() - 1;
    }

    public Field getField() {
        return field;
    }

    /** Returns {@code value} if it is in the range of the field. */
    public long checkValue(long value) {
        if (Long.compareUnsigned(value + signBit, maxOffsetValue) > 0) {
            throw new IllegalArgumentException("value=" + value + " is outside the range " + -signBit + ".."
                    + (maxOffsetValue - signBit) + " of field '" + field.name() + "'");
        }
        return value;
    }

    /** Returns whether {@link #checkValue} accepts the first {@code count} of {@code values}. */
    public boolean areValid(long[] values, int count) {
        long signs = 0;
        for (int position = 0; position < count; position++) {
            long offsetValue = values[position] + signBit;
            signs |= offsetValue | (maxOffsetValue - offsetValue);
        }
        return signs >= 0 || maxOffsetValue == -1;
    }

    void setTimerIndex(TimerIndex index) {
        timerIndex = index;
    }

    long getSignBit() {
        return signBit;
    }

    long getMaxOffsetValue() {
        return maxOffsetValue;
    }

    long getValue(int vertex) {
        return (getAndMark(vertex) ^ signBit) - signBit;
    }

    /** Reads the values of {@code count} ascending vertices. */
    public void readValues(int[] vertices, long[] values, int count) {
        gatherElements(vertices, values, count);
        if ((getValueMask() & signBit) > 0) {
            for (int position = 0; position < count; position++) {
                values[position] = (values[position] ^ signBit) - signBit;
            }
        }
    }

    void writeValue(int vertex, long vertexId, long value) {
        long bits = value & bitMask;
        long oldBits = setBits(vertex, bits);
        undoLog.recordWrite(this, vertex, oldBits);
        if (digest != null) {
            digest.add(StateDigest.computeChange(vertexId, field.index(), oldBits, bits));
        }
        if (timerIndex != null) {
            timerIndex.addTimer(vertex, (int) value);
        }
    }

    /** Writes valid values to {@code count} ascending vertices. */
    public void writeValues(int[] vertices, long[] vertexIds, long[] values, int count) {
        Scratch scratch = SCRATCH.get();
        long[] oldBits = scratch.oldBits;
        long[] newBits = values;
        if (signBit > 0) {
            newBits = scratch.newBits;
            for (int position = 0; position < count; position++) {
                newBits[position] = values[position] & bitMask;
            }
        }
        setAllBits(vertices, oldBits, newBits, count);
        if (!isAllocated()) {
            return;
        }
        if (getValueMask() >>> Character.SIZE != 0) {
            verifyCachedPages(vertices, count); // Narrow columns cost little to load again.
        }
        undoLog.recordWrites(this, vertices, oldBits, scratch.salts, count);
        if (digest != null) {
            digest.add(StateDigest.sumChanges(vertexIds, field.index(), oldBits, newBits, scratch.salts, count));
        }
        if (timerIndex != null) {
            timerIndex.addTimers(vertices, oldBits, newBits, count);
        }
    }
}
