package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Grows each shard that is below the lower limit, with the nodes that are best connected to it. */
final class ShardFiller {
    private final Partition partition;

    /** The state of {@link #findStartNode}, which scans the nodes at most twice for all shards together. */
    private long scanIndex;

    /** Prepares to modify {@code partition}. */
    ShardFiller(Partition partition) {
        this.partition = partition;
    }

    void fillShards() {
        IntArrayList[] members = partition.collectMembers(shard -> partition.computeSurplus(shard) < 0);
        for (int shard = 0; shard < members.length; shard++) {
            if (partition.computeSurplus(shard) < 0) {
                fillShard(shard, members[shard]);
            }
        }
        fillEmptyShards();
    }

    /** Ignores the limits, which a graph with few vertices per shard may be unable to meet. */
    private void fillEmptyShards() {
        int[] nodeSizes = partition.getGraph().getLoads().vertexCounts();
        int[] shardSizes = partition.getPartLoads().vertexCounts();
        int node = 0;
        for (int shard = 0; shard < shardSizes.length; shard++) {
            for (; shardSizes[shard] == 0 && node < nodeSizes.length; node++) {
                if (nodeSizes[node] == 1 && shardSizes[partition.getPart(node)] > 1) {
                    partition.moveNode(node, shard);
                }
            }
        }
    }

    private void fillShard(int shard, IntArrayList members) {
        var frontier = new Frontier(partition.getGraph(), node -> partition.getPart(node) != shard);
        members.forEach(frontier::addNeighbors);
        while (partition.computeSurplus(shard) < 0) {
            int node = frontier.removeBestNode(candidate -> canMoveNode(candidate, shard));
            if (node < 0) {
                node = findStartNode(shard);
            }
            if (node < 0) {
                return;
            }
            partition.moveNode(node, shard);
            frontier.addNeighbors(node);
        }
    }

    /** Returns a node that can move to {@code shard}, or -1. The first scan takes only from shards above the mean. */
    private int findStartNode(int shard) {
        int nodeCount = partition.getGraph().getNodeCount();
        for (; scanIndex < 2L * nodeCount; scanIndex++) {
            int node = (int) (scanIndex % nodeCount);
            double load =
                    partition.getCapacity().computeRelativeLoad(partition.getPartLoads(), partition.getPart(node));
            if ((load >= 1 || scanIndex >= nodeCount) && canMoveNode(node, shard)) {
                return node;
            }
        }
        return -1;
    }

    private boolean canMoveNode(int node, int shard) {
        return partition.canRemoveNode(node) && partition.canAddNode(shard, node);
    }
}
