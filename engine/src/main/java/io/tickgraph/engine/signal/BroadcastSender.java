package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/** The broadcasts of one type. Calls only set columns; {@link #finishTick} then processes the vertices that changed. */
public final class BroadcastSender implements Sender {
    // The values of the mode column, which are part of the capture format.
    private static final int NONE = 0;
    private static final int ONCE = 1;
    private static final int REPEATING = 2;

    private final GraphShard graph;
    private final PayloadFormat format;
    private final StateColumn modes;
    private final StateColumn[] payloads;
    private final BoundaryOutbox outbox;

    /** The vertices that broadcast in the last finished tick. */
    private final IndexSet senders;

    /** During a tick, the vertices whose broadcast may have changed. Between ticks, those with mode {@link #ONCE}. */
    private final IndexSet changed;

    private long signalCount;
    private boolean needsNextTick;

    BroadcastSender(SignalType type, ShardTopology topology, ShardState state, NativeArena arena) {
        graph = topology.getGraph();
        format = new PayloadFormat(type);
        modes = state.addColumn("broadcast mode " + type.name(), Byte.BYTES);
        payloads = new StateColumn[format.getWordCount()];
        Arrays.setAll(
                payloads, word -> state.addColumn("payload " + word + " " + type.name(), format.getWordBytes(word)));
        outbox = new BoundaryOutbox(type, topology, arena);
        senders = new IndexSet(graph.getVertexCount());
        changed = new IndexSet(graph.getVertexCount());
    }

    /** Replaces the broadcast of {@code vertex}. The caller then sets all {@code payloadWordCount} words. */
    public void setBroadcast(int vertex, boolean repeating, int payloadWordCount) {
        format.checkWordCount(payloadWordCount);
        modes.setBits(vertex, repeating ? REPEATING : ONCE);
        changed.add(vertex);
    }

    public void setPayloadWord(int vertex, int wordIndex, long value) {
        payloads[wordIndex].setBits(vertex, format.checkWord(wordIndex, value));
    }

    public void stopBroadcast(int vertex) {
        if ((senders.getBit(vertex) | changed.getBit(vertex)) != 0) {
            modes.setBits(vertex, NONE);
            changed.add(vertex);
        }
    }

    @Override
    public void deliverLocalSignals(SignalChannel channel, Workspace workspace) {
        senders.listMembers(workspace.senders);
        int[] vertices = workspace.senders.getValues();
        int senderCount = workspace.senders.getSize();
        EdgeBatch batch = workspace.edges;
        batch.reset(false, EdgeBatch.TARGET_ROW_COUNT, payloads.length);
        for (int first = 0; first < senderCount; first += EdgeBatch.TARGET_ROW_COUNT) {
            int rowCount = Math.min(EdgeBatch.TARGET_ROW_COUNT, senderCount - first);
            for (int word = 0; word < payloads.length; word++) {
                for (int row = 0; row < rowCount; row++) {
                    batch.words[row * payloads.length + word] = payloads[word].getBits(vertices[first + row]);
                }
            }
            batch.loadRows(graph, vertices, first, rowCount);
            channel.deliverEdges(workspace);
        }
    }

    @Override
    public void beginTick(Workspace workspace) {
        changed.listMembers(workspace.senders);
        int[] vertices = workspace.senders.getValues();
        for (int index = 0; index < workspace.senders.getSize(); index++) {
            modes.setBits(vertices[index], NONE);
        }
    }

    @Override
    public long finishTick(Workspace workspace) {
        changed.listMembers(workspace.senders);
        changed.clear();
        int[] vertices = workspace.senders.getValues();
        long unrepeatedCutSignalCount = 0;
        for (int index = 0; index < workspace.senders.getSize(); index++) {
            int vertex = vertices[index];
            long mode = modes.getBits(vertex);
            int sends = mode == NONE ? 0 : 1;
            int change = sends - senders.getBit(vertex);
            int outDegree = graph.getOutDegree(vertex);
            signalCount += (long) change * outDegree;
            if (change != 0) {
                senders.toggle(vertex);
                outbox.toggleSender(vertex);
            }
            for (int word = 0; word < payloads.length * sends; word++) {
                outbox.setPayloadWord(vertex, word, payloads[word].getBits(vertex));
            }
            if (mode == ONCE) {
                changed.add(vertex);
                unrepeatedCutSignalCount += outDegree - graph.getLocalDegree(vertex);
            }
        }
        needsNextTick = signalCount > unrepeatedCutSignalCount;
        outbox.beginEncoding();
        return signalCount;
    }

    @Override
    public void encodeBatch(int destinationShard, ByteWriter output, Workspace workspace) {
        outbox.encodeBatch(destinationShard, output, workspace.senders);
    }

    @Override
    public boolean needsNextTick() {
        return needsNextTick;
    }

    @Override
    public void writeState(ByteWriter output) {}

    @Override
    public void restoreState(ByteReader input, Workspace workspace) {
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            if (modes.getBits(vertex) != NONE) {
                changed.add(vertex);
            }
        }
        finishTick(workspace);
    }
}
