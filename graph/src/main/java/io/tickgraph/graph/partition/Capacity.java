package io.tickgraph.graph.partition;

import java.util.Arrays;

/**
 * The limits on the loads of a shard or cluster.
 *
 * @param minRelativeLoad the lower limit on {@link #computeRelativeLoad}
 */
record Capacity(
        double meanVertexCount, double meanDegreeSum, long maxVertexCount, long maxDegreeSum, double minRelativeLoad) {
    private static final double MAX_SHARD_FACTOR = 1.15;
    private static final double MIN_SHARD_FACTOR = 0.5;

    /** Returns the limits for each of {@code shardCount} shards of a graph with the vertex degrees {@code degrees}. */
    static Capacity createShardCapacity(int[] degrees, int shardCount) {
        double degreeSum = Math.max(1, Arrays.stream(degrees).asLongStream().sum());
        return new Capacity(degrees.length / (double) shardCount, degreeSum / shardCount, 0, 0, 0)
                .withFactors(MIN_SHARD_FACTOR, MAX_SHARD_FACTOR);
    }

    /** Returns limits of {@code minFactor} and {@code maxFactor} times the mean shard. */
    Capacity withFactors(double minFactor, double maxFactor) {
        return new Capacity(
                meanVertexCount,
                meanDegreeSum,
                computeLimit(meanVertexCount, maxFactor),
                computeLimit(meanDegreeSum, maxFactor),
                minFactor);
    }

    /** Returns by how much the two loads exceed their limits in total, in units of the mean shard. */
    double computeExcess(long vertexCount, long degreeSum) {
        return Math.max(0, vertexCount - maxVertexCount) / meanVertexCount
                + Math.max(0, degreeSum - maxDegreeSum) / meanDegreeSum;
    }

    boolean admitsLoad(long vertexCount, long degreeSum) {
        return vertexCount <= maxVertexCount && degreeSum <= maxDegreeSum;
    }

    /** Returns the mean of the two loads at {@code index}, in units of the mean shard. */
    double computeRelativeLoad(Loads loads, int index) {
        return (loads.vertexCounts()[index] / meanVertexCount + loads.degreeSums()[index] / meanDegreeSum) / 2;
    }

    /** Rounds down, except where the shards could then not hold the graph. */
    private static long computeLimit(double mean, double factor) {
        return (long) Math.max(Math.ceil(mean * Math.min(1, factor)), mean * factor);
    }
}
