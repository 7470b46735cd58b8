package io.tickgraph.protocol.message;

import io.tickgraph.storage.LogPosition;

/** Work other than a tick that a shard's primary does once. */
public sealed interface Job {
    /** Computes a shard's term of a setup round, which has at least {@code termBytes}. */
    record Setup(long[] globals, long termBytes) implements Job {
        /** Returns whether a term for every shard at once could fill a heap. */
        public boolean isLarge() {
            return termBytes > 64 << 10;
        }
    }

    /** Checks a shard's whole state against its digest. */
    record VerifyState() implements Job {}

    /** Rebuilds a shard's executor from its checkpoint and log, which verifies every replayed tick. */
    record Replay() implements Job {}

    /**
     * Stores a shard's state as a blob. Each result has a position as its values: the first that of the capture, or else of
     * an executor that has passed the requested one; the last that of its blob.
     */
    record StoreSnapshot() implements Job {
        public static long[] encodePosition(LogPosition position) {
            return new long[] {position.tick(), position.hash()};
        }
    }

    /** Stores the output rows of several shards in {@code firstTick..lastTick} as one blob per table. */
    record StoreOutputs(int firstTick, int lastTick) implements Job {}
}
