package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Greedy graph growing: fills one shard after another, starting each from the largest unassigned node. */
final class InitialPartitioner {
    private static final int UNASSIGNED = -1;

    /** In edge endpoints. Growing balances the edges, because the rebalancer moves vertices of low degree cheaply. */
    private static final double VERTEX_LOAD = 0.01;

    private final LevelGraph graph;
    private final int[] shards;

    /** The nodes by descending load. Those outside {@code largestIndex..smallestIndex} are assigned. */
    private final int[] sortedNodes;

    private int largestIndex;
    private int smallestIndex;

    private InitialPartitioner(LevelGraph graph) {
        this.graph = graph;
        shards = new int[graph.getNodeCount()];
        Arrays.fill(shards, UNASSIGNED);
        sortedNodes = IntStream.range(0, shards.length).toArray();
        IntArrays.stableSort(sortedNodes, (left, right) -> Double.compare(getLoad(right), getLoad(left)));
        smallestIndex = shards.length - 1;
    }

    /** Returns the shard of each node. */
    static int[] assignShards(LevelGraph graph, int shardCount) {
        var partitioner = new InitialPartitioner(graph);
        double remainingLoad = IntStream.range(0, graph.getNodeCount())
                .mapToDouble(partitioner::getLoad)
                .sum();
        for (int shard = 0; shard < shardCount - 1; shard++) {
            remainingLoad -= partitioner.growShard(shard, remainingLoad / (shardCount - shard));
        }
        int[] shards = partitioner.shards;
        Arrays.setAll(shards, node -> shards[node] == UNASSIGNED ? shardCount - 1 : shards[node]);
        return shards;
    }

    /** Adds nodes while that brings the shard closer to {@code targetLoad}, and returns its load. */
    private double growShard(int shard, double targetLoad) {
        var frontier = new Frontier(graph, node -> shards[node] == UNASSIGNED);
        double load = 0;
        for (int node = selectNode(frontier, Double.POSITIVE_INFINITY);
                node >= 0;
                node = selectNode(frontier, 2 * (targetLoad - load))) {
            shards[node] = shard;
            load += getLoad(node);
            frontier.addNeighbors(node);
        }
        return load;
    }

    /** Returns a node below {@code maxLoad}: the best connected, else the largest, else the smallest, else -1. */
    private int selectNode(Frontier frontier, double maxLoad) {
        if (maxLoad <= 0) {
            return -1;
        }
        int adjacentNode = frontier.removeBestNode(node -> getLoad(node) < maxLoad);
        if (adjacentNode >= 0) {
            return adjacentNode;
        }
        while (largestIndex <= smallestIndex && shards[sortedNodes[largestIndex]] != UNASSIGNED) {
            largestIndex++;
        }
        while (largestIndex <= smallestIndex && shards[sortedNodes[smallestIndex]] != UNASSIGNED) {
            smallestIndex--;
        }
        if (largestIndex > smallestIndex || getLoad(sortedNodes[smallestIndex]) >= maxLoad) {
            return -1;
        }
        return sortedNodes[getLoad(sortedNodes[largestIndex]) < maxLoad ? largestIndex : smallestIndex];
    }

    private double getLoad(int node) {
        return graph.getLoads().degreeSums()[node]
                + VERTEX_LOAD * graph.getLoads().vertexCounts()[node];
    }
}
