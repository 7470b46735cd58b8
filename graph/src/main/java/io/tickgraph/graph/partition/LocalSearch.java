package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.atomic.LongAdder;

/**
 * Localized Fiduccia-Mattheyses refinement. A search starts at one node, repeatedly makes the best move among the
 * neighbors of the moved nodes even if it increases the cut, and then reverts the moves after the lowest cut.
 *
 * <p>Searches are sequential. Their budget counts adjacency entries instead of time, so the result is deterministic.
 */
final class LocalSearch {
    private static final int MAX_ROUND_COUNT = 6;

    /** A node starts a search if its move adds at most this fraction of its edges to the cut. */
    private static final double MAX_START_LOSS = 0.35;

    /** The range of the number of moves without a new lowest cut after which a search ends. */
    private static final int MIN_STEP_COUNT = 8;

    private static final int MAX_STEP_COUNT = 300;

    /** Within that range, a search ends at a loss of this many standard deviations of a random walk with its steps. */
    private static final double MAX_LOSS_DEVIATIONS = 2;

    /** Refinement ends when a round, or one of this many slices of the budget, gains too little. */
    private static final int SLICE_COUNT = 16;

    private static final double MIN_CUT_REDUCTION = 0.001;

    private final Partition partition;
    private final LevelGraph graph;

    /**
     * For each node, an upper bound on the cut reduction of its best move. A move updates the bound of each neighbor in
     * constant time, where exact gains would need a table of nodes by shards.
     */
    private final float[] gainBounds;

    /** For each node, the lowest gain at which it starts a search. */
    private final float[] minStartGains;

    private final BitSet movedInSearch = new BitSet();
    private final BitSet movedInRound = new BitSet();
    private final NodeQueue queue = new NodeQueue();
    private final NeighborList neighbors = new NeighborList();
    private long visitedEntryCount;

    /** Prepares to modify {@code partition}. */
    LocalSearch(Partition partition) {
        this.partition = partition;
        graph = partition.getGraph();
        gainBounds = new float[graph.getNodeCount()];
        minStartGains = new float[graph.getNodeCount()];
        // Without a set bit at its end, BitSet.clear searches for the highest one in linear time.
        movedInSearch.set(graph.getNodeCount());
    }

    /** Reduces the cut, visiting about {@code maxEntryCount} adjacency entries at most. */
    void refinePartition(long maxEntryCount) {
        double minGain = MIN_CUT_REDUCTION * initializeGains();
        long sliceLength = maxEntryCount / SLICE_COUNT;
        long sliceEnd = sliceLength;
        long sliceGain = 0;
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            movedInRound.clear();
            long roundGain = 0;
            for (int node = 0; node < gainBounds.length; node++) {
                if (gainBounds[node] <= minStartGains[node] || movedInRound.get(node)) {
                    continue;
                }
                long gain = runSearch(node, visitedEntryCount + sliceLength);
                roundGain += gain;
                sliceGain += gain;
                if (visitedEntryCount >= sliceEnd) {
                    if (sliceGain <= minGain || visitedEntryCount >= maxEntryCount) {
                        return;
                    }
                    sliceEnd = visitedEntryCount + sliceLength;
                    sliceGain = 0;
                }
            }
            if (roundGain <= minGain) {
                return;
            }
        }
    }

    /** Returns the cut, which the same pass over the graph yields. */
    private long initializeGains() {
        var cutEndpointCount = new LongAdder();
        graph.visitNodes(0, gainBounds.length, (node, connections) -> {
            partition.readConnections(node, connections);
            gainBounds[node] = computeMaxGain(node, connections);
            long weight = connections.sumWeights();
            minStartGains[node] = (float) (-MAX_START_LOSS * weight);
            cutEndpointCount.add(weight - connections.findWeight(partition.getPart(node)));
        });
        return cutEndpointCount.sum() / 2;
    }

    /** Returns the cut reduction. */
    private long runSearch(int startNode, long maxVisitedEntryCount) {
        var movedNodes = new IntArrayList();
        var sources = new IntArrayList();
        var progress = new SearchProgress();
        queue.clear();
        queue.addNode(startNode, -gainBounds[startNode]);
        while (!queue.isEmpty() && progress.canImprove() && visitedEntryCount < maxVisitedEntryCount) {
            float queuedGain = -queue.getLowestCost();
            int node = queue.removeNode();
            if (movedInSearch.get(node) || queuedGain > gainBounds[node] || !partition.canRemoveNode(node)) {
                continue;
            }
            readNeighbors(node);
            neighbors.groupByLabel(partition.getParts());
            gainBounds[node] = computeMaxGain(node, neighbors);
            int source = partition.getPart(node);
            int target = neighbors.findHeaviestKey(shard -> shard != source && partition.canAddNode(shard, node));
            if (target < 0) {
                continue;
            }
            int gain = neighbors.findWeight(target) - neighbors.findWeight(source);
            if ((float) gain < queuedGain) {
                queue.addNode(node, -gain);
                continue;
            }
            movedNodes.add(node);
            sources.add(source);
            movedInSearch.set(node);
            movedInRound.set(node);
            moveNode(node, target);
            enqueueNeighbors(target);
            progress.addMove(gain);
        }
        for (int index = movedNodes.size() - 1; index >= 0; index--) {
            movedInSearch.clear(movedNodes.getInt(index));
            if (index >= movedNodes.size() - progress.stepCount) {
                moveNode(movedNodes.getInt(index), sources.getInt(index));
            }
        }
        return progress.bestGain;
    }

    /** Ignores the capacity, which other moves change. */
    private int computeMaxGain(int node, NeighborList connections) {
        int source = partition.getPart(node);
        int target = connections.findHeaviestKey(shard -> shard != source);
        return connections.findWeight(target) - connections.findWeight(source);
    }

    /** Leaves the neighbors of {@code node} in {@link #neighbors}. */
    private void moveNode(int node, int target) {
        int source = partition.getPart(node);
        partition.moveNode(node, target);
        readNeighbors(node);
        float gain = 0;
        for (int index = 0; index < neighbors.getSize(); index++) {
            int neighbor = neighbors.getKey(index);
            float weight = neighbors.getWeight(index);
            int shard = partition.getPart(neighbor);
            if (shard == source) {
                gainBounds[neighbor] += 2 * weight;
                gain -= weight;
            } else if (shard == target) {
                gainBounds[neighbor] -= weight;
                gain += weight;
            } else {
                gainBounds[neighbor] += weight;
            }
        }
        gainBounds[node] = Math.max(0, gainBounds[node]) - gain;
    }

    private void enqueueNeighbors(int excludedShard) {
        for (int index = 0; index < neighbors.getSize(); index++) {
            int neighbor = neighbors.getKey(index);
            if (partition.getPart(neighbor) != excludedShard && !movedInSearch.get(neighbor)) {
                queue.addNode(neighbor, -gainBounds[neighbor]);
            }
        }
    }

    private void readNeighbors(int node) {
        graph.readNeighbors(node, neighbors);
        visitedEntryCount += neighbors.getSize() + 1;
    }

    /** The gains of one search. Its steps are the moves since the lowest cut. */
    private static final class SearchProgress {
        private long bestGain;
        private int stepCount;
        private long stepSum;
        private double stepSquareSum;

        void addMove(int gain) {
            stepCount++;
            stepSum += gain;
            stepSquareSum += (double) gain * gain;
            if (stepSum > 0) {
                bestGain += stepSum;
                stepCount = 0;
                stepSum = 0;
                stepSquareSum = 0;
            }
        }

        boolean canImprove() {
            return stepCount < MIN_STEP_COUNT
                    || (stepCount < MAX_STEP_COUNT && -stepSum <= MAX_LOSS_DEVIATIONS * Math.sqrt(stepSquareSum));
        }
    }
}
