package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * A prototype that expands count-only broadcasts at the sender: each batch lists the 24-bit targets of its signals. It
 * requires at most 256 shards and consecutive ids across them, from which it derives a remote target's index.
 */
final class SenderEdges {
    static final int CODE = 11;

    private final SignalType type;
    private final GraphShard graph;
    private final int[] edgeStarts;

    /** The target of each outgoing cut edge, encoded like a boundary entry. */
    private final int[] remoteTargets;

    private final IndexSet previousSenders;
    private final IndexList cachedTargets = new IndexList();
    private final IndexList cachedOwners = new IndexList();
    private final IndexList noSenders = new IndexList();
    private BoundaryEntries sorted = new BoundaryEntries();

    SenderEdges(SignalType type, GraphShard graph, long[] firstIds) {
        this.type = type;
        this.graph = graph;
        previousSenders = new IndexSet(graph.getVertexCount());
        int firstEdge = graph.getOutgoingEdgeStart(0);
        edgeStarts = new int[graph.getVertexCount() + 1];
        Arrays.setAll(edgeStarts, vertex -> graph.getOutgoingEdgeStart(vertex) - firstEdge);
        int shardBits = Integer.SIZE - Integer.numberOfLeadingZeros(graph.getShardCount() - 1);
        remoteTargets = new int[graph.getOutgoingEdgeCount() + 1];
        for (int edge = 0; edge < graph.getOutgoingEdgeCount(); edge++) {
            long id = graph.getOutgoingTargetId(firstEdge + edge);
            int position = Arrays.binarySearch(firstIds, id);
            int shard = position >= 0 ? position : -position - 2;
            remoteTargets[edge] = ((int) (id - firstIds[shard]) << shardBits) | shard;
        }
    }

    void expandSenders(IndexSet senders, Workspace workspace) {
        int[] targets = cachedTargets.getValues();
        int[] owners = cachedOwners.getValues();
        int count = 0;
        for (int index = 0; index < cachedOwners.getSize(); index++) {
            int owner = owners[index];
            owners[count] = owner;
            targets[count] = targets[index];
            count += senders.getBit(owner);
        }
        cachedOwners.resize(count);
        cachedTargets.resize(count);
        previousSenders.replaceMembers(senders, workspace.senders);
        int[] added = workspace.senders.getValues();
        int[] prefetched = workspace.senderWeights.resize(workspace.senders.getSize());
        for (int index = 0; index < workspace.senders.getSize(); index++) {
            prefetched[index] = remoteTargets[edgeStarts[added[index]]];
        }
        for (int index = 0; index < workspace.senders.getSize(); index++) {
            for (int edge = edgeStarts[added[index]]; edge < edgeStarts[added[index] + 1]; edge++) {
                cachedOwners.append(added[index]);
                cachedTargets.append(remoteTargets[edge]);
            }
        }
        sorted = workspace.getSenderBuffers(type.index()).entriesByRole()[0];
        sorted.reset(graph.getShardCount());
        sorted.sortEntries(graph, cachedTargets, noSenders);
    }

    void encodeBatch(int destinationShard, ByteWriter output) {
        int start = sorted.getStart(destinationShard);
        int end = sorted.getEnd(destinationShard);
        if (start < end) {
            SectionKind.writeHeader(output, type, CODE, end - start);
        }
        int[] targets = sorted.getBoundaryIndexes();
        for (int position = start; position < end; position++) {
            output.writeFixed(targets[position], GraphShard.TARGET_BYTES);
        }
    }
}
