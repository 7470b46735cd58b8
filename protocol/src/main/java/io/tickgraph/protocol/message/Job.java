package io.tickgraph.protocol.message;

import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Work other than a tick that a shard's primary does once. */
public sealed interface Job {
    /** Computes a shard's term of a setup round, which has at least {@code termBytes} in each of {@code shardCount} shards. */
    record Setup(long[] globals, long termBytes, int shardCount) implements Job {
        private static final long MAX_TOTAL_TERM_BYTES = 16 << 20;

        /** Returns whether a term for every shard at once could fill a heap. */
        public boolean isLarge() {
            return termBytes * shardCount > MAX_TOTAL_TERM_BYTES;
        }
    }

    /** Reports the hash and the destinations of the batches that a shard has sent in the committed tick. */
    record DescribeOutbox() implements Job {
        public static long[] encodeValues(long hash, IntStream destinations) {
            return LongStream.concat(LongStream.of(hash), destinations.asLongStream())
                    .toArray();
        }

        public static long decodeHash(long[] values) {
            return values[0];
        }

        public static ShardSet decodeDestinations(long[] values) {
            return ShardSet.of(
                    Arrays.stream(values).skip(1).mapToInt(Math::toIntExact).toArray());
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
