package io.tickgraph.protocol.blob;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The machines that should store each blob of a list. A pool of m machines has only 4m different sets of three, so few
 * simultaneous losses cover one. Each machine still shares blobs with 24 others, over which its takeover spreads; see
 * journal/replica-sets.md.
 */
public final class ReplicaSets {
    /** All differences within these sets are distinct. */
    private static final int[][] DISTANCES = {{0, 1, 3}, {0, 4, 12}, {0, 5, 15}, {0, 6, 13}};

    private ReplicaSets() {}

    /** Returns every index in the pool: first the blob's set, then the machines that replace its members. */
    public static IntStream rankMachines(int blobIndex, int poolSize) {
        int round = blobIndex / Math.max(1, poolSize);
        return IntStream.concat(
                        Arrays.stream(DISTANCES[round % DISTANCES.length]), IntStream.range(round, round + poolSize))
                .map(distance -> (blobIndex + distance) % Math.max(1, poolSize))
                .distinct()
                .limit(poolSize);
    }

    public static boolean containsMachine(int blobIndex, int poolSize, int machineIndex) {
        return rankMachines(blobIndex, poolSize)
                .limit(BlobIndex.REPLICA_COUNT)
                .anyMatch(index -> index == machineIndex);
    }
}
