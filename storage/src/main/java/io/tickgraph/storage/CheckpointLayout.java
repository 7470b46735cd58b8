package io.tickgraph.storage;

/**
 * Identifies a checkpoint file by its size, and by the checksums of its first block and of all blocks.
 *
 * @param isSnapshot whether it is a {@link SnapshotBlob} instead of a {@link CheckpointFile}
 */
public record CheckpointLayout(long sizeBytes, long checksums, boolean isSnapshot) {
    public static final CheckpointLayout EMPTY = new CheckpointLayout(0, 0, false);
}
