package io.tickgraph.graph.partition;

/** The vertex count and the degree sum of each node, cluster or shard, in terms of the input graph. */
record Loads(int[] vertexCounts, long[] degreeSums) {
    Loads(int size) {
        this(new int[size], new long[size]);
    }

    int getSize() {
        return vertexCounts.length;
    }

    /** Returns the load of each label, where node {@code n} has the label {@code labels[n]}. */
    Loads sumByLabel(int[] labels, int labelCount) {
        var sums = new Loads(labelCount);
        for (int node = 0; node < labels.length; node++) {
            sums.addLoad(labels[node], vertexCounts[node], degreeSums[node]);
        }
        return sums;
    }

    void addLoad(int index, int vertexCount, long degreeSum) {
        vertexCounts[index] += vertexCount;
        degreeSums[index] += degreeSum;
    }
}
