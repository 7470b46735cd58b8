package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/** A priority queue of nodes, ordered by ascending cost and then by node. A node may be added repeatedly. */
final class NodeQueue {
    private final LongHeapPriorityQueue heap = new LongHeapPriorityQueue();

    void addNode(int node, double cost) {
        heap.enqueue(((long) convertBits(Float.floatToIntBits((float) cost)) << Integer.SIZE) | node);
    }

    float getLowestCost() {
        return Float.intBitsToFloat(convertBits((int) (heap.firstLong() >> Integer.SIZE)));
    }

    void clear() {
        heap.clear();
    }

    int removeNode() {
        return (int) heap.dequeueLong();
    }

    boolean isEmpty() {
        return heap.isEmpty();
    }

    /** Converts the bits of a float to an integer of the same order, and back. */
    private static int convertBits(int bits) {
        return bits < 0 ? bits ^ Integer.MAX_VALUE : bits;
    }
}
