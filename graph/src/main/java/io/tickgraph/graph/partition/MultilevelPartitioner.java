package io.tickgraph.graph.partition;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.partition.LabelPropagation.MoveFilter;
import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * Clusters the nodes, contracts each cluster to one node, partitions the smaller graph recursively, then rebalances and
 * refines. journal/partitioning.md has the effect of each constant.
 */
final class MultilevelPartitioner {
    /** Clusters may exceed a shard, so that a large community is found whole and then loses only its excess. */
    static final double MAX_CLUSTER_FACTOR = T.d("cc", 2);

    /** Keeps communities that have few edges between them in separate clusters. */
    private static final double CLUSTER_SIZE_PENALTY = T.d("pen", 0.1);

    /** Adds to the penalty when there are few shards, where one cluster could otherwise absorb most of the graph. */
    private static final double MODULARITY_RESOLUTION = 0.25;

    private static final int CLUSTERING_ROUND_COUNT = T.i("cr", 5);
    private static final double CLUSTERING_MIN_MOVED_FRACTION = 0.01;
    private static final int REFINEMENT_ROUND_COUNT = T.i("rr", 8);
    private static final double REFINEMENT_MIN_MOVED_FRACTION = T.d("rf", 0.0005);

    /** Coarsening ends when clustering leaves more than this fraction of the nodes. */
    private static final double MAX_COARSENING_RATIO = 0.95;

    private static final int ATTEMPT_COUNT = T.i("att", 8);
    private static final MoveFilter ALL_MOVES = (_, _) -> true;

    private final int shardCount;
    private final Capacity capacity;
    private final SpillDirectory spillDirectory;
    private final long inputWordCount;

    MultilevelPartitioner(int shardCount, Capacity capacity, long inputWordCount, SpillDirectory spillDirectory) {
        this.shardCount = shardCount;
        this.capacity = capacity;
        this.inputWordCount = inputWordCount;
        this.spillDirectory = spillDirectory;
    }

    /** Partitions the coarse graph of a level. */
    @FunctionalInterface
    private interface CoarsePartitioner {
        Partition partitionGraph(LevelGraph coarseGraph, Clustering clustering) throws IOException;
    }

    Partition partitionGraph(LevelGraph graph) throws IOException {
        if (T.i("v", 0) > 0) System.out.println(System.currentTimeMillis() % 1000000 + " level " + graph.getNodeCount() + " " + graph.getWordCount());
        if (graph.getWordCount() <= T.i("aw", 200_000) + inputWordCount / T.i("ad", 256)) {
            return selectBestAttempt(graph);
        }
        Clustering clustering = findClusters(graph, Math.min(MAX_CLUSTER_FACTOR, T.d("g0", 1e9) * shardCount / graph.getNodeCount()), ALL_MOVES, 0);
        int[] shards;
        if (isCoarser(clustering)) {
            try (LevelGraph coarseGraph = graph.contractNodes(clustering, spillDirectory)) {
                shards = clustering.projectLabels(partitionGraph(coarseGraph).getParts());
            }
        } else {
            shards = InitialPartitioner.assignShards(graph, shardCount, capacity);
        }
        return refineShards(graph, shards, T.i("fb", 20_000_000) + inputWordCount / T.i("fd", 8), true);
    }

    private Partition selectBestAttempt(LevelGraph graph) throws IOException {
        var partitions = new Partition[ATTEMPT_COUNT];
        double[] costs = new double[ATTEMPT_COUNT];
        Parallel.runTasks(ATTEMPT_COUNT, attempt -> {
            partitions[attempt] = runAttempt(graph, attempt % 2 == 0 ? T.d("c0", 2) : T.d("c1", 0.125), Hashing.mix64(attempt + 100L * T.i("seed", 0)));
            costs[attempt] = partitions[attempt].computeCut() + T.d("vp", 0.5) * partitions[attempt].computeViolation() * capacity.meanDegreeSum();
        });
        int best = 0;
        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
            if (T.i("v", 0) > 0) System.out.println("  attempt " + partitions[attempt].computeCut() * 200.0 / inputWordCount + " " + partitions[attempt].computeViolation());
            best = costs[attempt] < costs[best] ? attempt : best;
        }
        return partitions[best];
    }

    private Partition runAttempt(LevelGraph graph, double maxClusterFactor, long seed) throws IOException {
        double factor = Math.min(maxClusterFactor, T.d("g", 1e9) * shardCount / graph.getNodeCount());
        Clustering clustering = findClusters(graph, factor, ALL_MOVES, seed);
        int[] shards;
        if (isCoarser(clustering)) {
            try (LevelGraph coarseGraph = graph.contractNodes(clustering, spillDirectory)) {
                shards = clustering.projectLabels(runAttempt(coarseGraph, maxClusterFactor, seed).getParts());
            }
        } else {
            shards = InitialPartitioner.assignShards(graph, shardCount, capacity);
        }
        return refineShards(graph, shards, T.i("ab", 4_000_000) + inputWordCount / 64, false);
    }

    /** Improves {@code shards} on a hierarchy in which each cluster lies within one shard. */
    Partition improveShards(LevelGraph graph, int[] shards) throws IOException {
        Clustering clustering = findClusters(graph, T.d("vc", 0.125), (node, cluster) -> shards[node] == shards[cluster], 0);
        int[] improvedShards = shards;
        if (isCoarser(clustering)) {
            try (LevelGraph coarseGraph = graph.contractNodes(clustering, spillDirectory)) {
                improvedShards = clustering.projectLabels(improveShards(coarseGraph, clustering.contractLabels(shards)).getParts());
            }
        }
        return refineShards(graph, improvedShards, T.i("fb", 20_000_000) + inputWordCount / T.i("fd", 8), true);
    }

    private static boolean isCoarser(Clustering clustering) {
        return clustering.clusterCount() < MAX_COARSENING_RATIO * clustering.clusters().length;
    }

    private Clustering findClusters(LevelGraph graph, double maxClusterFactor, MoveFilter filter, long seed) {
        int[] clusters = IntStream.range(0, graph.getNodeCount()).toArray();
        new LabelPropagation(
                        new Partition(graph, clusters, clusters.length, capacity.withFactors(0, maxClusterFactor)),
                        CLUSTER_SIZE_PENALTY + MODULARITY_RESOLUTION / shardCount,
                        filter,
                        seed)
                .runRounds(CLUSTERING_ROUND_COUNT, CLUSTERING_MIN_MOVED_FRACTION);
        return Clustering.compactLabels(clusters);
    }

    private Partition refineShards(LevelGraph graph, int[] shards, long searchBudget, boolean v) {
        var partition = new Partition(graph, shards, shardCount, capacity);
        log(v, "projected", partition);
        new Rebalancer(partition).rebalanceShards();
        log(v, "rebalanced", partition);
        new LabelPropagation(partition, 0, ALL_MOVES, 0).runRounds(REFINEMENT_ROUND_COUNT, REFINEMENT_MIN_MOVED_FRACTION);
        log(v, "lp", partition);
        new LocalSearch(partition).refinePartition(searchBudget);
        log(v, "fm", partition);
        return partition;
    }

    private void log(boolean v, String s, Partition p) {
        if (v && T.i("v", 0) > 0) System.out.println(System.currentTimeMillis() % 1000000 + " " + p.getGraph().getNodeCount() + " " + s + " " + p.computeCut() * 200.0 / inputWordCount + " " + p.computeViolation() + " " + System.currentTimeMillis() % 1000000);
    }
}
