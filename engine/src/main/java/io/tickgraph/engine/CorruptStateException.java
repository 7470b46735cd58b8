package io.tickgraph.engine;

/**
 * An executor's memory does not match its checksums. The executor is unusable, and its results since the last successful
 * {@link ShardExecutor#verifyState} must be discarded.
 */
public final class CorruptStateException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CorruptStateException(String message) {
        super(message);
    }

    public CorruptStateException(int shard, String partName) {
        this("The memory of shard=" + shard + " is corrupt: '" + partName + "' does not match its checksum");
    }
}
