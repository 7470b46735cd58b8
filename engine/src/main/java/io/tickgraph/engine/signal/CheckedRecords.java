package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;

/** Encoded records that are kept between ticks. */
final class CheckedRecords implements CheckedState {
    private final CheckedLong recordCount;
    private byte[] bytes = new byte[0];
    private long checksum = Checksums.computeCrc(bytes);
    private boolean corrupt;

    CheckedRecords(CheckedParts parts) {
        recordCount = parts.addPart(new CheckedLong());
    }

    void setRecords(byte[] records, int count) {
        bytes = records;
        checksum = Checksums.computeCrc(records);
        recordCount.set(count);
    }

    long getChecksum() {
        return checksum;
    }

    long getSize() {
        return recordCount.get();
    }

    /** Returns the records. {@link #isIntact} reports a mismatch even after they are replaced. */
    byte[] getVerifiedBytes() {
        corrupt = !isIntact();
        return bytes;
    }

    @Override
    public boolean isIntact() {
        return !corrupt && checksum == Checksums.computeCrc(bytes);
    }

    @Override
    public void flipBit(long bitIndex) {
        if (bytes.length > 0) {
            bytes[(int) (bitIndex / Byte.SIZE % bytes.length)] ^= (byte) (1 << (int) (bitIndex % Byte.SIZE));
        }
    }
}
