package io.tickgraph.api;

/** The storage type of a state field. The digest covers the raw bits, zero-extended. */
public enum FieldType {
    INT8(1, true),
    UINT8(1, false),
    INT16(2, true),
    UINT16(2, false),
    INT32(4, true),
    UINT32(4, false),
    INT64(8, true),
    /** Accepts any {@code long} and exports its bits as an unsigned decimal. */
    UINT64(8, false),
    /** Stored as {@link Double#doubleToLongBits}, which has a single NaN. */
    DOUBLE(8, true);

    private final int sizeBytes;
    private final boolean signed;

    FieldType(int sizeBytes, boolean signed) {
        this.sizeBytes = sizeBytes;
        this.signed = signed;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public boolean isSigned() {
        return signed;
    }
}
