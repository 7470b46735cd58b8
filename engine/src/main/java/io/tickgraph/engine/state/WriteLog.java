package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.CheckedLong;

/** Buffers the writes to a shard's fields, so that their digest terms are computed in vectorized loops. */
final class WriteLog {
    private static final int CAPACITY = 512;

    // The offsets of the sections of the buffer. The first section has the results of StateDigest.computeSaltInput.
    private static final int OLD_VALUES = CAPACITY;
    private static final int NEW_VALUES = 2 * CAPACITY;

    private final CheckedLong digest;
    private final long[] buffer = new long[3 * CAPACITY];
    private int writeCount;

    WriteLog(CheckedLong digest) {
        this.digest = digest;
    }

    void recordWrite(long saltInput, long oldBits, long newBits) {
        int position = writeCount;
        buffer[position + NEW_VALUES] = newBits;
        buffer[position] = saltInput;
        buffer[position + OLD_VALUES] = oldBits;
        if (++writeCount == CAPACITY) {
            flushWrites();
        }
    }

    void flushWrites() {
        StateDigest.convertToSalts(buffer, writeCount);
        digest.add(StateDigest.sumSaltedTerms(buffer, buffer, NEW_VALUES, writeCount)
                - StateDigest.sumSaltedTerms(buffer, buffer, OLD_VALUES, writeCount));
        writeCount = 0;
    }
}
