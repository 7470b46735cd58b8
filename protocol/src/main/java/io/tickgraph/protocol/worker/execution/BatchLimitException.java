package io.tickgraph.protocol.worker.execution;

import io.tickgraph.storage.LogRecord;

/** The batches of one tick of one shard do not fit in a message. */
public final class BatchLimitException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private BatchLimitException(String message) {
        super(message);
    }

    /** Checks the size of the batches that the shard {@code verb}: sends or receives. */
    public static void checkSize(String verb, long sizeBytes) {
        if (sizeBytes > LogRecord.MAX_BATCH_BYTES) {
            throw new BatchLimitException("the shard " + verb + " " + Math.ceilDiv(sizeBytes, 1 << 20)
                    + " MiB of signals in one tick, above the limit of " + (LogRecord.MAX_BATCH_BYTES >> 20)
                    + " MiB; use a graph with more shards");
        }
    }
}
