package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A graph shard with a numbering of its boundary entries. A <b>slot</b> is one entry of one boundary list; the slots of
 * each destination shard are consecutive and start at a multiple of 64.
 */
public final class ShardTopology {
    private final GraphShard graph;
    private final long maxDegree;
    private final boolean directed;
    private final int[] firstSlots;
    private final int slotCount;
    private final int[] destinationShards;
    private @Nullable FanInClasses fanInClasses;
    private long fanInChecksum;

    public ShardTopology(GraphShard graph, GraphManifest manifest) {
        this.graph = graph;
        maxDegree = manifest.maxDegree();
        directed = manifest.schema().directed();
        firstSlots = new int[graph.getShardCount() + 1];
        for (int shard = 0; shard < graph.getShardCount(); shard++) {
            int listSize = Objects.checkIndex(graph.getBoundaryListSize(shard), graph.getVertexCount() + 1);
            firstSlots[shard + 1] = Math.addExact(firstSlots[shard], IndexSet.countWords(listSize) * Long.SIZE);
        }
        slotCount = firstSlots[graph.getShardCount()];
        destinationShards = IntStream.range(0, graph.getShardCount())
                .filter(shard -> firstSlots[shard] < firstSlots[shard + 1])
                .toArray();
    }

    /** Returns the shards to which this one has an edge, ascending. A <b>destination index</b> refers to this array. */
    public int[] getDestinationShards() {
        return destinationShards;
    }

    public GraphShard getGraph() {
        return graph;
    }

    boolean isDirected() {
        return directed;
    }

    /** Returns a bound on the number of edges into any vertex of the whole graph. */
    long getMaxDegree() {
        return maxDegree;
    }

    int getSlotCount() {
        return slotCount;
    }

    int getFirstSlot(int destinationShard) {
        return firstSlots[destinationShard];
    }

    int getSlot(int boundaryEntry) {
        return Objects.checkIndex(
                firstSlots[graph.getDestinationShard(boundaryEntry)] + graph.getBoundaryIndex(boundaryEntry),
                slotCount);
    }

    /** Must precede the use of {@link #getFanInClasses} in each tick. Corrupt classes are then found again. */
    void discardCorruptFanInClasses() {
        if (fanInClasses != null
                && !(fanInClasses.slots().isIntact()
                        && Checksums.weighInts(fanInClasses.classIndexes()) == fanInChecksum)) {
            fanInClasses = null;
        }
    }

    FanInClasses getFanInClasses() {
        if (fanInClasses == null) {
            fanInClasses = FanInClasses.findClasses(this);
            fanInChecksum = Checksums.weighInts(fanInClasses.classIndexes());
        }
        return fanInClasses;
    }
}
