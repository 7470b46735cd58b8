package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/** A priority queue of nodes, ordered by ascending cost and then by node. A node may be added repeatedly. */
final class NodeQueue {
    private final LongHeapPriorityQueue heap = new LongHeapPriorityQueue();

    void addNode(int node, double cost) {
        int bits = Float.floatToIntBits((float) cost);
        int sortableBits = bits < 0 ? bits ^ Integer.MAX_VALUE : bits;
        heap.enqueue(((long) sortableBits << Integer.SIZE) | node);
    }

    int removeNode() {
        return (int) heap.dequeueLong();
    }

    boolean isEmpty() {
        return heap.isEmpty();
    }
}
