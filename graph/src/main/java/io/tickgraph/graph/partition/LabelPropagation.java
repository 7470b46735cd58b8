package io.tickgraph.graph.partition;

import io.tickgraph.api.Hashing;

/**
 * Size-constrained label propagation: each node moves to the part that it has the most edges to and that has capacity.
 *
 * <p>A round visits the nodes in batches. The moves of a batch are chosen in parallel from an unchanging partition, then
 * applied in node order, so the result does not depend on the number of threads.
 */
final class LabelPropagation {
    /** Restricts the moves beyond the capacity. */
    @FunctionalInterface
    interface MoveFilter {
        boolean allowsMove(int node, int target);
    }

    private static final int RANGE_COUNT = 16;

    /** A batch is a pseudorandom subset of a range, because neighbors that choose together tend to swap parts. */
    private static final int BATCHES_PER_RANGE = 4;

    private final Partition partition;
    private final double sizePenalty;
    private final MoveFilter filter;
    private final long seed;

    /**
     * Prepares to modify {@code partition}.
     *
     * @param sizePenalty the fraction of a node's edges by which a part as large as the mean shard is devalued
     */
    LabelPropagation(Partition partition, double sizePenalty, MoveFilter filter, long seed) {
        this.partition = partition;
        this.sizePenalty = sizePenalty;
        this.filter = filter;
        this.seed = seed;
    }

    /** Runs at most {@code maxRoundCount} rounds, until one moves at most {@code minMovedFraction} of the nodes. */
    void runRounds(int maxRoundCount, double minMovedFraction) {
        int nodeCount = partition.getGraph().getNodeCount();
        int[] proposals = new int[Math.ceilDiv(nodeCount, RANGE_COUNT)];
        for (int round = 0; round < maxRoundCount; round++) {
            long moveCount = 0;
            for (int start = 0; start < nodeCount; start += proposals.length) {
                int end = start + Math.min(proposals.length, nodeCount - start);
                for (int batch = 0; batch < BATCHES_PER_RANGE; batch++) {
                    proposeMoves(start, end, round, batch, proposals);
                    moveCount += applyMoves(start, end, proposals);
                }
            }
            if (moveCount <= minMovedFraction * nodeCount) {
                return;
            }
        }
    }

    private void proposeMoves(int start, int end, int round, int batch, int[] proposals) {
        partition.getGraph().visitNodes(start, end, (node, connections) -> {
            long nodeSeed = Hashing.mix64(seed + node + (round + 1) * Hashing.GAMMA);
            proposals[node - start] = (nodeSeed & (BATCHES_PER_RANGE - 1)) == batch
                    ? choosePart(node, nodeSeed, connections)
                    : partition.getPart(node);
        });
    }

    private int choosePart(int node, long nodeSeed, NeighborList connections) {
        partition.readConnections(node, connections);
        long[] partDegreeSums = partition.getPartLoads().degreeSums();
        long degreeSum = partition.getGraph().getLoads().degreeSums()[node];
        double penaltyPerDegree =
                sizePenalty * degreeSum / partition.getCapacity().meanDegreeSum();
        int currentPart = partition.getPart(node);
        int bestPart = currentPart;
        double bestScore = connections.findWeight(currentPart)
                + computeTieBreaker(nodeSeed, currentPart)
                - penaltyPerDegree * (partDegreeSums[currentPart] - degreeSum);
        for (int index = 0; index < connections.getSize(); index++) {
            int part = connections.getKey(index);
            double score = connections.getWeight(index) + computeTieBreaker(nodeSeed, part);
            if (score > bestScore && part != currentPart) { // Most parts fail before their loads are read.
                score -= penaltyPerDegree * partDegreeSums[part];
                if (score > bestScore && partition.canAddNode(part, node) && filter.allowsMove(node, part)) {
                    bestPart = part;
                    bestScore = score;
                }
            }
        }
        return bestPart;
    }

    /** Returns a pseudorandom value below the weight of one edge. */
    private static double computeTieBreaker(long nodeSeed, int part) {
        return (((nodeSeed ^ part) * Hashing.GAMMA) >>> 40) * 0x1p-24;
    }

    private int applyMoves(int start, int end, int[] proposals) {
        int moveCount = 0;
        for (int node = start; node < end; node++) {
            int target = proposals[node - start];
            if (target != partition.getPart(node)
                    && partition.getPartLoads().vertexCounts()[target] > 0
                    && partition.canAddNode(target, node)
                    && partition.canRemoveNode(node)) {
                partition.moveNode(node, target);
                moveCount++;
            }
        }
        return moveCount;
    }
}
