package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges along which given vertices receive broadcasts. It fills {@code workspace.edges} in the order of
 * targets, then of sources; a row has the parallel edges of one pair. All signal types of a shard share it.
 */
final class IncomingEdges {
    // A match has, from its highest bits, the index of a recipient in its block, an edge and the edge's source.
    private static final int EDGE_SHIFT = GraphShard.TARGET_BYTES * Byte.SIZE;
    private static final int RECIPIENT_SHIFT = EDGE_SHIFT + 30;
    private static final int SOURCE_MASK = (1 << EDGE_SHIFT) - 1;
    private static final long NEXT_EDGE = 1L << EDGE_SHIFT;
    private static final long EDGE_BITS = (1L << RECIPIENT_SHIFT) - (1L << EDGE_SHIFT);

    private final ShardTopology topology;
    private final GraphShard graph;

    /** Null in an undirected graph, where a vertex's row has the same edges, in the same order of parallel ones. */
    private final @Nullable ReverseIndex reverseIndex;

    IncomingEdges(ShardTopology topology, ShardState state, NativeArena arena) {
        this.topology = topology;
        graph = topology.getGraph();
        reverseIndex = topology.isDirected() ? new ReverseIndex(graph, state, arena) : null;
    }

    ShardTopology getTopology() {
        return topology;
    }

    /**
     * Finds the local edges from {@code broadcasts} to the next block of {@code recipients} from {@code first}. Returns
     * each edge's index into {@code recipients}.
     */
    int[] findLocalSignals(Broadcasts broadcasts, IndexList recipients, int first, Workspace workspace) {
        EdgeBatch neighbors = workspace.neighbors;
        neighbors.selectSources(false, recipients, first);
        if (reverseIndex == null) {
            neighbors.locateLocalEdges(graph, 0);
        } else {
            reverseIndex.loadSources(neighbors, workspace);
        }
        long[] matches = workspace.reserveLongs(neighbors.targetCount + 1);
        int count = reverseIndex == null
                ? matchRows(neighbors, broadcasts.sources().getWords(), matches)
                : matchLoadedRows(neighbors, broadcasts.sources(), matches);
        EdgeBatch signals = workspace.edges;
        int[] recipientIndexes = workspace.sources.resize(count);
        signals.resetRows(false, count, broadcasts.payloads().length);
        listMatches(matches, count, neighbors.sources, first, signals, recipientIndexes);
        if (reverseIndex != null) {
            findFirstEdges(signals);
        }
        signals.loadPayloads(broadcasts);
        return recipientIndexes;
    }

    /** Finds the cut edges of the ascending {@code entries[0..count)} of {@link RemoteSignals}, without payloads. */
    void findRemoteSignals(long[] entries, int count, int payloadWordCount, EdgeBatch signals) {
        signals.resetRows(true, count, payloadWordCount);
        int rowCount = 0;
        for (int position = 0; position < count; position++) {
            int target = RemoteSignals.getTarget(entries[position]);
            int group = RemoteSignals.getGroup(entries[position]);
            if (position == 0 || group != signals.sources[rowCount - 1] || target != signals.targets[position - 1]) {
                signals.sources[rowCount++] = Objects.checkIndex(group, graph.getGroupCount());
            }
            signals.rowStarts[rowCount] = position + 1;
            signals.targetRows[position] = rowCount - 1;
            signals.targets[position] = target;
        }
        signals.rowCount = rowCount;
        signals.targetCount = count;
        findFirstEdges(signals);
    }

    /** Stores a match for each target of the located rows that has a bit in {@code senders}. Returns their number. */
    private static int matchRows(EdgeBatch neighbors, long[] senders, long[] matches) {
        long offset = NativeMemory.LONG_ARRAY_OFFSET;
        for (int row = 0; row < neighbors.rowCount; row++) {
            long prefix = encodePrefix(row, neighbors.firstEdges[row]);
            offset = matchRow(
                    neighbors.rowAddresses[row], neighbors.getRowLength(row), prefix, senders, matches, offset);
        }
        return (int) ((offset - NativeMemory.LONG_ARRAY_OFFSET) / Long.BYTES);
    }

    /** Stores the matches of one row from the byte offset {@code start}, and returns their end. */
    private static long matchRow(
            long rowAddress, int length, long rowPrefix, long[] senders, long[] matches, long start) {
        long offset = start;
        long prefix = rowPrefix;
        long address = rowAddress;
        long end = rowAddress + (length & -4L) * GraphShard.TARGET_BYTES;
        for (; RowBatch.isBefore(address, end); address += 4 * GraphShard.TARGET_BYTES, prefix += 4 * NEXT_EDGE) {
            offset += matchSource(UnsafeApi.getInt(address), prefix, senders, matches, offset);
            offset += matchSource(UnsafeApi.getInt(address + 3), prefix + NEXT_EDGE, senders, matches, offset);
            offset += matchSource(UnsafeApi.getInt(address + 6), prefix + 2 * NEXT_EDGE, senders, matches, offset);
            offset += matchSource(UnsafeApi.getInt(address + 9), prefix + 3 * NEXT_EDGE, senders, matches, offset);
        }
        // Masking the targets past the end is cheaper than a branch that cannot be predicted.
        for (int lane = 0; lane < 3; lane++) {
            int mask = (lane - (length & 3)) >> (Integer.SIZE - 1);
            int word = UnsafeApi.getInt(address + (long) lane * GraphShard.TARGET_BYTES) & mask;
            offset += matchSource(word, prefix + lane * NEXT_EDGE, senders, matches, offset) & mask;
        }
        return offset;
    }

    /** Stores a match for the source in the low bits of {@code word}. Returns its size if it is a sender, otherwise 0. */
    private static long matchSource(int word, long prefix, long[] senders, long[] matches, long offset) {
        int source = word & SOURCE_MASK;
        UnsafeApi.putLong(matches, offset, prefix + source);
        return ((senders[source >>> IndexSet.WORD_SHIFT] >>> source) & 1) * Long.BYTES;
    }

    /** Like {@link #matchRows}. The matches have no edges. */
    private static int matchLoadedRows(EdgeBatch neighbors, IndexSet senders, long[] matches) {
        int[] rows = neighbors.findTargetRows();
        int count = 0;
        for (int position = 0; position < neighbors.targetCount; position++) {
            matches[count] = encodePrefix(rows[position], 0) + neighbors.targets[position];
            count += senders.getBit(neighbors.targets[position]);
        }
        return count;
    }

    private static long encodePrefix(int recipient, int edge) {
        return ((long) recipient << RECIPIENT_SHIFT) | ((long) edge << EDGE_SHIFT);
    }

    private static void listMatches(
            long[] matches, int count, int[] recipients, int first, EdgeBatch signals, int[] recipientIndexes) {
        int rowCount = 0;
        long previousPair = -1;
        for (int position = 0; position < count; position++) {
            long match = matches[position];
            if ((match & ~EDGE_BITS) != previousPair) {
                previousPair = match & ~EDGE_BITS;
                signals.sources[rowCount] = (int) match & SOURCE_MASK;
                signals.firstEdges[rowCount++] = (int) ((match & EDGE_BITS) >>> EDGE_SHIFT);
            }
            int recipient = (int) (match >>> RECIPIENT_SHIFT);
            signals.rowStarts[rowCount] = position + 1;
            signals.targetRows[position] = rowCount - 1;
            signals.targets[position] = recipients[recipient];
            recipientIndexes[position] = first + recipient;
        }
        signals.rowCount = rowCount;
        signals.targetCount = count;
        signals.shortRows = true;
    }

    /** Sets the first edge of each row of {@code batch} by a binary search in the edges of its source. */
    private void findFirstEdges(EdgeBatch batch) {
        int[] firstEdges = batch.firstEdges;
        for (int row = 0; row < batch.rowCount; row++) {
            firstEdges[row] = getEdgeStart(batch.remote, batch.sources[row]);
        }
        for (int row = 0; row < batch.rowCount; row++) {
            int source = batch.sources[row];
            int low = firstEdges[row];
            for (int high = getEdgeStart(batch.remote, source + 1) - 1; low < high; ) {
                int middle = (low + high) >>> 1;
                if (getTarget(batch.remote, source, middle) < batch.targets[batch.rowStarts[row]]) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            firstEdges[row] = low;
        }
    }

    private int getEdgeStart(boolean remote, int source) {
        return remote ? graph.getIncomingEdgeStart(source) : graph.getLocalEdgeStart(source);
    }

    private int getTarget(boolean remote, int source, int edge) {
        return remote
                ? graph.getIncomingTarget(edge)
                : graph.getLocalTarget(graph.getRowOffset(source), edge - graph.getLocalEdgeStart(source));
    }
}
