package io.tickgraph.protocol.worker;

import io.tickgraph.engine.StateCapture;
import io.tickgraph.storage.CheckpointFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/** The state of a shard at one position, open for writing until {@code release} runs on the event loop. */
record Capture(CheckpointFile.Header header, StateCapture state, Consumer<Optional<Throwable>> release) {

    /** The state does not match the digest that was updated with each write, so memory has changed by itself. */
    static final class DigestMismatchException extends IOException {
        private static final long serialVersionUID = 1L;

        private DigestMismatchException(long actualDigest, long expectedDigest) {
            super(String.format(
                    Locale.ROOT, "The state in memory has digest %016x, expected %016x", actualDigest, expectedDigest));
        }
    }

    static void checkDigest(long actualDigest, long expectedDigest) throws DigestMismatchException {
        if (actualDigest != expectedDigest) {
            throw new DigestMismatchException(actualDigest, expectedDigest);
        }
    }

    /** Writes a checkpoint file, or fails before its end marker if the state is corrupt. Runs in a task. */
    void writeTo(OutputStream output) throws IOException {
        CheckpointFile.writeCheckpoint(output, header, this::writeState);
    }

    void writeState(OutputStream output) throws IOException {
        checkDigest(state.writeTo(output), header.digest());
    }
}
