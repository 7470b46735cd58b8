package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.graph.GraphShard;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The per-edge signals of one type. They are encoded as they are sent, into one buffer per destination shard. */
public final class EdgeSender implements Sender {
    private static final int RETAINED_BYTES = 1024;

    private final SignalType type;
    private final PayloadFormat format;
    private final GraphShard graph;
    private final OutEdgeList outEdges;

    /** A record for this shard itself has the source vertex and the offset in its row instead of a group's. */
    private final @Nullable ByteWriter[] records;

    private final int[] recordCounts;
    private final BitSet usedEdges = new BitSet();
    private int usedEdgesVertex = -1;

    /** The records of the last finished tick for this shard itself. */
    private final CheckedRecords localSignals;

    private long signalCount;
    private ByteWriter currentRecords = new ByteWriter();

    EdgeSender(SignalType type, GraphShard graph, OutEdgeList outEdges, CheckedParts parts) {
        localSignals = parts.addPart(new CheckedRecords(parts));
        this.type = type;
        this.graph = graph;
        this.outEdges = outEdges;
        format = new PayloadFormat(type);
        records = new ByteWriter[graph.getShardCount()];
        recordCounts = new int[graph.getShardCount()];
    }

    /** If this or an overload throws, nothing has changed. */
    public void sendSignal(int vertex, int edgeIndex) {
        format.checkWordCount(0);
        beginSignal(vertex, edgeIndex);
    }

    public void sendSignal(int vertex, int edgeIndex, long payload) {
        format.checkPayload(payload);
        beginSignal(vertex, edgeIndex);
        currentRecords.writeFixed(payload, format.getWordBytes(0));
    }

    public void sendSignal(int vertex, int edgeIndex, long[] payload) {
        format.checkPayload(payload);
        beginSignal(vertex, edgeIndex);
        for (int word = 0; word < payload.length; word++) {
            currentRecords.writeFixed(payload[word], format.getWordBytes(word));
        }
    }

    private void beginSignal(int vertex, int edgeIndex) {
        int edge = outEdges.findEdge(vertex, edgeIndex);
        markEdgeUsed(vertex, edgeIndex);
        signalCount++;
        if (edge < graph.getLocalEdgeCount()) {
            beginRecord(graph.getShardIndex(), vertex, edge - graph.getLocalEdgeStart(vertex));
        } else {
            int entry = graph.getBoundaryEntry(graph.getBoundaryOffset(vertex), graph.getOutgoingEntryIndex(edge));
            beginRecord(
                    graph.getDestinationShard(entry),
                    graph.getBoundaryIndex(entry),
                    graph.getOutgoingGroupOffset(edge));
        }
    }

    @Override
    public boolean hasSignals() {
        return localSignals.getSize() > 0;
    }

    @Override
    public long getRepeatingSenderCount() {
        return 0;
    }

    @Override
    public void deliverLocalSignals(Inbox inbox, Workspace workspace) {
        var input = new ByteReader(localSignals.getVerifiedBytes());
        EdgeBatch batch = workspace.edges;
        while (input.getRemainingBytes() > 0) {
            batch.resetRows(false, EdgeBatch.TARGET_ROW_COUNT, format.getWordCount());
            while (batch.rowCount < EdgeBatch.TARGET_ROW_COUNT && input.getRemainingBytes() > 0) {
                int vertex = input.readCount(graph.getVertexCount() - 1);
                int target = graph.getLocalTarget(
                        graph.getRowOffset(vertex), input.readCount(graph.getLocalDegree(vertex) - 1));
                format.readPayloads(input, batch.words, batch.appendEdge(vertex, target), 1);
            }
            inbox.deliverEdges(1, workspace);
        }
    }

    @Override
    public void beginTick(BroadcastSender.Buffers buffers) {
        usedEdgesVertex = -1;
        signalCount = 0;
    }

    @Override
    public boolean hasCalls() {
        return signalCount > 0;
    }

    @Override
    public long finishTick(Workspace workspace) {
        int shard = graph.getShardIndex();
        localSignals.setRecords(getRecords(shard).copyBytes(), recordCounts[shard]);
        clearRecords(shard);
        return signalCount;
    }

    @Override
    public boolean hasBatches() {
        return signalCount > localSignals.getSize();
    }

    @Override
    public void encodeBatch(int destinationIndex, int destinationShard, ByteWriter output, Workspace workspace) {
        if (recordCounts[destinationShard] > 0 && destinationShard != graph.getShardIndex()) {
            SectionKind.writeHeader(output, type, SectionKind.EDGES, recordCounts[destinationShard]);
            output.writeBytes(getRecords(destinationShard).copyBytes());
            clearRecords(destinationShard);
        }
    }

    @Override
    public boolean needsNextTick() {
        return localSignals.getSize() > 0;
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeVarint(localSignals.getSize());
        output.writeBytes(localSignals.getVerifiedBytes());
    }

    @Override
    public long hashState() {
        return Checksums.extendHash(localSignals.getSize(), localSignals.getChecksum());
    }

    @Override
    public void restoreState(ByteReader input, Workspace workspace) {
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            beginRecord(graph.getShardIndex(), input.readCount(), input.readCount());
            for (int word = 0; word < format.getWordCount(); word++) {
                long value = input.readFixed(format.getWordBytes(word));
                format.checkWord(word, value);
                currentRecords.writeFixed(value, format.getWordBytes(word));
            }
        }
        finishTick(workspace);
    }

    private void markEdgeUsed(int vertex, int edgeIndex) {
        if (vertex < usedEdgesVertex) {
            // The order of the calls is that of the records, which must not depend on the blocks.
            throw new IllegalStateException(
                    "The rows of a block must send signals of type '" + type.name() + "' in ascending order");
        } else if (vertex > usedEdgesVertex) {
            usedEdges.clear();
            usedEdgesVertex = vertex;
        }
        if (usedEdges.get(edgeIndex)) {
            throw new IllegalStateException(
                    "edgeIndex=" + edgeIndex + " already carries a signal of type '" + type.name() + "' in this tick");
        }
        usedEdges.set(edgeIndex);
    }

    private void beginRecord(int destinationShard, int sender, int edgeOffset) {
        recordCounts[destinationShard]++;
        currentRecords = getRecords(destinationShard);
        currentRecords.writeVarint(sender);
        currentRecords.writeVarint(edgeOffset);
    }

    private ByteWriter getRecords(int destinationShard) {
        ByteWriter writer = records[destinationShard];
        if (writer == null) {
            writer = new ByteWriter();
            records[destinationShard] = writer;
        }
        return writer;
    }

    private void clearRecords(int destinationShard) {
        getRecords(destinationShard).clear(RETAINED_BYTES);
        recordCounts[destinationShard] = 0;
    }
}
