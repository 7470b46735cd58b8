package io.tickgraph.graph.partition;

import io.tickgraph.graph.spill.BucketFiles;
import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.spill.SpillDirectory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Assigns vertices to shards with few cut edges, within the limits of {@link Capacity} in both vertices and edges. The
 * result is a function of the multiset of edges.
 */
public final class Partitioner {
    private final RecordStore edges;
    private final int[] degrees;
    private final int shardCount;
    private final SpillDirectory spillDirectory;
    private final Capacity capacity;
    private final MultilevelPartitioner multilevelPartitioner;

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
        capacity = Capacity.createShardCapacity(degrees, shardCount);
        multilevelPartitioner =
                new MultilevelPartitioner(shardCount, capacity, 2 * edges.countRecords(), spillDirectory);
    }

    /** Returns the shard of each vertex. */
    public int[] partitionByEdges() throws IOException {
        if (shardCount == 1) {
            return new int[degrees.length];
        }
        try (LevelGraph graph = buildGraph(vertex -> vertex, degrees.length)) {
            return multilevelPartitioner.partitionGraph(graph).getParts();
        }
    }

    /**
     * Returns the shard of each vertex. A group, the vertices with equal {@code values}, stays in one shard unless the
     * capacity requires a split, which follows the edges.
     */
    public int[] partitionByValues(long[] values) throws IOException {
        if (shardCount == 1) {
            return new int[degrees.length];
        }
        Clustering groups = splitOversizedGroups(groupByValue(values));
        int[] shards;
        try (LevelGraph graph = buildGraph(groups)) {
            Partition partition = multilevelPartitioner.partitionGraph(graph);
            shards = groups.projectLabels(partition.getParts());
            if (partition.computeViolation() == 0) {
                return shards;
            }
            Optional<int[]> packing = GroupPacker.findPacking(partition);
            if (packing.isPresent()) {
                return groups.projectLabels(packing.get());
            }
            groups = groups.splitClusters(selectGroupsToSplit(partition)::get);
        }
        try (LevelGraph graph = buildGraph(groups)) {
            Partition partition = multilevelPartitioner.improveShards(graph, groups.contractLabels(shards));
            shards = groups.projectLabels(partition.getParts());
            if (partition.computeViolation() == 0) {
                return shards;
            }
        }
        // Any vertex may move now. Refinement is omitted, because it would split groups only to reduce the cut.
        try (LevelGraph graph = buildGraph(vertex -> vertex, degrees.length)) {
            new Rebalancer(new Partition(graph, shards, shardCount, capacity)).rebalanceShards();
            return shards;
        }
    }

    private static Clustering groupByValue(long[] values) {
        var groupByValue = new Long2IntOpenHashMap();
        int[] groups = new int[values.length];
        for (int vertex = 0; vertex < values.length; vertex++) {
            groupByValue.putIfAbsent(values[vertex], groupByValue.size());
            groups[vertex] = groupByValue.get(values[vertex]);
        }
        return new Clustering(groups, groupByValue.size());
    }

    private Clustering splitOversizedGroups(Clustering groups) {
        Loads loads = sumLoads(vertex -> groups.clusters()[vertex], groups.clusterCount());
        Capacity limit = capacity.withFactors(0, MultilevelPartitioner.MAX_CLUSTER_FACTOR);
        return groups.splitClusters(group -> !limit.admitsLoad(loads.vertexCounts()[group], loads.degreeSums()[group]));
    }

    /**
     * Selects the largest group of each shard above the upper limits, and of as many further shards, by descending load,
     * as those below the lower limit need.
     */
    private BitSet selectGroupsToSplit(Partition partition) {
        IntToDoubleFunction groupLoad =
                group -> capacity.computeRelativeLoad(partition.getGraph().getLoads(), group);
        int[] largestGroups = new int[shardCount];
        Arrays.fill(largestGroups, -1);
        for (int group = 0; group < partition.getGraph().getNodeCount(); group++) {
            int largest = largestGroups[partition.getPart(group)];
            if (largest < 0 || groupLoad.applyAsDouble(group) > groupLoad.applyAsDouble(largest)) {
                largestGroups[partition.getPart(group)] = group;
            }
        }
        int[] sortedShards = IntStream.range(0, shardCount).toArray();
        IntArrays.stableSort(
                sortedShards,
                (left, right) -> Double.compare(partition.computeSurplus(right), partition.computeSurplus(left)));
        double deficit = Arrays.stream(sortedShards)
                .mapToDouble(shard -> Math.max(0, -partition.computeSurplus(shard)))
                .sum();
        var selectedGroups = new BitSet();
        for (int shard : sortedShards) {
            double surplus = partition.computeSurplus(shard);
            if (partition.computeExcess(shard) > 0 || (deficit > 0 && surplus > 0)) {
                selectedGroups.set(largestGroups[shard]);
                deficit -= Math.min(surplus, groupLoad.applyAsDouble(largestGroups[shard]));
            }
        }
        return selectedGroups;
    }

    private LevelGraph buildGraph(Clustering groups) throws IOException {
        return buildGraph(vertex -> groups.clusters()[vertex], groups.clusterCount());
    }

    /** Returns the graph with one node per group of vertices. */
    private LevelGraph buildGraph(IntUnaryOperator groupOfVertex, int groupCount) throws IOException {
        Loads loads = sumLoads(groupOfVertex, groupCount);
        var builder = new LevelGraphBuilder(loads, new BlockLayout(loads.degreeSums()), spillDirectory);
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
        return builder.buildGraph();
    }

    private Loads sumLoads(IntUnaryOperator groupOfVertex, int groupCount) {
        var loads = new Loads(groupCount);
        for (int vertex = 0; vertex < degrees.length; vertex++) {
            loads.addLoad(groupOfVertex.applyAsInt(vertex), 1, degrees[vertex]);
        }
        return loads;
    }
}
