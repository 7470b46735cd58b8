package io.tickgraph.graph.partition;

import io.tickgraph.graph.spill.BucketFiles;
import io.tickgraph.graph.spill.Parallel;
import io.tickgraph.graph.spill.SpillDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One level of the partitioner: an undirected graph whose nodes are sets of vertices and whose edge weights count input
 * edges. Its adjacency lists are in memory-mapped temporary files, one per block of consecutive nodes.
 */
final class LevelGraph implements Closeable {
    /** The adjacency lists of a block; that of its node {@code n} occupies the words {@code starts[n]..starts[n+1]}. */
    record Block(int[] starts, Path file, MemorySegment data) {}

    /** Processes one node. Called concurrently, each thread with its own {@code buffer}. */
    @FunctionalInterface
    interface NodeVisitor {
        void visitNode(int node, NeighborList buffer);
    }

    private static final long TASK_WORD_COUNT = 1 << 14;

    private final Loads loads;
    private final BlockLayout layout;
    private final Block[] blocks;
    private final Arena arena;
    private final long wordCount;

    LevelGraph(Loads loads, BlockLayout layout, Block[] blocks, Arena arena) {
        this.loads = loads;
        this.layout = layout;
        this.blocks = blocks;
        this.arena = arena;
        wordCount = Arrays.stream(blocks)
                .mapToLong(block -> block.data().byteSize() / Integer.BYTES)
                .sum();
    }

    /** Returns the size of the adjacency lists, in which an entry has one or two words. */
    long getWordCount() {
        return wordCount;
    }

    int getNodeCount() {
        return loads.getSize();
    }

    Loads getLoads() {
        return loads;
    }

    boolean hasNeighbors(int node) {
        int blockIndex = layout.findBlock(node);
        int[] starts = blocks[blockIndex].starts();
        int offset = node - layout.getFirstNode(blockIndex);
        return starts[offset] < starts[offset + 1];
    }

    void readNeighbors(int node, NeighborList neighbors) {
        int blockIndex = layout.findBlock(node);
        Block block = blocks[blockIndex];
        int offset = node - layout.getFirstNode(blockIndex);
        neighbors.decodeEntries(block.data(), block.starts()[offset], block.starts()[offset + 1]);
    }

    /** Calls {@code visitor} in parallel for the nodes from {@code start} to {@code end}, exclusive. */
    void visitNodes(int start, int end, NodeVisitor visitor) {
        int taskSize = (int) Math.max(1, TASK_WORD_COUNT * getNodeCount() / (wordCount + getNodeCount() + 1));
        IntStream.range(0, Math.ceilDiv(end - start, taskSize)).parallel().forEach(task -> {
            var buffer = new NeighborList();
            int taskStart = start + task * taskSize;
            for (int node = taskStart; node < Math.min(end, taskStart + taskSize); node++) {
                visitor.visitNode(node, buffer);
            }
        });
    }

    /** Returns the graph with one node per cluster. Reads this graph sequentially. */
    LevelGraph contractNodes(Clustering clustering, SpillDirectory spillDirectory) throws IOException {
        int[] labels = clustering.clusters();
        var builder = new LevelGraphBuilder(
                loads.sumByLabel(labels, clustering.clusterCount()), createCoarseLayout(clustering), spillDirectory);
        Parallel.runTasks(blocks.length, block -> {
            var neighbors = new NeighborList();
            try (BucketFiles.Appender appender = builder.openAppender()) {
                for (int node = layout.getFirstNode(block); node < layout.getFirstNode(block + 1); node++) {
                    readNeighbors(node, neighbors);
                    neighbors.groupByLabel(labels);
                    for (int index = 0; index < neighbors.getSize(); index++) {
                        builder.addEntry(appender, labels[node], neighbors.getKey(index), neighbors.getWeight(index));
                    }
                }
            }
        });
        return builder.buildGraph();
    }

    private BlockLayout createCoarseLayout(Clustering clustering) {
        long[] wordCounts = new long[clustering.clusterCount()];
        int node = 0;
        for (Block block : blocks) {
            for (int offset = 1; offset < block.starts().length; offset++) {
                wordCounts[clustering.clusters()[node++]] += block.starts()[offset] - block.starts()[offset - 1];
            }
        }
        return new BlockLayout(wordCounts);
    }

    @Override
    public void close() throws IOException {
        arena.close();
        for (Block block : blocks) {
            Files.deleteIfExists(block.file());
        }
    }
}
