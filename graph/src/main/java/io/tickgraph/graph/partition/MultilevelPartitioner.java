package io.tickgraph.graph.partition;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.partition.LabelPropagation.MoveFilter;
import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Clusters the nodes, contracts each cluster to one node, partitions the smaller graph recursively, then rebalances and
 * refines. journal/partitioning.md has the effect of each constant.
 */
final class MultilevelPartitioner {
    /** Clusters may exceed a shard, so that a large community is found whole and then loses only its excess. */
    static final double MAX_CLUSTER_FACTOR = 2;

    /** Keeps communities that have few edges between them in separate clusters. */
    private static final double CLUSTER_SIZE_PENALTY = 0.1;

    /** Adds to the penalty when there are few shards, where one cluster could otherwise absorb most of the graph. */
    private static final double MODULARITY_RESOLUTION = 0.25;

    private static final int CLUSTERING_ROUND_COUNT = 5;
    private static final double CLUSTERING_MIN_MOVED_FRACTION = 0.01;
    private static final int REFINEMENT_ROUND_COUNT = 8;
    private static final double REFINEMENT_MIN_MOVED_FRACTION = 0.01;

    /** Coarsening ends when clustering leaves more than this fraction of the nodes. */
    private static final double MAX_COARSENING_RATIO = 0.95;

    /** The first small level is partitioned this many times, with different seeds. */
    private static final int ATTEMPT_COUNT = 8;

    /** The cluster limit of every second attempt. Small clusters suit graphs without communities, such as meshes. */
    private static final double SMALL_CLUSTER_FACTOR = 0.125;

    /** Clusters of nodes without neighbors stay small, because they even out the shards at no cost. */
    private static final double ISOLATED_CLUSTER_FACTOR = 0.02;

    /** The expected number of edges that a finer level cuts when it rebalances, per edge endpoint that it moves. */
    private static final double REBALANCING_COST = 0.5;

    private static final MoveFilter ALL_MOVES = (_, _) -> true;

    /** Partitions the next coarser level. */
    @FunctionalInterface
    private interface CoarsePartitioner {
        Partition partitionGraph(LevelGraph coarseGraph) throws IOException;
    }

    private final int shardCount;
    private final Capacity capacity;
    private final SpillDirectory spillDirectory;
    private final long maxAttemptWordCount;

    /** The adjacency entries that {@link LocalSearch} may visit per level, outside and inside an attempt. */
    private final long searchBudget;

    private final long attemptSearchBudget;

    /** Creates a partitioner whose sequential work is a constant plus a fraction of one pass over the input edges. */
    MultilevelPartitioner(int shardCount, Capacity capacity, long edgeCount, SpillDirectory spillDirectory) {
        this.shardCount = shardCount;
        this.capacity = capacity;
        this.spillDirectory = spillDirectory;
        maxAttemptWordCount = 200_000 + edgeCount / 128;
        searchBudget = 20_000_000 + edgeCount / 4;
        attemptSearchBudget = 4_000_000 + edgeCount / 32;
    }

    Partition partitionGraph(LevelGraph graph) throws IOException {
        if (graph.getWordCount() + graph.getNodeCount() <= maxAttemptWordCount) {
            return selectBestAttempt(graph);
        }
        int[] shards = partitionClusters(
                        graph, findClusters(graph, MAX_CLUSTER_FACTOR, ALL_MOVES, 0), this::partitionGraph)
                .orElseGet(() -> InitialPartitioner.assignShards(graph, shardCount));
        return refineShards(graph, shards, searchBudget);
    }

    /** Improves {@code shards} on a hierarchy in which each cluster lies within one shard. */
    Partition improveShards(LevelGraph graph, int[] shards) throws IOException {
        // A cluster has the index of the node that it started from.
        Clustering clustering =
                findClusters(graph, SMALL_CLUSTER_FACTOR, (node, cluster) -> shards[node] == shards[cluster], 0);
        int[] improvedShards = partitionClusters(
                        graph, clustering, coarseGraph -> improveShards(coarseGraph, clustering.contractLabels(shards)))
                .orElse(shards);
        return refineShards(graph, improvedShards, searchBudget);
    }

    private Partition selectBestAttempt(LevelGraph graph) throws IOException {
        var partitions = new Partition[ATTEMPT_COUNT];
        Parallel.runTasks(ATTEMPT_COUNT, attempt -> {
            double maxClusterFactor = attempt % 2 == 0 ? MAX_CLUSTER_FACTOR : SMALL_CLUSTER_FACTOR;
            partitions[attempt] = runAttempt(graph, maxClusterFactor, Hashing.mix64(attempt));
        });
        return Collections.min(Arrays.asList(partitions), Comparator.comparingDouble(this::estimateFinalCut));
    }

    private double estimateFinalCut(Partition partition) {
        return partition.computeCut() + REBALANCING_COST * partition.computeViolation() * capacity.meanDegreeSum();
    }

    private Partition runAttempt(LevelGraph graph, double maxClusterFactor, long seed) throws IOException {
        int[] shards = partitionClusters(
                        graph,
                        findClusters(graph, maxClusterFactor, ALL_MOVES, seed),
                        coarseGraph -> runAttempt(coarseGraph, maxClusterFactor, seed))
                .orElseGet(() -> InitialPartitioner.assignShards(graph, shardCount));
        return refineShards(graph, shards, attemptSearchBudget);
    }

    /** Returns for each node the shard of its cluster, or nothing if {@code graph} is the coarsest level. */
    private Optional<int[]> partitionClusters(LevelGraph graph, Clustering clustering, CoarsePartitioner partitioner)
            throws IOException {
        if (clustering.clusterCount() >= MAX_COARSENING_RATIO * graph.getNodeCount()) {
            return Optional.empty();
        }
        try (LevelGraph coarseGraph = graph.contractNodes(clustering, spillDirectory)) {
            return Optional.of(clustering.projectLabels(
                    partitioner.partitionGraph(coarseGraph).getParts()));
        }
    }

    private Clustering findClusters(LevelGraph graph, double maxClusterFactor, MoveFilter filter, long seed) {
        int[] clusters = IntStream.range(0, graph.getNodeCount()).toArray();
        var partition = new Partition(graph, clusters, clusters.length, capacity.withFactors(0, maxClusterFactor));
        new LabelPropagation(partition, CLUSTER_SIZE_PENALTY + MODULARITY_RESOLUTION / shardCount, filter, seed)
                .runRounds(CLUSTERING_ROUND_COUNT, CLUSTERING_MIN_MOVED_FRACTION);
        clusterIsolatedNodes(partition, filter);
        return Clustering.compactLabels(clusters);
    }

    /** Label propagation never moves a node without neighbors, so many of them would end the coarsening. */
    private void clusterIsolatedNodes(Partition partition, MoveFilter filter) {
        Loads loads = partition.getPartLoads();
        int cluster = -1;
        for (int node = 0; node < loads.getSize(); node++) {
            if (partition.getGraph().hasNeighbors(node)) {
                continue;
            }
            if (cluster >= 0
                    && capacity.computeRelativeLoad(loads, cluster) + capacity.computeRelativeLoad(loads, node)
                            <= ISOLATED_CLUSTER_FACTOR
                    && filter.allowsMove(node, cluster)) {
                partition.moveNode(node, cluster);
            } else {
                cluster = node;
            }
        }
    }

    private Partition refineShards(LevelGraph graph, int[] shards, long maxSearchEntryCount) {
        var partition = new Partition(graph, shards, shardCount, capacity);
        new Rebalancer(partition).rebalanceShards();
        new LabelPropagation(partition, 0, ALL_MOVES, 0)
                .runRounds(REFINEMENT_ROUND_COUNT, REFINEMENT_MIN_MOVED_FRACTION);
        new LocalSearch(partition).refinePartition(maxSearchEntryCount);
        return partition;
    }
}
