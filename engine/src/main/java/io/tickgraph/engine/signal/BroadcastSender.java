package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** The broadcasts of one type. A model's calls are only listed; {@link #finishTick} then processes them in bulk. */
public final class BroadcastSender implements Sender {
    // A call is listed as its vertex, followed by flags: a mode, and whether its payload differs from the last tick's.
    private static final int NONE = 0;
    private static final int ONCE = 1;
    private static final int REPEATING = 2;
    private static final int NEW_PAYLOAD = 4;
    private static final int FLAG_BITS = 3;

    /** Above this share of edges with a signal, a pull is faster than a push (journal/push-or-pull.md). */
    private static final int MIN_PULL_PERCENT = 80;

    /** The memory that is needed only within one tick, and therefore belongs to the thread's workspace. */
    record Buffers(IndexList calls, BoundaryEntries[] entriesByRole) {
        Buffers() {
            this(
                    new IndexList(),
                    Stream.generate(BoundaryEntries::new)
                            .limit(SectionKind.ROLE_COUNT)
                            .toArray(BoundaryEntries[]::new));
        }
    }

    private final int typeIndex;
    private final GraphShard graph;
    private final PayloadFormat format;
    private final StateColumn[] payloads;
    private final BoundaryOutbox outbox;
    private final boolean pullable;

    /** The vertices that broadcast in the last finished tick. */
    private final IndexSet senders;

    /** The members of {@link #senders} whose broadcast does not repeat. */
    private final IndexSet onceSenders;

    private ObjIntConsumer<int[]> payloadListener = (_, _) -> {};
    private IndexList calls = new IndexList();
    private int lastCaller = -1;
    private boolean callsAscending = true;
    private long repeatingSignalCount;
    private long signalCount;
    private boolean needsNextTick;

    BroadcastSender(SignalType type, ShardTopology topology, ShardState state) {
        typeIndex = type.index();
        graph = topology.getGraph();
        format = new PayloadFormat(type);
        payloads = new StateColumn[format.getWordCount()];
        Arrays.setAll(
                payloads, word -> state.addColumn("payload " + word + " " + type.name(), format.getWordBytes(word)));
        pullable = PayloadFormat.combinesPayloads(type) && !topology.isDirected();
        outbox = new BoundaryOutbox(type, topology, payloads);
        senders = new IndexSet(graph.getVertexCount());
        onceSenders = new IndexSet(graph.getVertexCount());
        state.addCheckedState("senders " + type.name(), senders);
        state.addCheckedState("once senders " + type.name(), onceSenders);
    }

    /**
     * Makes {@link #finishTick} pass the senders that may have a new payload, and their number, to {@code listener}.
     */
    void setPayloadListener(ObjIntConsumer<int[]> listener) {
        payloadListener = listener;
    }

    void deferLocalSignals(DeferredSignals deferred, Workspace workspace) {
        if (signalCount > 0) {
            deferred.deferSenders(false, senders, payloads, workspace);
        }
    }

    /** Replaces the broadcast of {@code vertex}. The caller then sets all {@code payloadWordCount} words. */
    public void setBroadcast(int vertex, boolean repeating, int payloadWordCount) {
        format.checkWordCount(payloadWordCount);
        appendCall(vertex, repeating ? REPEATING : ONCE);
    }

    public void setPayloadWord(int vertex, int wordIndex, long value) {
        if (format.checkWord(wordIndex, value) != payloads[wordIndex].get(vertex)) {
            payloads[wordIndex].setBits(vertex, value);
            calls.getValues()[calls.getSize() - 1] |= NEW_PAYLOAD;
        }
    }

    public void stopBroadcast(int vertex) {
        appendCall(vertex, NONE);
    }

    @Override
    public void deliverLocalSignals(SignalChannel channel, Workspace workspace) {
        long edgeCount = (long) graph.getLocalEdgeCount() + graph.getOutgoingEdgeCount();
        if (pullable && signalCount > edgeCount * MIN_PULL_PERCENT / 100) {
            channel.pullLocalSignals(signalCount == edgeCount ? null : senders, payloads, workspace);
        } else if (signalCount > 0) {
            channel.deliverSenders(false, senders, payloads, workspace);
        }
    }

    @Override
    public void beginTick(Workspace workspace) {
        calls = workspace.getSenderBuffers(typeIndex).calls();
        calls.resize(0);
        lastCaller = -1;
        callsAscending = true;
        senders.removeAll(onceSenders);
        onceSenders.clear();
    }

    @Override
    public long finishTick(Workspace workspace) {
        outbox.clearSections();
        signalCount = 0;
        needsNextTick = false;
        if (calls.getSize() > 0) {
            applyCalls(workspace);
        }
        signalCount += repeatingSignalCount;
        needsNextTick |= repeatingSignalCount > 0;
        return signalCount;
    }

    @Override
    public boolean hasBatches() {
        return outbox.hasSections();
    }

    @Override
    public void encodeBatch(int destinationShard, ByteWriter output, Workspace workspace) {
        outbox.encodeBatch(destinationShard, output, workspace);
        if (destinationShard == graph.getShardCount() - 1) {
            outbox.clearSections();
        }
    }

    @Override
    public boolean needsNextTick() {
        return needsNextTick;
    }

    @Override
    public void writeState(ByteWriter output) {
        senders.writeTo(output);
        onceSenders.writeTo(output);
    }

    @Override
    public void restoreState(ByteReader input, Workspace workspace) {
        beginTick(workspace);
        senders.readFrom(input, graph.getVertexCount());
        onceSenders.readFrom(input, graph.getVertexCount());
        senders.listMembers(workspace.senders);
        for (int index = 0; index < workspace.senders.getSize(); index++) {
            int vertex = workspace.senders.getValues()[index];
            appendCall(vertex, onceSenders.contains(vertex) ? ONCE : REPEATING);
        }
        senders.clear();
        onceSenders.clear();
        finishTick(workspace);
        outbox.clearSections();
    }

    private void appendCall(int vertex, int mode) {
        int flags = mode;
        if (vertex == lastCaller) {
            flags |= calls.resize(calls.getSize() - 1)[calls.getSize()] & NEW_PAYLOAD;
        } else if (vertex < lastCaller) {
            callsAscending = false; // The first tick of a fork visits the vertices twice.
        }
        lastCaller = vertex;
        calls.append((vertex << FLAG_BITS) | flags);
    }

    private void applyCalls(Workspace workspace) {
        if (!callsAscending) {
            sortCalls();
        }
        IndexList vertices = workspace.senders;
        int[] weights = workspace.senderWeights.resize(calls.getSize());
        int usedModes = findUsedModes();
        if (payloads.length > 0 && (usedModes & REPEATING) != 0) {
            selectStarts(vertices, weights);
            payloadListener.accept(vertices.getValues(), vertices.getSize());
            repeatingSignalCount += outbox.setSenders(SectionKind.START, vertices, weights, workspace);
            senders.addAscending(vertices.getValues(), vertices.getSize());
        }
        if ((usedModes & REPEATING) != 0 || !senders.isEmpty()) {
            selectToggles(vertices, weights);
            repeatingSignalCount += outbox.setSenders(SectionKind.TOGGLE, vertices, weights, workspace);
            senders.toggleAscending(vertices.getValues(), vertices.getSize());
        }
        if ((usedModes & ONCE) != 0) {
            vertices = reduceToOnceSenders();
            payloadListener.accept(vertices.getValues(), vertices.getSize());
            Arrays.fill(weights, 0, vertices.getSize(), 1);
            signalCount = outbox.setSenders(SectionKind.ONCE, vertices, weights, workspace);
            onceSenders.addAscending(vertices.getValues(), vertices.getSize());
            senders.addAll(onceSenders);
            needsNextTick = hasLocalEdge(vertices);
        }
    }

    /** Sorts the calls by vertex and retains the last one of each. */
    private void sortCalls() {
        int[] values = calls.getValues();
        IntArrays.mergeSort(
                values, 0, calls.getSize(), (left, right) -> Integer.compare(left >>> FLAG_BITS, right >>> FLAG_BITS));
        int count = 0;
        for (int index = 0; index < calls.getSize(); index++) {
            if (index + 1 == calls.getSize() || values[index] >>> FLAG_BITS != values[index + 1] >>> FLAG_BITS) {
                values[count++] = values[index];
            } else {
                values[index + 1] |= values[index] & NEW_PAYLOAD;
            }
        }
        calls.resize(count);
    }

    private int findUsedModes() {
        int[] values = calls.getValues();
        int usedBits = 0;
        for (int index = 0; index < calls.getSize(); index++) {
            usedBits |= values[index];
        }
        return usedBits & (ONCE | REPEATING);
    }

    /** Lists the repeating broadcasts that start, with weight 1, and those that get a new payload, with weight 0. */
    private void selectStarts(IndexList vertices, int[] weights) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(calls.getSize());
        int count = 0;
        for (int index = 0; index < calls.getSize(); index++) {
            int call = values[index];
            selected[count] = call >>> FLAG_BITS;
            weights[count] = 1 - senders.getBit(call >>> FLAG_BITS);
            count += ((call & REPEATING) >>> 1) & Integer.signum(weights[count] | (call & NEW_PAYLOAD));
        }
        vertices.resize(count);
    }

    /** Lists the calls that start or end a repeating broadcast, unless {@link #senders} already reflects that. */
    private void selectToggles(IndexList vertices, int[] weights) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(calls.getSize());
        int count = 0;
        senders.prefetchIfDense(calls.getSize());
        for (int index = 0; index < calls.getSize(); index++) {
            int call = values[index];
            int weight = ((call & REPEATING) >>> 1) - senders.getBit(call >>> FLAG_BITS);
            selected[count] = call >>> FLAG_BITS;
            weights[count] = weight;
            count += weight & 1;
        }
        vertices.resize(count);
    }

    /** Replaces the calls with the vertices that broadcast once, and returns that list. */
    private IndexList reduceToOnceSenders() {
        int[] values = calls.getValues();
        int count = 0;
        for (int index = 0; index < calls.getSize(); index++) {
            int call = values[index];
            values[count] = call >>> FLAG_BITS;
            count += call & ONCE;
        }
        calls.resize(count);
        return calls;
    }

    private boolean hasLocalEdge(IndexList vertices) {
        return Arrays.stream(vertices.getValues(), 0, vertices.getSize())
                .anyMatch(vertex -> graph.getLocalDegree(vertex) > 0);
    }
}
