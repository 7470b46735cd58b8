package io.tickgraph.protocol.worker.heap;

/** One shard's inbox or outbox exceeds {@link HeapBudget#computeMaxShardBytes}. */
public final class SignalLimitError extends OutOfMemoryError {
    private static final long serialVersionUID = 1L;

    final long sizeBytes;

    SignalLimitError(long sizeBytes, long limitBytes) {
        super("A shard's signals of one tick have sizeBytes=" + sizeBytes + ", above this worker's limitBytes="
                + limitBytes);
        this.sizeBytes = sizeBytes;
    }
}
