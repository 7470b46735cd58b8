package io.tickgraph.storage;

/**
 * A point in a shard's history: its last executed tick, and a hash chained over the inputs and results of all its
 * ticks. Equal positions imply equal histories, whichever process or run produced them.
 */
public record LogPosition(int tick, long hash) {
    /** The position before tick 0. */
    public static final LogPosition INITIAL = new LogPosition(-1, 0);
}
