package io.tickgraph.graph.partition;

import io.tickgraph.graph.spill.BucketFiles;
import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.spill.SpillDirectory;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Assigns vertices to shards with few cut edges, balanced in both vertices and edges.
 *
 * <p>The method is multilevel: cluster the nodes, contract each cluster to one node, partition the smaller graph
 * recursively, then rebalance and refine. The result is a function of the multiset of edges.
 */
public final class Partitioner {
    /** The range of the limit on a shard's loads, in percent of the mean. journal/partitioning.md has the measurements. */
    private static final int MIN_CAPACITY_PERCENT = 110;

    private static final int MAX_CAPACITY_PERCENT = 130;

    /** The mean excess per shard that rebalancing may move. Each percent that it moves cuts about 1% of the edges. */
    private static final double MAX_MEAN_EXCESS = 0.035;

    /** Clusters may exceed a shard, so that a large community is found whole and then loses only its excess. */
    private static final double CLUSTER_CAPACITY = 2;

    /** Keeps communities that have few edges between them in separate clusters. */
    private static final double CLUSTER_SIZE_PENALTY = 0.1;

    /** Adds to the penalty when there are few shards, where one cluster could otherwise absorb most of the graph. */
    private static final double MODULARITY_RESOLUTION = 0.25;

    private static final int CLUSTERING_ROUND_COUNT = 5;
    private static final double CLUSTERING_MIN_MOVED_FRACTION = 0.01;
    private static final int REFINEMENT_ROUND_COUNT = 8;
    private static final double REFINEMENT_MIN_MOVED_FRACTION = 0.0005;

    /** Coarsening ends when clustering leaves more than this fraction of the nodes. */
    private static final double MAX_COARSENING_RATIO = 0.95;

    /** The shard of each node of a level, and the capacity that all levels use. */
    private record Partition(int[] shards, Capacity capacity) {}

    private final RecordStore edges;
    private final int[] degrees;
    private final int shardCount;
    private final SpillDirectory spillDirectory;

    private final Capacity clusterCapacity;

    /**
     * Prepares to partition a graph.
     *
     * @param edges records whose first word holds {@link Endpoints}
     * @param degrees the number of edges at each vertex, in either direction
     */
    public Partitioner(RecordStore edges, int[] degrees, int shardCount, SpillDirectory spillDirectory) {
        this.edges = edges;
        this.degrees = degrees;
        this.shardCount = shardCount;
        this.spillDirectory = spillDirectory;
        long degreeSum = Math.max(1, Arrays.stream(degrees).asLongStream().sum());
        clusterCapacity =
                new Capacity(degrees.length / (double) shardCount, degreeSum / (double) shardCount, CLUSTER_CAPACITY);
    }

    /** Returns the shard of each vertex. */
    public int[] partitionByEdges() throws IOException {
        return partitionGroups(vertex -> vertex, degrees.length);
    }

    /**
     * Returns the shard of each vertex. Vertices with equal {@code values} share a shard, unless they exceed twice the
     * mean shard in vertices or edges; those are divided by their edges.
     */
    public int[] partitionByValues(long[] values) throws IOException {
        var groupByValue = new Long2IntOpenHashMap();
        int[] groups = new int[values.length];
        for (int vertex = 0; vertex < values.length; vertex++) {
            groupByValue.putIfAbsent(values[vertex], groupByValue.size());
            groups[vertex] = groupByValue.get(values[vertex]);
        }
        Loads loads = sumLoads(vertex -> groups[vertex], groupByValue.size());
        int[] firstVertices = new int[loads.getSize()];
        for (int vertex = groups.length - 1; vertex >= 0; vertex--) {
            firstVertices[groups[vertex]] = vertex;
        }
        for (int vertex = 0; vertex < groups.length; vertex++) {
            int group = groups[vertex];
            groups[vertex] = clusterCapacity.admitsLoad(loads.vertexCounts()[group], loads.degreeSums()[group])
                    ? firstVertices[group]
                    : vertex;
        }
        int groupCount = compactLabels(groups);
        return projectShards(groups, partitionGroups(vertex -> groups[vertex], groupCount));
    }

    /** Returns the shard of each group of vertices. */
    private int[] partitionGroups(IntUnaryOperator groupOfVertex, int groupCount) throws IOException {
        if (shardCount == 1) {
            return new int[groupCount];
        }
        var builder = new LevelGraphBuilder(sumLoads(groupOfVertex, groupCount), spillDirectory);
        edges.readSegments(words -> {
            try (BucketFiles.Appender appender = builder.openAppender()) {
                for (int offset = 0; offset < words.length; offset += edges.getWidth()) {
                    int source = groupOfVertex.applyAsInt(Endpoints.getSource(words[offset]));
                    int target = groupOfVertex.applyAsInt(Endpoints.getTarget(words[offset]));
                    builder.addEntry(appender, source, target, 1);
                    builder.addEntry(appender, target, source, 1);
                }
            }
        });
        try (LevelGraph graph = builder.buildGraph()) {
            return partitionLevel(graph).shards();
        }
    }

    private Loads sumLoads(IntUnaryOperator groupOfVertex, int groupCount) {
        var loads = new Loads(groupCount);
        for (int vertex = 0; vertex < degrees.length; vertex++) {
            loads.addLoad(groupOfVertex.applyAsInt(vertex), 1, degrees[vertex]);
        }
        return loads;
    }

    private Partition partitionLevel(LevelGraph graph) throws IOException {
        int[] clusters = IntStream.range(0, graph.getNodeCount()).toArray();
        new LabelPropagation(
                        graph,
                        clusters,
                        clusters.length,
                        clusterCapacity,
                        CLUSTER_SIZE_PENALTY + MODULARITY_RESOLUTION / shardCount)
                .runRounds(CLUSTERING_ROUND_COUNT, CLUSTERING_MIN_MOVED_FRACTION);
        int clusterCount = compactLabels(clusters);
        int[] shards;
        Capacity shardCapacity;
        if (clusterCount > MAX_COARSENING_RATIO * clusters.length) {
            shards = InitialPartitioner.assignShards(graph, shardCount, clusterCapacity);
            shardCapacity = chooseCapacity(graph.getLoads().sumByLabel(shards, shardCount));
        } else {
            try (LevelGraph coarseGraph = graph.contractNodes(clusters, clusterCount, spillDirectory)) {
                Partition coarsePartition = partitionLevel(coarseGraph);
                shards = projectShards(clusters, coarsePartition.shards());
                shardCapacity = coarsePartition.capacity();
            }
        }
        new Rebalancer(graph, shards, shardCount, shardCapacity).rebalanceShards();
        new LabelPropagation(graph, shards, shardCount, shardCapacity, 0)
                .runRounds(REFINEMENT_ROUND_COUNT, REFINEMENT_MIN_MOVED_FRACTION);
        return new Partition(shards, shardCapacity);
    }

    /** Returns the lowest capacity that the initial partition can reach by moving a small part of the graph. */
    private Capacity chooseCapacity(Loads shardLoads) {
        for (int percent = MIN_CAPACITY_PERCENT; ; percent++) {
            Capacity capacity = clusterCapacity.withFactor(percent / 100.0);
            double excess = 0;
            for (int shard = 0; shard < shardCount; shard++) {
                excess += capacity.computeExcess(
                        shardLoads.vertexCounts()[shard], shardLoads.degreeSums()[shard]);
            }
            if (excess <= MAX_MEAN_EXCESS * shardCount || percent == MAX_CAPACITY_PERCENT) {
                return capacity;
            }
        }
    }

    /** Replaces each element of {@code clusters} with the shard of that cluster, and returns the array. */
    private static int[] projectShards(int[] clusters, int[] shardByCluster) {
        Arrays.parallelSetAll(clusters, node -> shardByCluster[clusters[node]]);
        return clusters;
    }

    /** Renumbers labels below {@code labels.length} densely, in order of first occurrence, and returns their count. */
    private static int compactLabels(int[] labels) {
        int[] newLabels = new int[labels.length];
        Arrays.fill(newLabels, -1);
        int labelCount = 0;
        for (int node = 0; node < labels.length; node++) {
            if (newLabels[labels[node]] < 0) {
                newLabels[labels[node]] = labelCount++;
            }
            labels[node] = newLabels[labels[node]];
        }
        return labelCount;
    }
}
