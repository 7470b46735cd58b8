package io.tickgraph.graph.partition;

/** A limit on both loads of a shard or cluster: {@code factor} times those of the mean shard. */
record Capacity(double meanVertexCount, double meanDegreeSum, double factor) {
    Capacity withFactor(double newFactor) {
        return new Capacity(meanVertexCount, meanDegreeSum, newFactor);
    }

    /** Returns by how much the two loads exceed their limits in total, in units of the mean shard. */
    double computeExcess(long vertexCount, long degreeSum) {
        return Math.max(0, vertexCount - computeLimit(meanVertexCount)) / meanVertexCount
                + Math.max(0, degreeSum - computeLimit(meanDegreeSum)) / meanDegreeSum;
    }

    boolean admitsLoad(long vertexCount, long degreeSum) {
        return vertexCount <= computeLimit(meanVertexCount) && degreeSum <= computeLimit(meanDegreeSum);
    }

    /** Returns the mean of the two loads at {@code index}, in units of the mean shard. */
    double computeRelativeLoad(Loads loads, int index) {
        return (loads.vertexCounts()[index] / meanVertexCount + loads.degreeSums()[index] / meanDegreeSum) / 2;
    }

    private long computeLimit(double mean) {
        return (long) Math.max(Math.ceil(mean), mean * factor);
    }
}
