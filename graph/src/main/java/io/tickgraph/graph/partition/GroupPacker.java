package io.tickgraph.graph.partition;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Searches for an assignment of whole nodes that meets all limits, where single moves have found none. The problem is
 * bin packing, so the search is exhaustive only for few nodes.
 */
final class GroupPacker {
    private static final int MAX_NODE_COUNT = 1024;
    private static final int MAX_STEP_COUNT = 10_000_000;

    private final Partition initial;
    private final Loads nodeLoads;
    private final int[] nodesByDescendingLoad;
    private final int[] parts;
    private final Loads partLoads;
    private int stepCount;

    private GroupPacker(Partition initial) {
        this.initial = initial;
        nodeLoads = initial.getGraph().getLoads();
        nodesByDescendingLoad = IntStream.range(0, nodeLoads.getSize())
                .boxed()
                .sorted(Comparator.comparingDouble(
                        node -> -initial.getCapacity().computeRelativeLoad(nodeLoads, node)))
                .mapToInt(Integer::intValue)
                .toArray();
        parts = new int[nodeLoads.getSize()];
        partLoads = new Loads(initial.getPartCount());
    }

    /** Returns the part of each node. Tries the parts of {@code initial} first, which keeps most of its cut. */
    static Optional<int[]> findPacking(Partition initial) {
        int nodeCount = initial.getParts().length;
        if (nodeCount > MAX_NODE_COUNT || nodeCount < initial.getPartCount()) {
            return Optional.empty();
        }
        var packer = new GroupPacker(initial);
        return packer.assignNodes(0) ? Optional.of(packer.parts) : Optional.empty();
    }

    private boolean assignNodes(int firstIndex) {
        Capacity capacity = initial.getCapacity();
        if (firstIndex == parts.length) {
            return IntStream.range(0, partLoads.getSize())
                    .allMatch(part -> capacity.computeRelativeLoad(partLoads, part) >= capacity.minRelativeLoad());
        }
        int node = nodesByDescendingLoad[firstIndex];
        int vertexCount = nodeLoads.vertexCounts()[node];
        long degreeSum = nodeLoads.degreeSums()[node];
        boolean hasTriedEmptyPart = false;
        for (int offset = 0; offset < partLoads.getSize() && stepCount++ < MAX_STEP_COUNT; offset++) {
            int part = (initial.getPart(node) + offset) % partLoads.getSize();
            boolean isEmpty = partLoads.vertexCounts()[part] == 0;
            if (isEmpty && hasTriedEmptyPart) {
                continue;
            }
            hasTriedEmptyPart |= isEmpty;
            parts[node] = part;
            partLoads.addLoad(part, vertexCount, degreeSum);
            if (capacity.admitsLoad(partLoads.vertexCounts()[part], partLoads.degreeSums()[part])
                    && assignNodes(firstIndex + 1)) {
                return true;
            }
            partLoads.addLoad(part, -vertexCount, -degreeSum);
        }
        return false;
    }
}
