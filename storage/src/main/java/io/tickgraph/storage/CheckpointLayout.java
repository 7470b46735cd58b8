package io.tickgraph.storage;

/** Identifies a checkpoint file by its size, and by the checksums of its first block and of all blocks. */
public record CheckpointLayout(long sizeBytes, long checksums) {
    public static final CheckpointLayout EMPTY = new CheckpointLayout(0, 0);
}
