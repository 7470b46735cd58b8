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
    private final boolean pullable;

    /** The vertices that broadcast in the last finished tick. */
    private final IndexSet senders;

    /** During a tick, the vertices whose broadcast may have changed. Between ticks, those with mode {@link #ONCE}. */
    private final IndexSet changed;

    /** The members of {@link #senders} with mode {@link #REPEATING}. */
    private final IndexSet repeatingSenders;

    private long signalCount;
    private boolean hasBatches;
    private boolean needsNextTick;

    BroadcastSender(SignalType type, ShardTopology topology, ShardState state, NativeArena arena) {
        graph = topology.getGraph();
        format = new PayloadFormat(type);
        modes = state.addColumn("broadcast mode " + type.name(), Byte.BYTES);
        payloads = new StateColumn[format.getWordCount()];
        Arrays.setAll(
                payloads, word -> state.addColumn("payload " + word + " " + type.name(), format.getWordBytes(word)));
        pullable = PayloadFormat.combinesPayloads(type) && !topology.isDirected();
        outbox = new BoundaryOutbox(type, topology, arena);
        senders = new IndexSet(graph.getVertexCount());
        repeatingSenders = new IndexSet(graph.getVertexCount());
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
        if (pullable
                && signalCount > 0
                && signalCount == (long) graph.getLocalEdgeCount() + graph.getOutgoingEdgeCount()) {
            channel.pullLocalSignals(payloads, workspace);
        } else if (signalCount > 0) {
            channel.deliverSenders(false, senders, payloads, workspace);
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
        if (hasBatches) {
            outbox.clear();
            hasBatches = false;
        }
        changed.listMembers(workspace.senders);
        if (workspace.senders.getSize() == 0) {
            hasBatches = outbox.hasRepeats() && outbox.beginEncoding();
            return signalCount;
        }
        changed.clear();
        classifySenders(workspace.senders, workspace.sendersByRole);
        EdgeBatch batch = workspace.edges;
        for (int role = 0; role < SectionKind.ROLE_COUNT; role++) {
            for (int first = 0; first < workspace.sendersByRole[role].getSize(); first += batch.rowCount) {
                batch.selectSources(
                        false,
                        workspace.sendersByRole[role],
                        first,
                        role == SectionKind.TOGGLE ? EdgeBatch.NO_PAYLOADS : payloads);
                outbox.addSenders(role, batch);
            }
        }
        applyModes(workspace.senders);
        needsNextTick = findSenderThatNeedsNextTick();
        hasBatches = outbox.beginEncoding();
        return signalCount;
    }

    @Override
    public boolean hasBatches() {
        return hasBatches;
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

    /** Lists each of {@code vertices} under the roles in which other shards must be told about it. */
    private void classifySenders(IndexList vertices, IndexList[] sendersByRole) {
        int[] once = sendersByRole[SectionKind.ONCE].resize(vertices.getSize());
        int[] started = sendersByRole[SectionKind.START].resize(vertices.getSize());
        int[] toggled = sendersByRole[SectionKind.TOGGLE].resize(vertices.getSize());
        int hasPayload = Integer.signum(payloads.length);
        int onceCount = 0;
        int startedCount = 0;
        int toggledCount = 0;
        for (int index = 0; index < vertices.getSize(); index++) {
            int vertex = vertices.getValues()[index];
            int mode = (int) modes.get(vertex);
            int repeats = mode / REPEATING;
            int starts = repeats & hasPayload;
            once[onceCount] = vertex;
            onceCount += mode & ONCE;
            started[startedCount] = vertex;
            startedCount += starts;
            toggled[toggledCount] = vertex;
            toggledCount += (repeats ^ repeatingSenders.getBit(vertex)) & ~starts;
        }
        sendersByRole[SectionKind.ONCE].resize(onceCount);
        sendersByRole[SectionKind.START].resize(startedCount);
        sendersByRole[SectionKind.TOGGLE].resize(toggledCount);
    }

    /** Updates the sets and the signal count from the modes of {@code vertices}. */
    private void applyModes(IndexList vertices) {
        for (int index = 0; index < vertices.getSize(); index++) {
            int vertex = vertices.getValues()[index];
            int mode = (int) modes.get(vertex);
            long change = (long) Integer.signum(mode) - senders.getBit(vertex);
            if (change != 0) {
                senders.toggle(vertex);
                signalCount += change * graph.getOutDegree(vertex);
            }
            if (mode / REPEATING != repeatingSenders.getBit(vertex)) {
                repeatingSenders.toggle(vertex);
            }
            if (mode == ONCE) {
                changed.add(vertex);
            }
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
}
