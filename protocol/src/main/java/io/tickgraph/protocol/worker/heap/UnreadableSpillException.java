package io.tickgraph.protocol.worker.heap;

import java.io.IOException;

/** Spilled bytes are lost, and must be fetched or computed again. No {@link IOException}, since the replica is intact. */
public final class UnreadableSpillException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnreadableSpillException(IOException cause) {
        super("Cannot read spilled signals or rows: " + cause, cause);
    }
}
