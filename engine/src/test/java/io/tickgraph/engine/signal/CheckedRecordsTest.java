package io.tickgraph.engine.signal;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;

final class CheckedRecordsTest {
    /** The powers of 31 repeat modulo 2^26 at this distance, so these flips cancel in {@code Arrays.hashCode}. */
    @Test
    void detectsOppositeFlipsInDistantBytes() {
        int distanceBytes = 1 << 21;
        var bytes = new byte[distanceBytes + 1];
        bytes[0] = 1 << 6;
        var records = new CheckedRecords(new CheckedParts());
        records.setRecords(bytes, 1);
        records.flipBit(6);
        records.flipBit((long) distanceBytes * Byte.SIZE + 6);

        assertFalse(records.isIntact());
    }
}
