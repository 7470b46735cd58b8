package io.tickgraph.graph.partition;

import io.tickgraph.api.Hashing;
import java.util.stream.IntStream;

/**
 * Size-constrained label propagation: each node moves to the label that it has the most edges to and that has capacity.
 *
 * <p>A round visits the nodes in batches. The moves of a batch are chosen in parallel from unchanging labels, then
 * applied in node order, so the result does not depend on the number of threads.
 */
final class LabelPropagation {
    private static final int RANGE_COUNT = 16;

    /** A batch is a pseudorandom subset of a range, because neighbors that choose together tend to swap labels. */
    private static final int BATCHES_PER_RANGE = 4;

    private static final int MIN_TASK_COUNT = 64;
    private static final int MAX_TASK_NODE_COUNT = 4096;

    private final LevelGraph graph;
    private final Loads nodeLoads;
    private final int[] labels;
    private final Loads labelLoads;
    private final Capacity capacity;
    private final double sizePenalty;

    /**
     * Prepares to modify {@code labels} in place.
     *
     * @param sizePenalty the fraction of a node's edges by which a label as large as the mean shard is devalued
     */
    LabelPropagation(LevelGraph graph, int[] labels, int labelCount, Capacity capacity, double sizePenalty) {
        this.graph = graph;
        this.labels = labels;
        this.capacity = capacity;
        this.sizePenalty = sizePenalty;
        nodeLoads = graph.getLoads();
        labelLoads = nodeLoads.sumByLabel(labels, labelCount);
    }

    /** Runs at most {@code maxRoundCount} rounds, until one moves at most {@code minMovedFraction} of the nodes. */
    void runRounds(int maxRoundCount, double minMovedFraction) {
        int[] proposals = new int[Math.ceilDiv(labels.length, RANGE_COUNT)];
        for (int round = 0; round < maxRoundCount; round++) {
            long moveCount = 0;
            for (int start = 0; start < labels.length; start += proposals.length) {
                int length = Math.min(proposals.length, labels.length - start);
                for (int batch = 0; batch < BATCHES_PER_RANGE; batch++) {
                    proposeMoves(start, length, round, batch, proposals);
                    moveCount += applyMoves(start, length, proposals);
                }
            }
            if (moveCount <= minMovedFraction * labels.length) {
                return;
            }
        }
    }

    private void proposeMoves(int start, int length, int round, int batch, int[] proposals) {
        int taskSize = Math.clamp(length / MIN_TASK_COUNT, 16, MAX_TASK_NODE_COUNT);
        IntStream.range(0, Math.ceilDiv(length, taskSize)).parallel().forEach(task -> {
            var neighbors = new NeighborList();
            for (int offset = task * taskSize; offset < Math.min(length, (task + 1) * taskSize); offset++) {
                int node = start + offset;
                long seed = Hashing.mix64(node + (round + 1) * Hashing.GAMMA);
                proposals[offset] =
                        (seed & (BATCHES_PER_RANGE - 1)) == batch ? chooseLabel(node, seed, neighbors) : labels[node];
            }
        });
    }

    private int chooseLabel(int node, long seed, NeighborList neighbors) {
        graph.readNeighbors(node, neighbors);
        neighbors.groupByLabel(labels);
        long degreeSum = nodeLoads.degreeSums()[node];
        double penaltyPerDegree = sizePenalty * degreeSum / capacity.meanDegreeSum();
        int currentLabel = labels[node];
        int bestLabel = currentLabel;
        double bestScore = neighbors.findWeight(currentLabel)
                + computeTieBreaker(seed, currentLabel)
                - penaltyPerDegree * (labelLoads.degreeSums()[currentLabel] - degreeSum);
        for (int index = 0; index < neighbors.getSize(); index++) {
            int label = neighbors.getKey(index);
            double score = neighbors.getWeight(index) + computeTieBreaker(seed, label);
            if (score > bestScore && label != currentLabel) { // Most labels fail before their loads are read.
                score -= penaltyPerDegree * labelLoads.degreeSums()[label];
                if (score > bestScore && admitsNode(label, node)) {
                    bestLabel = label;
                    bestScore = score;
                }
            }
        }
        return bestLabel;
    }

    /** Returns a pseudorandom value below the weight of one edge. */
    private static double computeTieBreaker(long seed, int label) {
        return (((seed ^ label) * Hashing.GAMMA) >>> 40) * 0x1p-24;
    }

    private int applyMoves(int start, int length, int[] proposals) {
        int moveCount = 0;
        for (int offset = 0; offset < length; offset++) {
            int node = start + offset;
            int label = proposals[offset];
            if (label != labels[node] && labelLoads.vertexCounts()[label] > 0 && admitsNode(label, node)) {
                labelLoads.moveNode(nodeLoads, labels, node, label);
                moveCount++;
            }
        }
        return moveCount;
    }

    private boolean admitsNode(int label, int node) {
        return capacity.admitsLoad(
                (long) labelLoads.vertexCounts()[label] + nodeLoads.vertexCounts()[node],
                labelLoads.degreeSums()[label] + nodeLoads.degreeSums()[node]);
    }
}
