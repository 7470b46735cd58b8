package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The broadcasts of one type. A model's calls are only listed; {@link #finishTick} then processes them in bulk. */
public final class BroadcastSender implements Sender {
    /** Above this share of edges with a signal, gathering is faster than a push (journal/push-or-pull.md). */
    private static final int MIN_GATHER_PERCENT = 80;

    /** The memory that is needed only within one tick, and therefore belongs to the thread's workspace. */
    record Buffers(BroadcastCalls calls, List<BoundaryEntries> entriesByRole) {
        Buffers() {
            this(
                    new BroadcastCalls(),
                    Stream.generate(BoundaryEntries::new)
                            .limit(SectionKind.ROLE_COUNT)
                            .toList());
        }
    }

    private final GraphShard graph;
    private final PayloadFormat format;
    private final StateColumn[] payloads;
    private final BoundaryOutbox outbox;
    private final BroadcastChanges changes;
    private final boolean allowsGathering;

    /** The vertices that broadcast in the last finished tick. */
    private final IndexSet senders;

    /** The members of {@link #senders} whose broadcast does not repeat. */
    private final IndexSet onceSenders;

    private final CheckedLong repeatingSenderCount;
    private final CheckedLong repeatingSignalCount;
    private final CheckedLong onceSenderCount;
    private final CheckedLong onceSignalCount;

    /** 1 if a member of {@link #onceSenders} has a local edge; otherwise 0. */
    private final CheckedLong hasLocalOnceSignal;

    private final SourceList suspendedCalls;
    private BroadcastCalls calls = new BroadcastCalls();

    /** {@code changes} gets the difference between the broadcasts of each tick and those of the previous one. */
    BroadcastSender(
            SignalType type, ShardTopology topology, ShardState state, BroadcastChanges changes, CheckedParts parts) {
        this.changes = changes;
        graph = topology.getGraph();
        format = new PayloadFormat(type);
        payloads = new StateColumn[format.getWordCount()];
        for (int word = 0; word < payloads.length; word++) {
            payloads[word] = state.addColumn("payload " + word + " " + type.name(), format.getWordBytes(word));
            payloads[word].enableAccessTracking();
        }
        allowsGathering = PayloadFormat.combinesPayloads(type) && !topology.isDirected();
        outbox = new BoundaryOutbox(type, topology, payloads, parts);
        senders = parts.addPart(new IndexSet(graph.getVertexCount()));
        onceSenders = parts.addPart(new IndexSet(graph.getVertexCount()));
        suspendedCalls = parts.addPart(new SourceList(payloads.length));
        repeatingSenderCount = parts.addPart(new CheckedLong());
        repeatingSignalCount = parts.addPart(new CheckedLong());
        onceSenderCount = parts.addPart(new CheckedLong());
        onceSignalCount = parts.addPart(new CheckedLong());
        hasLocalOnceSignal = parts.addPart(new CheckedLong());
    }

    /** Replaces the broadcast of {@code vertex}. If this or an overload throws, nothing has changed. */
    public void setBroadcast(int vertex, boolean repeating) {
        format.checkWordCount(0);
        appendCall(vertex, repeating);
    }

    public void setBroadcast(int vertex, boolean repeating, long payload) {
        format.checkPayload(payload);
        appendCall(vertex, repeating);
        calls.appendPayloadWord(payload);
    }

    public void setBroadcast(int vertex, boolean repeating, long[] payload) {
        format.checkPayload(payload);
        appendCall(vertex, repeating);
        for (long word : payload) {
            calls.appendPayloadWord(word);
        }
    }

    public void stopBroadcast(int vertex) {
        calls.appendCall(vertex, BroadcastCalls.NONE);
    }

    /** Broadcasts from the first {@code count} of the ascending {@code vertices}, with a column per payload word. */
    public void broadcastOnce(int[] vertices, int count, long[][] payloadColumns) {
        for (int row = 0; row < count; row++) {
            setRowBroadcast(vertices[row], false, payloadColumns, row);
        }
    }

    /** Like {@link #broadcastOnce}, for broadcasts that repeat if their condition is not 0 and otherwise stop. */
    public void setRepeating(int[] vertices, int count, long[] conditions, long[][] payloadColumns) {
        for (int row = 0; row < count; row++) {
            if (conditions[row] != 0) {
                setRowBroadcast(vertices[row], true, payloadColumns, row);
            } else {
                stopBroadcast(vertices[row]);
            }
        }
    }

    private void setRowBroadcast(int vertex, boolean repeating, long[][] payloadColumns, int row) {
        format.checkWordCount(payloadColumns.length);
        for (int word = 0; word < payloadColumns.length; word++) {
            format.checkWord(word, payloadColumns[word][row]);
        }
        appendCall(vertex, repeating);
        for (long[] column : payloadColumns) {
            calls.appendPayloadWord(column[row]);
        }
    }

    /** Returns a live view of the broadcasts of the last finished tick. */
    Broadcasts getBroadcasts() {
        return new Broadcasts(false, senders, payloads);
    }

    @Override
    public boolean hasSignals() {
        return repeatingSenderCount.get() + onceSenderCount.get() > 0;
    }

    private long getSignalCount() {
        return repeatingSignalCount.get() + onceSignalCount.get();
    }

    @Override
    public long getRepeatingSenderCount() {
        return repeatingSenderCount.get();
    }

    @Override
    public void deliverLocalSignals(Inbox inbox, Workspace workspace) {
        long edgeCount = (long) graph.getLocalEdgeCount() + graph.getOutgoingEdgeCount();
        long signalCount = getSignalCount();
        if (allowsGathering && signalCount > edgeCount * MIN_GATHER_PERCENT / 100) {
            ((PushInbox) inbox).gatherFromNeighbors(signalCount == edgeCount ? null : senders, payloads, workspace);
        } else if (signalCount > 0) {
            inbox.deliverSenders(false, senders, payloads, workspace);
        }
    }

    @Override
    public void beginTick(Buffers buffers) {
        calls = buffers.calls();
        calls.clear();
    }

    @Override
    public void suspendTick(Workspace workspace) {
        calls.copyTo(suspendedCalls);
        if (hasCalls()) {
            IndexList vertices = workspace.sources;
            calls.flagNewPayloads(payloads, vertices);
            calls.retainLastCalls();
            int[] weights = workspace.senderWeights.resize(calls.getSize());
            if (payloads.length > 0) {
                calls.selectStarts(senders, vertices, weights);
                outbox.prepareSenders(SectionKind.START, vertices, weights, workspace);
            }
            calls.selectToggles(senders, payloads.length == 0, vertices, weights);
            outbox.prepareSenders(SectionKind.TOGGLE, vertices, weights, workspace);
        }
    }

    @Override
    public void resumeTick() {
        calls.appendCalls(suspendedCalls);
    }

    @Override
    public boolean hasCalls() {
        return calls.getSize() > 0;
    }

    @Override
    public long finishTick(Workspace workspace) {
        outbox.clearSections();
        if (onceSenderCount.get() > 0) {
            removeOnceSenders(workspace.sources);
        }
        if (hasCalls()) {
            storePayloads(workspace.sources);
            applyCalls(workspace);
        }
        return getSignalCount();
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
        return repeatingSignalCount.get() > 0 || hasLocalOnceSignal.get() != 0;
    }

    @Override
    public void writeState(ByteWriter output) {
        senders.writeTo(output);
        onceSenders.writeTo(output);
    }

    @Override
    public void restoreState(ByteReader input, Workspace workspace) {
        senders.readFrom(input, graph.getVertexCount());
        onceSenders.readFrom(input, graph.getVertexCount());
        senders.listMembers(workspace.sources);
        for (int index = 0; index < workspace.sources.getSize(); index++) {
            int vertex = workspace.sources.getValues()[index];
            appendCall(vertex, !onceSenders.contains(vertex));
        }
        senders.clear();
        onceSenders.clear();
        applyCalls(workspace);
        outbox.clearSections();
    }

    private void appendCall(int vertex, boolean repeating) {
        calls.appendCall(vertex, repeating ? BroadcastCalls.REPEATING : BroadcastCalls.ONCE);
    }

    private void removeOnceSenders(IndexList scratch) {
        if (changes.isComplete()) {
            onceSenders.listMembers(scratch);
            changes.recordRemovals(scratch, payloads);
        }
        senders.removeAll(onceSenders);
        onceSenders.clear();
        onceSenderCount.set(0);
        onceSignalCount.set(0);
        hasLocalOnceSignal.set(0);
    }

    private void storePayloads(IndexList scratch) {
        senders.prefetchIfDense(calls.getSize());
        changes.requireCapacity(calls.countCalls(BroadcastCalls.ONCE));
        if (changes.isComplete() || calls.countCalls(BroadcastCalls.REPEATING) > 0) {
            calls.flagNewPayloads(payloads, scratch);
        }
        if (payloads.length > 0 && changes.isComplete()) {
            calls.selectNewPayloads(senders, scratch);
            changes.recordRemovals(scratch, payloads);
        }
        calls.storePayloads(payloads);
    }

    private void applyCalls(Workspace workspace) {
        calls.retainLastCalls();
        IndexList vertices = workspace.sources;
        if (changes.isComplete()) {
            calls.selectStops(senders, vertices);
            changes.recordRemovals(vertices, payloads);
            calls.selectNewBroadcasts(senders, vertices);
            changes.recordAdditions(vertices, payloads);
        }
        int[] weights = workspace.senderWeights.resize(calls.getSize());
        boolean hasRepeatingCall = calls.countCalls(BroadcastCalls.REPEATING) > 0;
        if (payloads.length > 0 && hasRepeatingCall) {
            calls.selectStarts(senders, vertices, weights);
            countRepeats(SectionKind.START, vertices, weights, workspace);
            senders.addAscending(vertices.getValues(), vertices.getSize());
        }
        if (hasRepeatingCall || repeatingSenderCount.get() > 0) {
            calls.selectToggles(senders, payloads.length == 0, vertices, weights);
            countRepeats(SectionKind.TOGGLE, vertices, weights, workspace);
            senders.toggleAscending(vertices.getValues(), vertices.getSize());
        }
        if (calls.countCalls(BroadcastCalls.ONCE) > 0) {
            vertices = calls.reduceToOnceSenders();
            Arrays.fill(weights, 0, vertices.getSize(), 1);
            onceSenderCount.set(vertices.getSize());
            onceSignalCount.set(outbox.setSenders(SectionKind.ONCE, vertices, weights, workspace));
            onceSenders.addAscending(vertices.getValues(), vertices.getSize());
            senders.addAll(onceSenders);
            hasLocalOnceSignal.set(hasLocalEdge(vertices) ? 1 : 0);
        }
    }

    /** Passes changes of repeating broadcasts to the outbox; see {@link BoundaryOutbox#setSenders}. */
    private void countRepeats(int role, IndexList vertices, int[] weights, Workspace workspace) {
        repeatingSignalCount.add(outbox.setSenders(role, vertices, weights, workspace));
        int change = 0;
        for (int index = 0; index < vertices.getSize(); index++) {
            change += weights[index];
        }
        repeatingSenderCount.add(change);
    }

    private boolean hasLocalEdge(IndexList vertices) {
        return Arrays.stream(vertices.getValues(), 0, vertices.getSize())
                .anyMatch(vertex -> graph.getLocalDegree(vertex) > 0);
    }
}
