package io.tickgraph.graph.partition;

import io.tickgraph.graph.spill.BucketFiles;
import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Builds a {@link LevelGraph} by an external bucket sort, so the result does not depend on the order of the entries. */
final class LevelGraphBuilder {
    // An entry is one non-negative word: the node's offset in its block (16 bits), the neighbor (31), the weight (16).
    private static final int NEIGHBOR_SHIFT = 16;
    private static final int NODE_SHIFT = 47;
    private static final int MAX_ENTRY_WEIGHT = (1 << NEIGHBOR_SHIFT) - 1;

    private final Loads loads;
    private final SpillDirectory spillDirectory;
    private final BlockLayout layout;
    private final BucketFiles buckets;

    LevelGraphBuilder(Loads loads, BlockLayout layout, SpillDirectory spillDirectory) {
        this.loads = loads;
        this.spillDirectory = spillDirectory;
        this.layout = layout;
        buckets = new BucketFiles(spillDirectory, layout.getBlockCount());
    }

    BucketFiles.Appender openAppender() {
        return buckets.openAppender();
    }

    /** Adds one direction of an edge. Ignores self-loops. */
    void addEntry(BucketFiles.Appender appender, int node, int neighbor, int weight) {
        if (node == neighbor) {
            return;
        }
        int block = layout.findBlock(node);
        long key = ((long) (node - layout.getFirstNode(block)) << NODE_SHIFT) | ((long) neighbor << NEIGHBOR_SHIFT);
        for (int remaining = weight; remaining > 0; remaining -= MAX_ENTRY_WEIGHT) {
            appender.addWord(block, key | Math.min(remaining, MAX_ENTRY_WEIGHT));
        }
    }

    LevelGraph buildGraph() throws IOException {
        Arena arena = Arena.ofShared();
        try {
            var blocks = new LevelGraph.Block[layout.getBlockCount()];
            Parallel.runTasks(blocks.length, block -> blocks[block] = buildBlock(block, arena));
            return new LevelGraph(loads, layout, blocks, arena);
        } catch (IOException | RuntimeException exception) {
            arena.close();
            throw exception;
        }
    }

    private LevelGraph.Block buildBlock(int block, Arena arena) throws IOException {
        int nodeCount = layout.getFirstNode(block + 1) - layout.getFirstNode(block);
        long[] entries = sortEntries(buckets.getBucket(block).removeWords(), nodeCount);
        int[] starts = new int[nodeCount + 1];
        var words = new IntArrayList(entries.length);
        int index = 0;
        for (int node = 0; node < nodeCount; node++) {
            while (index < entries.length && entries[index] >>> NODE_SHIFT == node) {
                long key = entries[index] >>> NEIGHBOR_SHIFT;
                long weight = 0;
                while (index < entries.length && entries[index] >>> NEIGHBOR_SHIFT == key) {
                    weight += entries[index++] & MAX_ENTRY_WEIGHT;
                }
                NeighborList.encodeEntry(words, (int) key & Integer.MAX_VALUE, weight);
            }
            starts[node + 1] = words.size();
        }
        Path file = spillDirectory.allocatePath();
        ByteBuffer bytes = ByteBuffer.allocate(Math.multiplyExact(words.size(), Integer.BYTES))
                .order(ByteOrder.nativeOrder());
        bytes.asIntBuffer().put(words.elements(), 0, words.size());
        try (var channel = FileChannel.open(
                file, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            return new LevelGraph.Block(
                    starts, file, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
        }
    }

    /** Groups the entries by node with a counting sort, then sorts each node's entries. */
    private static long[] sortEntries(long[] entries, int nodeCount) {
        int[] starts = new int[nodeCount + 1];
        for (long entry : entries) {
            starts[(int) (entry >>> NODE_SHIFT)]++;
        }
        for (int node = 0; node < nodeCount; node++) {
            starts[node + 1] += starts[node];
        }
        long[] sorted = new long[entries.length];
        for (long entry : entries) {
            sorted[--starts[(int) (entry >>> NODE_SHIFT)]] = entry;
        }
        for (int node = 0; node < nodeCount; node++) {
            Arrays.sort(sorted, starts[node], starts[node + 1]);
        }
        return sorted;
    }
}
