package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** A reusable list of weighted entries: the neighbors of a node, or after {@link #groupByLabel} their labels. */
final class NeighborList {
    private int[] keys = new int[64];
    private int[] weights = new int[64];
    private int[] hashTable = new int[0];
    private int size;

    int getSize() {
        return size;
    }

    int getKey(int index) {
        return keys[index];
    }

    int getWeight(int index) {
        return weights[index];
    }

    /** Returns the weight of the entry {@code key}, or 0 if there is none. */
    int findWeight(int key) {
        for (int index = 0; index < size; index++) {
            if (keys[index] == key) {
                return weights[index];
            }
        }
        return 0;
    }

    /** Returns the first key of the highest weight among those that satisfy {@code filter}, or -1. */
    int findHeaviestKey(IntPredicate filter) {
        int key = -1;
        int maxWeight = 0;
        for (int index = 0; index < size; index++) {
            if (weights[index] > maxWeight && filter.test(keys[index])) {
                key = keys[index];
                maxWeight = weights[index];
            }
        }
        return key;
    }

    long sumWeights() {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            sum += weights[index];
        }
        return sum;
    }

    /** Appends an entry in the stored encoding: the neighbor, preceded by the negated weight unless that is 1. */
    static void encodeEntry(IntArrayList output, int neighbor, long weight) {
        if (weight > 1) {
            output.add(-saturateWeight(weight));
        }
        output.add(neighbor);
    }

    /** Replaces the list with the entries that the 32-bit words {@code start..end} of {@code data} encode. */
    void decodeEntries(MemorySegment data, int start, int end) {
        int length = end - start;
        keys = IntArrays.grow(keys, length, 0);
        weights = IntArrays.grow(weights, length, 0);
        MemorySegment.copy(data, ValueLayout.JAVA_INT, (long) start * Integer.BYTES, keys, 0, length);
        size = 0;
        int offset = 0;
        while (offset < length) {
            weights[size] = keys[offset] < 0 ? -keys[offset++] : 1;
            keys[size++] = keys[offset++];
        }
    }

    /** Replaces each neighbor with its label, and sums the weights of equal labels. */
    void groupByLabel(int[] labels) {
        // A separate loop lets the cache misses of all neighbors overlap.
        for (int index = 0; index < size; index++) {
            keys[index] = labels[keys[index]];
        }
        int tableSize = Integer.highestOneBit(size | 1) * 4;
        int shift = Integer.numberOfLeadingZeros(tableSize) + 1;
        hashTable = IntArrays.grow(hashTable, tableSize, 0);
        Arrays.fill(hashTable, 0, tableSize, -1);
        int groupCount = 0;
        for (int index = 0; index < size; index++) {
            int label = keys[index];
            int slot = (label * 0x9E3779B9) >>> shift;
            while (hashTable[slot] >= 0 && keys[hashTable[slot]] != label) {
                slot = (slot + 1) & (tableSize - 1);
            }
            int group = hashTable[slot];
            if (group >= 0) {
                weights[group] = saturateWeight((long) weights[group] + weights[index]);
            } else {
                hashTable[slot] = groupCount;
                keys[groupCount] = label;
                weights[groupCount++] = weights[index];
            }
        }
        size = groupCount;
    }

    private static int saturateWeight(long weight) {
        return (int) Math.min(weight, Integer.MAX_VALUE);
    }
}
