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

/**
 * One level of the partitioner: an undirected graph whose nodes are sets of vertices and whose edge weights count input
 * edges. Its adjacency lists are in memory-mapped temporary files, one per block of consecutive nodes.
 */
final class LevelGraph implements Closeable {
    /** The adjacency lists of a block; that of its node {@code n} occupies the words {@code starts[n]..starts[n+1]}. */
    record Block(int[] starts, Path file, MemorySegment data) {}

    private final Loads loads;
    private final BlockLayout layout;
    private final Block[] blocks;
    private final Arena arena;

    LevelGraph(Loads loads, BlockLayout layout, Block[] blocks, Arena arena) {
        this.loads = loads;
        this.layout = layout;
        this.blocks = blocks;
        this.arena = arena;
    }

    int getNodeCount() {
        return loads.getSize();
    }

    Loads getLoads() {
        return loads;
    }

    void readNeighbors(int node, NeighborList neighbors) {
        int blockIndex = layout.findBlock(node);
        Block block = blocks[blockIndex];
        int offset = node - layout.getFirstNode(blockIndex);
        neighbors.decodeEntries(block.data(), block.starts()[offset], block.starts()[offset + 1]);
    }

    /** Returns the graph with one node per label. Reads this graph sequentially. */
    LevelGraph contractNodes(int[] labels, int labelCount, SpillDirectory spillDirectory) throws IOException {
        var builder = new LevelGraphBuilder(loads.sumByLabel(labels, labelCount), spillDirectory);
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

    @Override
    public void close() throws IOException {
        arena.close();
        for (Block block : blocks) {
            Files.deleteIfExists(block.file());
        }
    }
}
