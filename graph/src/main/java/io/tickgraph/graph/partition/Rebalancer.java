package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** Moves nodes out of shards that exceed their capacity, starting with those that add the fewest cut edges per load. */
final class Rebalancer {
    private static final int MAX_PASS_COUNT = 64;

    /** Bounds the search in a shard whose excess no other shard can take. */
    private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 10_000;

    /** Exceeds the rounding error of {@link Capacity#computeExcess}. */
    private static final double MIN_EXCESS_REDUCTION = 1e-12;

    private final Partition partition;
    private final NeighborList neighbors = new NeighborList();

    /** Prepares to modify {@code partition}. */
    Rebalancer(Partition partition) {
        this.partition = partition;
    }

    /**
     * Reduces the total excess with every move, which may exchange an excess of edges for a smaller one of vertices. Then
     * fills the shards below the lower limit.
     */
    void rebalanceShards() {
        boolean hasMoved = true;
        for (int pass = 0; pass < MAX_PASS_COUNT && hasMoved; pass++) {
            hasMoved = false;
            IntArrayList[] members = partition.collectMembers(shard -> partition.computeExcess(shard) > 0);
            for (int shard = 0; shard < members.length; shard++) {
                hasMoved |= !members[shard].isEmpty() && reduceLoad(shard, members[shard]);
            }
        }
        new ShardFiller(partition).fillShards();
    }

    private boolean reduceLoad(int shard, IntArrayList members) {
        IntToDoubleFunction benefit = createBenefitFunction(shard);
        int[] candidates = members.intStream()
                .filter(node -> benefit.applyAsDouble(node) > 0)
                .toArray();
        long[] initialIncreases = Arrays.stream(candidates)
                .parallel()
                .mapToLong(this::estimateCutIncrease)
                .toArray();
        var cutIncreases = new Int2LongOpenHashMap(candidates, initialIncreases);
        var queue = new NodeQueue();
        for (int index = 0; index < candidates.length; index++) {
            queue.addNode(candidates[index], initialIncreases[index] / benefit.applyAsDouble(candidates[index]));
        }
        boolean hasMoved = false;
        int failureCount = 0;
        while (partition.computeExcess(shard) > 0 && !queue.isEmpty() && failureCount < MAX_CONSECUTIVE_FAILURE_COUNT) {
            int node = queue.removeNode();
            if (!cutIncreases.containsKey(node)) {
                continue;
            }
            cutIncreases.remove(node);
            int target = chooseTarget(node);
            if (target < 0) {
                failureCount++;
                continue;
            }
            partition.moveNode(node, target);
            hasMoved = true;
            failureCount = 0;
            partition.getGraph().readNeighbors(node, neighbors);
            for (int index = 0; index < neighbors.getSize(); index++) {
                int neighbor = neighbors.getKey(index);
                if (cutIncreases.containsKey(neighbor)) { // Assumes that the neighbor would move to the same target.
                    cutIncreases.addTo(neighbor, -2L * neighbors.getWeight(index));
                    queue.addNode(neighbor, cutIncreases.get(neighbor) / benefit.applyAsDouble(neighbor));
                }
            }
        }
        return hasMoved;
    }

    /** Returns the benefit of moving a node out of {@code shard}. Only the loads that exceed their limit count. */
    private IntToDoubleFunction createBenefitFunction(int shard) {
        Capacity capacity = partition.getCapacity();
        Loads shardLoads = partition.getPartLoads();
        Loads nodeLoads = partition.getGraph().getLoads();
        double vertexBenefit =
                capacity.admitsLoad(shardLoads.vertexCounts()[shard], 0) ? 0 : 1 / capacity.meanVertexCount();
        double degreeBenefit =
                capacity.admitsLoad(0, shardLoads.degreeSums()[shard]) ? 0 : 1 / capacity.meanDegreeSum();
        return node -> vertexBenefit * nodeLoads.vertexCounts()[node]
                + degreeBenefit * nodeLoads.degreeSums()[node];
    }

    private long estimateCutIncrease(int node) {
        var connections = new NeighborList();
        int target = findAdjacentTarget(node, connections);
        return (long) connections.findWeight(partition.getPart(node)) - connections.findWeight(target);
    }

    /** Returns the best connected shard that can take {@code node}, or -1. Leaves its edges per shard in the list. */
    private int findAdjacentTarget(int node, NeighborList connections) {
        partition.readConnections(node, connections);
        return connections.findHeaviestKey(shard -> reducesExcess(node, shard));
    }

    /** Returns an adjacent shard, else the least loaded shard, that can take {@code node}; or -1. */
    private int chooseTarget(int node) {
        int target = findAdjacentTarget(node, neighbors);
        if (target >= 0) {
            return target;
        }
        double targetLoad = Double.POSITIVE_INFINITY;
        for (int shard = 0; shard < partition.getPartCount(); shard++) {
            double load = partition.computeSurplus(shard);
            if (load < targetLoad && reducesExcess(node, shard)) {
                target = shard;
                targetLoad = load;
            }
        }
        return target;
    }

    private boolean reducesExcess(int node, int target) {
        return target != partition.getPart(node) && partition.computeExcessChange(node, target) < -MIN_EXCESS_REDUCTION;
    }
}
