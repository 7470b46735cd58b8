package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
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
        if (signalCount == 0 || channel.deliverThroughCache(senders, workspace)) {
            return;
        }
        senders.listMembers(workspace.senders);

        EdgeBatch batch = workspace.edges;
        for (int first = 0; first < workspace.senders.getSize(); first += batch.rowCount) {
            selectSenders(workspace.senders, first, payloads.length, batch);
            batch.loadEdges(graph);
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
        IndexList toggled = workspace.toggledSenders;
        applyModes(workspace.senders, toggled);
        EdgeBatch batch = workspace.edges;
        for (int first = 0; first < toggled.getSize(); first += batch.rowCount) {
            selectSenders(toggled, first, 0, batch);
            outbox.toggleSenders(batch);
            toggleSenders(batch);
        }
        for (int first = 0; payloads.length > 0 && first < workspace.senders.getSize(); first += batch.rowCount) {
            selectSenders(workspace.senders, first, payloads.length, batch);
            outbox.setPayloads(batch);
        }
        needsNextTick = findSenderThatNeedsNextTick();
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
            if (modes.get(vertex) != NONE) {
                changed.add(vertex);
            }
        }
        finishTick(workspace);
    }

    /** Lists the {@code vertices} that start or stop sending in {@code toggled}, then retains only those that send. */
    private void applyModes(IndexList vertices, IndexList toggled) {
        int[] values = vertices.getValues();
        int[] toggledValues = toggled.resize(vertices.getSize());
        int toggledCount = 0;
        int sendingCount = 0;
        for (int index = 0; index < vertices.getSize(); index++) {
            int vertex = values[index];
            int mode = (int) modes.get(vertex);
            int sends = Integer.signum(mode);
            toggledValues[toggledCount] = vertex;
            toggledCount += sends ^ senders.getBit(vertex);
            values[sendingCount] = vertex;
            sendingCount += sends;
            if (mode == ONCE) {
                changed.add(vertex);
            }
        }
        toggled.resize(toggledCount);
        vertices.resize(sendingCount);
    }

    private void toggleSenders(EdgeBatch batch) {
        for (int row = 0; row < batch.rowCount; row++) {
            int vertex = batch.sources[row];
            senders.toggle(vertex);
            signalCount += (2L * senders.getBit(vertex) - 1) * graph.getOutDegree(vertex);
        }
    }

    private boolean findSenderThatNeedsNextTick() {
        for (int word = senders.findNextWord(0);
                signalCount > 0 && word < senders.getWordCount();
                word = senders.findNextWord(word + 1)) {
            for (long bits = senders.getWord(word); bits != 0; bits &= bits - 1) {
                int vertex = (word << IndexSet.WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
                if ((changed.contains(vertex) ? graph.getLocalDegree(vertex) : graph.getOutDegree(vertex)) > 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Makes the next {@code vertices} from {@code first} the sources of {@code batch}, with {@code wordCount} payload words. */
    private void selectSenders(IndexList vertices, int first, int wordCount, EdgeBatch batch) {
        batch.reset(false, EdgeBatch.TARGET_ROW_COUNT, wordCount);
        batch.appendSources(
                vertices.getValues(), first, Math.min(EdgeBatch.TARGET_ROW_COUNT, vertices.getSize() - first));
        for (int word = 0; word < wordCount; word++) {
            for (int row = 0; row < batch.rowCount; row++) {
                batch.words[row * wordCount + word] = payloads[word].get(batch.sources[row]);
            }
        }
    }
}
