package io.tickgraph.storage;

/** The bytes of a checkpoint as a follower downloads them: a base, then a delta if {@code sizeBytes} is larger. */
public record CheckpointLayout(Base base, long sizeBytes) {
    public static final CheckpointLayout EMPTY = new CheckpointLayout(new Base(0, 0), 0);

    /** Identifies a whole checkpoint by its size, and by the checksums of its first block and of all blocks. */
    public record Base(long sizeBytes, long checksums) {}
}
