package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/** A mutable assignment of the nodes of one level to parts, which are shards or clusters, with the load of each part. */
final class Partition {
    private final LevelGraph graph;
    private final Loads nodeLoads;
    private final int[] parts;
    private final Loads partLoads;
    private final Capacity capacity;

    /** Takes ownership of {@code parts}, the part of each node. */
    Partition(LevelGraph graph, int[] parts, int partCount, Capacity capacity) {
        this.graph = graph;
        this.parts = parts;
        this.capacity = capacity;
        nodeLoads = graph.getLoads();
        partLoads = nodeLoads.sumByLabel(parts, partCount);
    }

    LevelGraph getGraph() {
        return graph;
    }

    Capacity getCapacity() {
        return capacity;
    }

    int getPartCount() {
        return partLoads.getSize();
    }

    int getPart(int node) {
        return parts[node];
    }

    /** Returns the part of each node, without a copy. */
    int[] getParts() {
        return parts;
    }

    Loads getPartLoads() {
        return partLoads;
    }

    /** Returns the nodes of each part that satisfies {@code filter}, and an empty list for each other part. */
    IntArrayList[] collectMembers(IntPredicate filter) {
        var members = new IntArrayList[getPartCount()];
        var selectedParts = new BitSet();
        for (int part = 0; part < members.length; part++) {
            members[part] = new IntArrayList();
            selectedParts.set(part, filter.test(part));
        }
        for (int node = 0; node < parts.length && !selectedParts.isEmpty(); node++) {
            if (selectedParts.get(parts[node])) {
                members[parts[node]].add(node);
            }
        }
        return members;
    }

    void moveNode(int node, int target) {
        int vertexCount = nodeLoads.vertexCounts()[node];
        long degreeSum = nodeLoads.degreeSums()[node];
        partLoads.addLoad(parts[node], -vertexCount, -degreeSum);
        partLoads.addLoad(target, vertexCount, degreeSum);
        parts[node] = target;
    }

    /** Replaces {@code connections} with the weight of the edges from {@code node} to each adjacent part. */
    void readConnections(int node, NeighborList connections) {
        graph.readNeighbors(node, connections);
        connections.groupByLabel(parts);
    }

    /** Returns whether {@code part} stays within the upper limits with {@code node}. */
    boolean canAddNode(int part, int node) {
        return capacity.admitsLoad(
                (long) partLoads.vertexCounts()[part] + nodeLoads.vertexCounts()[node],
                partLoads.degreeSums()[part] + nodeLoads.degreeSums()[node]);
    }

    /** Returns whether the part of {@code node} stays within the lower limit without it. */
    boolean canRemoveNode(int node) {
        return computeSurplus(parts[node]) >= capacity.computeRelativeLoad(nodeLoads, node);
    }

    /** Returns the load of {@code part} above the lower limit, in units of the mean shard. Negative below the limit. */
    double computeSurplus(int part) {
        return capacity.computeRelativeLoad(partLoads, part) - capacity.minRelativeLoad();
    }

    /** Returns the load of {@code part} above the upper limits, in units of the mean shard. */
    double computeExcess(int part) {
        return capacity.computeExcess(partLoads.vertexCounts()[part], partLoads.degreeSums()[part]);
    }

    /** Returns the change of the total excess if {@code node} moves to {@code target}, another part. */
    double computeExcessChange(int node, int target) {
        return computeExcessChange(parts[node], node, -1) + computeExcessChange(target, node, 1);
    }

    private double computeExcessChange(int part, int node, long sign) {
        return capacity.computeExcess(
                        partLoads.vertexCounts()[part] + sign * nodeLoads.vertexCounts()[node],
                        partLoads.degreeSums()[part] + sign * nodeLoads.degreeSums()[node])
                - computeExcess(part);
    }

    /** Returns the total load above the upper and below the lower limits, in units of the mean shard. */
    double computeViolation() {
        double violation = 0;
        for (int part = 0; part < getPartCount(); part++) {
            violation += computeExcess(part) + Math.max(0, -computeSurplus(part));
        }
        return violation;
    }

    /** Returns the number of input edges between different parts. */
    long computeCut() {
        var endpointCount = new LongAdder();
        graph.visitNodes(0, parts.length, (node, neighbors) -> {
            graph.readNeighbors(node, neighbors);
            long weight = 0;
            for (int index = 0; index < neighbors.getSize(); index++) {
                weight += parts[neighbors.getKey(index)] == parts[node] ? 0 : neighbors.getWeight(index);
            }
            endpointCount.add(weight);
        });
        return endpointCount.sum() / 2;
    }
}
