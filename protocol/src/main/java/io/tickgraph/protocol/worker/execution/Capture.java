package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.SnapshotBlob;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The state of a shard at one position, open for writing until {@code release} runs on the event loop.
 *
 * @param verifyTopology throws {@link CorruptStateException} if the graph copy has changed
 */
record Capture(
        CapturedResults results, StateCapture state, Runnable verifyTopology, Consumer<Optional<Throwable>> release) {
    static void checkDigest(long actualDigest, long expectedDigest) {
        if (actualDigest != expectedDigest) {
            throw new CorruptStateException(String.format(
                    Locale.ROOT, "The state in memory has digest %016x, expected %016x", actualDigest, expectedDigest));
        }
    }

    /** Writes a checkpoint or a snapshot, or fails before its end marker if memory is corrupt. Runs in a task. */
    void writeTo(OutputStream output) throws IOException {
        CheckpointFile.Header header = results.readHeader();
        CheckpointFile.StateWriter writeState = stateOutput -> {
            verifyTopology.run();
            results.verifyRows(header);
            checkDigest(state.writeTo(stateOutput), results.digest());
        };
        if (header.runKey() == CheckpointFile.SNAPSHOT_RUN_KEY) {
            SnapshotBlob.writeSnapshot(output, header, writeState);
        } else {
            CheckpointFile.writeCheckpoint(output, header, writeState);
        }
    }
}
