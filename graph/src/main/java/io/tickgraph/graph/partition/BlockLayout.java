package io.tickgraph.graph.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Divides the nodes of a level into consecutive blocks whose edges can be sorted in memory. */
final class BlockLayout {
    static final int MAX_BLOCK_NODE_COUNT = 1 << 16;

    private static final int MIN_BLOCK_ENTRY_COUNT = 1 << 18;
    private static final int MAX_BLOCK_ENTRY_COUNT = 1 << 21;
    private static final int MIN_BLOCK_COUNT = 256;
    private static final int LOOKUP_TABLE_BITS = 16;

    /** Blocks start at multiples of {@code 2^shift}, so that the lookup table stays in the processor's cache. */
    private final int shift;

    private final int[] lookupTable;
    private final int[] firstNodes;

    /** Creates the layout for nodes that receive at most {@code entryCounts} adjacency entries. */
    BlockLayout(long[] entryCounts) {
        long targetEntryCount = Math.clamp(
                Arrays.stream(entryCounts).sum() / MIN_BLOCK_COUNT, MIN_BLOCK_ENTRY_COUNT, MAX_BLOCK_ENTRY_COUNT);
        shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(entryCounts.length) - LOOKUP_TABLE_BITS);
        lookupTable = new int[(entryCounts.length >> shift) + 1];
        IntArrayList boundaries = IntArrayList.of(0);
        long blockEntryCount = 0;
        for (int node = 0; node < entryCounts.length; node++) {
            boolean isFull = blockEntryCount >= targetEntryCount || node - boundaries.topInt() == MAX_BLOCK_NODE_COUNT;
            if (isFull && Integer.numberOfTrailingZeros(node) >= shift) {
                boundaries.add(node);
                blockEntryCount = 0;
            }
            lookupTable[node >> shift] = boundaries.size() - 1;
            blockEntryCount += entryCounts[node];
        }
        boundaries.add(entryCounts.length);
        firstNodes = boundaries.toIntArray();
    }

    int getBlockCount() {
        return firstNodes.length - 1;
    }

    int findBlock(int node) {
        return lookupTable[node >> shift];
    }

    /** Returns the node count if {@code block} is the block count. */
    int getFirstNode(int block) {
        return firstNodes[block];
    }
}
