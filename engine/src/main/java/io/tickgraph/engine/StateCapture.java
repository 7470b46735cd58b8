package io.tickgraph.engine;

import java.io.IOException;
import java.io.OutputStream;

/** A copy-on-write view of a shard's state. One thread may use and close it while another executes later ticks. */
public interface StateCapture extends AutoCloseable {
    /**
     * Writes the state once, and returns the digest recomputed from the fields that were written.
     *
     * @throws CorruptStateException if any captured value is corrupt; the output is then incomplete
     * @throws CaptureLimitException if the capture was aborted
     */
    long writeTo(OutputStream output) throws IOException;

    @Override
    void close();
}
