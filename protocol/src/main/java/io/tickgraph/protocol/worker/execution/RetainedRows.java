package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.storage.CheckpointFile;
import java.util.zip.CRC32C;

/** The output rows of one tick, which stay in memory until they are sealed. */
record RetainedRows(CheckpointFile.OutputChunk chunk, long checksum) {
    RetainedRows(CheckpointFile.OutputChunk chunk) {
        this(chunk, computeChecksum(chunk));
    }

    void verifyChecksum() {
        if (computeChecksum(chunk) != checksum) {
            throw new CorruptStateException("The output rows of tick " + chunk.tick() + " have changed in memory");
        }
    }

    private static long computeChecksum(CheckpointFile.OutputChunk chunk) {
        var checksum = new CRC32C();
        checksum.update(chunk.rows());
        return checksum.getValue();
    }
}
