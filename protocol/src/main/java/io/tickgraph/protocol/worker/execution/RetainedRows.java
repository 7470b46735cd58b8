package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.CheckpointFile;
import java.util.Collection;
import java.util.zip.CRC32C;

/** The output rows of one tick, which stay in memory or in a spill file until they are sealed. */
record RetainedRows(int tick, SpillableBytes data, long checksum) {
    RetainedRows(int tick, byte[] rows) {
        this(tick, SpillableBytes.wrapRows(rows), computeChecksum(rows));
    }

    static long countBytes(Collection<RetainedRows> tickRows) {
        return tickRows.stream().mapToLong(rows -> rows.data().getSizeBytes()).sum();
    }

    /** Runs in a task; see {@link SpillableBytes#readArray}. */
    CheckpointFile.OutputChunk readChunk() {
        return new CheckpointFile.OutputChunk(tick, data.readArray());
    }

    /** Checks {@code rows}, which were read from {@code data}, after their last use. */
    void verifyChecksum(byte[] rows) {
        if (computeChecksum(rows) != checksum) {
            throw new CorruptStateException("The output rows of tick " + tick + " have changed in memory");
        }
    }

    private static long computeChecksum(byte[] rows) {
        var checksum = new CRC32C();
        checksum.update(rows);
        return checksum.getValue();
    }
}
