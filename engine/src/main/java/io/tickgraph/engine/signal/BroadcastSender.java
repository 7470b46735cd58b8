package io.tickgraph.engine.signal;

import static io.tickgraph.engine.signal.CallList.HAS_PAYLOAD;
import static io.tickgraph.engine.signal.CallList.IS_MEMBER;
import static io.tickgraph.engine.signal.CallList.NEW_PAYLOAD;
import static io.tickgraph.engine.signal.CallList.ONCE;
import static io.tickgraph.engine.signal.CallList.WAS_MEMBER;
import static io.tickgraph.engine.signal.CallList.createSelector;
import static io.tickgraph.engine.signal.CallList.hasFlag;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.BoundaryRows;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * The broadcasts of one type. A model's calls are only listed, as changes of the set of vertices whose broadcast repeats;
 * {@link #finishTick} then applies them in bulk.
 */
public final class BroadcastSender implements Sender {
    /** Above this share of edges with a signal, gathering is faster than a push (journal/push-or-pull.md). */
    private static final int MIN_GATHER_PERCENT = 80;

    // Selectors of calls.
    private static final int ONCE_SENDERS = createSelector(flags -> hasFlag(flags, ONCE));
    private static final int EFFECTIVE_CALLS =
            CallList.TOGGLES | createSelector(flags -> hasFlag(flags, ONCE | NEW_PAYLOAD));
    private static final int REMOVALS = EFFECTIVE_CALLS & createSelector(flags -> hasFlag(flags, WAS_MEMBER));
    private static final int ADDITIONS = ONCE_SENDERS | RepeatSections.STARTS;

    /** The memory that is needed only within one tick, and therefore belongs to the thread's workspace. */
    record Buffers(
            CallList calls, BoundaryRows boundaryRows, BoundaryEntries onceEntries, PayloadColumns.Buffers payloads) {
        Buffers() {
            this(new CallList(), new BoundaryRows(), new BoundaryEntries(), new PayloadColumns.Buffers());
        }
    }

    private final CheckedParts parts;
    private final GraphShard graph;
    private final PayloadFormat format;
    private final PayloadColumns payloads;
    private final BoundaryOutbox onceSections;
    private final RepeatSections repeatSections;
    private final BroadcastChanges changes;
    private final boolean allowsGathering;

    /** {@link CallList#HAS_PAYLOAD} if the type has a payload; otherwise 0. */
    private final int payloadFlag;

    /** The vertices that broadcast in the last finished tick. */
    private final IndexSet senders;

    /** The members of {@link #senders} whose broadcast does not repeat. */
    private final IndexSet onceSenders;

    private final CheckedLong onceSenderCount;
    private final CheckedLong onceSignalCount;

    /** 1 if a member of {@link #onceSenders} has a local edge; otherwise 0. */
    private final CheckedLong hasLocalOnceSignal;

    private final SourceList suspendedCalls;
    private Buffers buffers = new Buffers();
    private CallList calls = buffers.calls();
    private boolean resumed;

    /** Whether calls after {@link #resumeTick} last had an effect, which makes it futile to prepare sections. A hint. */
    private boolean expectsLateChanges;

    /** {@code changes} gets the difference between the broadcasts of each tick and those of the previous one. */
    BroadcastSender(
            SignalProgram.Plan plan,
            ShardTopology topology,
            ShardState state,
            BroadcastChanges changes,
            CheckedParts parts) {
        SignalType type = plan.type();
        this.changes = changes;
        this.parts = parts;
        graph = topology.getGraph();
        format = new PayloadFormat(type);
        payloads = new PayloadColumns(type, state);
        payloadFlag = format.getWordCount() > 0 ? HAS_PAYLOAD : 0;
        allowsGathering = PayloadFormat.combinesPayloads(type) && !topology.isDirected();
        onceSections = new BoundaryOutbox(type, topology, payloads.getColumns());
        repeatSections = new RepeatSections(type, topology, parts);
        senders = parts.addPart(new IndexSet(graph.getVertexCount()));
        onceSenders = parts.addPart(new IndexSet(graph.getVertexCount()));
        suspendedCalls = parts.addPart(new SourceList(format.getWordCount()));
        onceSenderCount = parts.addPart(new CheckedLong());
        onceSignalCount = parts.addPart(new CheckedLong());
        hasLocalOnceSignal = parts.addPart(new CheckedLong());
    }

    /** Replaces the broadcast of {@code vertex}. If this or another call of a model throws, nothing has changed. */
    public void setBroadcast(int vertex, boolean repeating) {
        format.checkWordCount(0);
        calls.appendCall(vertex, repeating ? IS_MEMBER : ONCE);
    }

    public void setBroadcast(int vertex, boolean repeating, long payload) {
        format.checkPayload(payload);
        calls.appendCall(vertex, (repeating ? IS_MEMBER : ONCE) | HAS_PAYLOAD);
        calls.setLastPayload(0, payload);
    }

    public void setBroadcast(int vertex, boolean repeating, long[] payload) {
        format.checkPayload(payload);
        calls.appendCall(vertex, (repeating ? IS_MEMBER : ONCE) | payloadFlag);
        for (int word = 0; word < payload.length; word++) {
            calls.setLastPayload(word, payload[word]);
        }
    }

    public void stopBroadcast(int vertex) {
        calls.appendCall(vertex, 0);
    }

    /** Broadcasts from the first {@code count} of the ascending {@code vertices}, with a column per payload word. */
    public void broadcastOnce(int[] vertices, int count, long[][] payloadColumns) {
        if (count > 0) {
            format.checkColumns(payloadColumns, count, null);
            calls.appendCalls(vertices, count, ONCE | payloadFlag, payloadColumns);
        }
    }

    /** Like {@link #broadcastOnce}, for broadcasts that repeat if their condition is not 0 and otherwise stop. */
    public void setRepeating(int[] vertices, int count, long[] conditions, long[][] payloadColumns) {
        format.checkColumns(payloadColumns, count, conditions);
        parts.markAccessed();
        if (payloadFlag == 0 && onceSenderCount.get() == 0) {
            calls.appendChanges(vertices, count, conditions, true, senders);
        } else {
            calls.appendBlock(vertices, count, conditions, true, payloadColumns, senders);
        }
    }

    /** Returns a live view of the broadcasts of the last finished tick. */
    Broadcasts getBroadcasts() {
        return Broadcasts.createForVertices(senders, payloads.getColumns());
    }

    @Override
    public boolean hasSignals() {
        return getRepeatingSenderCount() + onceSenderCount.get() > 0;
    }

    private long getSignalCount() {
        return repeatSections.getSignalCount() + onceSignalCount.get();
    }

    @Override
    public long getRepeatingSenderCount() {
        return repeatSections.getSenderCount();
    }

    @Override
    public void deliverLocalSignals(Inbox inbox, Workspace workspace) {
        long edgeCount = (long) graph.getLocalEdgeCount() + graph.getOutgoingEdgeCount();
        long signalCount = getSignalCount();
        if (allowsGathering && signalCount > edgeCount * MIN_GATHER_PERCENT / 100) {
            ((PushInbox) inbox)
                    .gatherFromNeighbors(signalCount == edgeCount ? null : senders, payloads.getColumns(), workspace);
        } else if (signalCount > 0) {
            inbox.deliverSenders(getBroadcasts(), workspace);
        }
    }

    @Override
    public void beginTick(Buffers tickBuffers) {
        buffers = tickBuffers;
        calls = buffers.calls();
        calls.clear(format.getWordCount());
        resumed = false;
    }

    @Override
    public void suspendTick(Workspace workspace) {
        resolveCalls(workspace);
        calls.copyTo(suspendedCalls);
        if (expectsLateChanges) {
            repeatSections.discardChanges();
        } else {
            repeatSections.encodeChanges(calls, workspace);
        }
    }

    @Override
    public void resumeTick() {
        resumed = true;
    }

    @Override
    public boolean hasCalls() {
        return calls.getSize() > 0 || (resumed && suspendedCalls.getSize() > 0);
    }

    @Override
    public long finishTick(Workspace workspace) {
        onceSections.clearSections();
        if (onceSenderCount.get() > 0) {
            removeOnceSenders(workspace.sources);
        }
        resolveCalls(workspace);
        boolean hasLateChanges = calls.getSize() > 0;
        if (resumed) {
            expectsLateChanges = hasLateChanges;
            calls.mergeCalls(suspendedCalls);
        }
        if (!resumed || hasLateChanges || !repeatSections.hasChanges()) {
            repeatSections.encodeChanges(calls, workspace);
        }
        repeatSections.commitChanges();
        if (calls.getSize() > 0) {
            applyCalls(workspace);
        }
        return getSignalCount();
    }

    @Override
    public boolean hasBatches() {
        return repeatSections.hasSections() || onceSections.hasSections();
    }

    @Override
    public void encodeBatch(int destinationIndex, int destinationShard, ByteWriter output, Workspace workspace) {
        onceSections.writeSections(destinationShard, output, workspace);
        repeatSections.writeSections(destinationIndex, output);
    }

    @Override
    public void finishBatches() {
        onceSections.clearSections();
        repeatSections.discardChanges();
    }

    @Override
    public boolean needsNextTick() {
        return repeatSections.getSignalCount() > 0 || hasLocalOnceSignal.get() != 0;
    }

    @Override
    public void writeState(ByteWriter output) {
        senders.writeTo(output);
        onceSenders.writeTo(output);
    }

    @Override
    public long hashState() {
        return Checksums.extendHash(Checksums.extendHash(0, senders.getChecksum()), onceSenders.getChecksum());
    }

    @Override
    public void restoreState(ByteReader input, Workspace workspace) {
        senders.readFrom(input, graph.getVertexCount());
        onceSenders.readFrom(input, graph.getVertexCount());
        senders.listMembers(workspace.sources);
        for (int index = 0; index < workspace.sources.getSize(); index++) {
            int vertex = workspace.sources.getValues()[index];
            calls.appendCall(vertex, onceSenders.contains(vertex) ? ONCE : IS_MEMBER);
        }
        senders.clear();
        onceSenders.clear();
        finishTick(workspace);
        onceSections.clearSections();
        repeatSections.discardChanges();
    }

    private void removeOnceSenders(IndexList scratch) {
        if (changes.isComplete()) {
            onceSenders.listMembers(scratch);
            changes.recordRemovals(scratch, payloads.getColumns());
        }
        senders.removeAll(onceSenders);
        onceSenders.clear();
        onceSenderCount.set(0);
        onceSignalCount.set(0);
        hasLocalOnceSignal.set(0);
    }

    /** Leaves one call for each vertex whose broadcast or payload changes. */
    private void resolveCalls(Workspace workspace) {
        if (calls.getSize() > 0) {
            parts.markAccessed();
            calls.resolveCalls(senders, onceSenderCount.get() > 0 ? onceSenders : null);
            calls.discardUnsentPayloads();
            payloads.flagNewPayloads(calls, buffers.payloads(), workspace);
            calls.retainCalls(EFFECTIVE_CALLS);
        }
    }

    private void applyCalls(Workspace workspace) {
        IndexList vertices = workspace.sources;
        changes.requireCapacity(calls.getSize());
        if (changes.isComplete()) {
            calls.selectVertices(REMOVALS, vertices);
            changes.recordRemovals(vertices, payloads.getColumns());
        }
        payloads.storePayloads(calls, buffers.payloads(), workspace);
        if (changes.isComplete()) {
            calls.selectVertices(ADDITIONS, vertices);
            calls.selectIndexes(format.getWordCount() > 0 ? ADDITIONS : 0, workspace.positions);
            changes.recordAdditions(vertices, calls.getWords(), workspace.positions.getValues());
        }
        calls.selectVertices(CallList.TOGGLES, vertices);
        senders.toggleAscending(vertices.getValues(), vertices.getSize());
        calls.selectVertices(ONCE_SENDERS, vertices);
        if (vertices.getSize() > 0) {
            onceSenderCount.set(vertices.getSize());
            onceSignalCount.set(onceSections.setSenders(vertices, workspace));
            onceSenders.addAscending(vertices.getValues(), vertices.getSize());
            senders.addAll(onceSenders);
            hasLocalOnceSignal.set(hasLocalEdge(vertices) ? 1 : 0);
        }
    }

    private boolean hasLocalEdge(IndexList vertices) {
        return Arrays.stream(vertices.getValues(), 0, vertices.getSize())
                .anyMatch(vertex -> graph.getLocalDegree(vertex) > 0);
    }
}
