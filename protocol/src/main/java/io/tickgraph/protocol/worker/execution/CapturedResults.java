package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import java.util.List;
import java.util.function.Consumer;

/** The content of a checkpoint's header. It may stay spilled until the write, since a snapshot captures all shards at once. */
record CapturedResults(
        long runKey, int shard, LogPosition position, long digest, Outbox outbox, List<RetainedRows> unsealedRows) {
    long countBytes() {
        return outbox.data().getSizeBytes() + RetainedRows.countBytes(unsealedRows);
    }

    void visitBuffers(Consumer<SpillableBytes> visitor) {
        visitor.accept(outbox.data());
        unsealedRows.forEach(rows -> visitor.accept(rows.data()));
    }

    /** Runs in a task; see {@link SpillableBytes#readArray}. */
    CheckpointFile.Header readHeader() {
        return new CheckpointFile.Header(
                runKey,
                shard,
                position,
                digest,
                outbox.readBatches(),
                unsealedRows.stream().map(RetainedRows::readChunk).toList());
    }

    /** Checks the output rows in {@code header}, a result of {@link #readHeader}. */
    void verifyRows(CheckpointFile.Header header) {
        for (int index = 0; index < unsealedRows.size(); index++) {
            unsealedRows.get(index).verifyChecksum(header.outputs().get(index).rows());
        }
    }
}
