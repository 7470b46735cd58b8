package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One signal type in one shard: expands the local sender's signals and decoded sections into the inbox. */
final class SignalChannel {
    private final SignalType type;
    private final SectionReader sections;
    private final GraphShard graph;
    private final Sender sender;
    private final Inbox inbox;
    private final RemoteRepeats repeats;
    private final @Nullable EdgeEvaluator evaluator;
    private final @Nullable TargetCache localCache;
    private final @Nullable TargetCache remoteCache;
    private final @Nullable DeferredSignals deferred;

    /** For a cached type, the groups that broadcast in this tick only. */
    private final IndexSet onceGroups;

    private @Nullable IndexSet skippedTargets;
    private boolean deliveryStarted;
    private boolean allowsDeferral;
    private boolean hasQueuedGroups;
    private long appliedCount;

    SignalChannel(
            SignalType type,
            @Nullable EdgeLoop edgeLoop,
            GraphShard graph,
            Sender sender,
            Inbox inbox,
            NativeArena arena) {
        this.type = type;
        this.graph = graph;
        this.sender = sender;
        this.inbox = inbox;
        sections = new SectionReader(type, graph);
        repeats = new RemoteRepeats(new PayloadFormat(type), graph, arena);
        evaluator = edgeLoop == null ? null : new EdgeEvaluator(type, edgeLoop, graph, inbox);
        deferred = edgeLoop != null && SignalProgram.isDeferrable(type)
                ? new DeferredSignals(Objects.requireNonNull(type.randomWake()).stream(), edgeLoop, graph, arena)
                : null;
        if (deferred != null && sender instanceof BroadcastSender broadcasts) {
            broadcasts.setPayloadListener(deferred.getCache(false)::invalidateSources);
        }
        boolean cacheable = PayloadFormat.isCountOnly(type) && !type.perEdge();
        localCache = cacheable ? new TargetCache(graph, false, arena) : null;
        remoteCache = cacheable ? new TargetCache(graph, true, arena) : null;
        onceGroups = new IndexSet(cacheable ? graph.getGroupCount() : 0);
    }

    void registerState(ShardState state) {
        state.addCheckedState("wake flags " + type.name(), inbox.getNonWaking());
        state.addCheckedState("remote repeats " + type.name(), repeats.getGroups());
    }

    SignalType getType() {
        return type;
    }

    /** Delivers local signals ahead of the next tick. Uncombined ones are only deferred, since each takes memory. */
    void prepareDelivery(TickView sendingTick, Workspace workspace) {
        if (type.combined()) {
            startDelivery(sendingTick, true, workspace);
        } else if (deferred != null && sender instanceof BroadcastSender broadcasts) {
            broadcasts.deferLocalSignals(deferred, workspace);
        }
    }

    /** Clears the inbox and delivers the signals on local edges, unless that has already happened for this tick. */
    void startDelivery(TickView sendingTick, boolean wakeFlagsFinal, Workspace workspace) {
        if (evaluator != null) {
            // Also after an early start: the shard may have slept since then.
            evaluator.setSendingTick(sendingTick);
        }
        if (deliveryStarted) {
            return;
        }
        deliveryStarted = true;
        appliedCount = 0;
        allowsDeferral = wakeFlagsFinal; // Model code could also replace the payloads.
        skippedTargets = type.wakingOnly() && wakeFlagsFinal ? inbox.getNonWaking() : null;

        inbox.clearAccumulators(workspace.senders);
        sender.deliverLocalSignals(this, workspace);
    }

    /** Ends a delivery and returns the number of signals that it applied. */
    long finishDelivery(Workspace workspace) {
        repeats.applyToggles();
        repeats.stopDiscontinuedSources(workspace.senders);
        IndexSet groups = repeats.getGroups();
        if (!onceGroups.isEmpty()) {
            onceGroups.addAll(groups);
            groups = onceGroups;
        }
        deliverSenders(true, groups, repeats.getPayloads(), workspace);
        onceGroups.clear();
        deliveryStarted = false;
        return appliedCount;
    }

    /** Makes the next {@link #startDelivery} start again. */
    void abandonDelivery() {
        deliveryStarted = false;
        clearDeferredSignals();
    }

    boolean hasDeferredSignals() {
        return deferred != null && deferred.hasSignals();
    }

    /** Requires {@link #hasDeferredSignals}; see {@link DeferredSignals#addWakeCandidates}. */
    void addWakeCandidates(int tick, IndexSet candidates) {
        Objects.requireNonNull(deferred).addWakeCandidates(tick, inbox, candidates);
    }

    /** Requires {@link #hasDeferredSignals}; see {@link DeferredSignals#evaluateSignals}. */
    void evaluateDeferredSignals(IndexSet candidates, Workspace workspace) {
        Objects.requireNonNull(deferred)
                .evaluateSignals(candidates, Objects.requireNonNull(evaluator), inbox, workspace);
    }

    void clearDeferredSignals() {
        if (deferred != null) {
            deferred.clearSignals();
        }
    }

    /** Applies the ticks in which the shard slept, in which no batch continued a repeating broadcast. */
    void skipTicks(Workspace workspace) {
        repeats.stopDiscontinuedSources(workspace.senders);
    }

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output, Workspace workspace) {
        inbox.getNonWaking().writeTo(output);
        sender.writeState(output);
        repeats.writeState(output, workspace.senders);
    }

    void restoreState(ByteReader input, Workspace workspace) {
        inbox.getNonWaking().readFrom(input, graph.getVertexCount());
        sender.restoreState(input, workspace);
        repeats.restoreState(input, workspace.senders);
    }

    /**
     * Delivers the broadcasts of {@code senders}, which are incoming groups if {@code remote} and otherwise vertices.
     */
    void deliverSenders(boolean remote, IndexSet senders, NativeArray[] payloads, Workspace workspace) {
        TargetCache cache = remote ? remoteCache : localCache;
        if (cache != null) {
            appliedCount += cache.deliverSignals(senders, inbox, workspace);
            return;
        }
        if (deferred != null && allowsDeferral && deferred.deferSenders(remote, senders, payloads, workspace)) {
            appliedCount += deferred.getCache(remote).getSignalCount();
            return;
        }
        senders.listMembers(workspace.senders);
        for (int first = 0; first < workspace.senders.getSize(); first += workspace.edges.rowCount) {
            workspace.edges.selectSources(remote, workspace.senders, first, payloads);
            workspace.edges.loadEdges(graph);
            deliverEdges(workspace);
        }
    }

    /** Delivers broadcasts along the local edges, before any other signal; see {@link Inbox#pullFromNeighbors}. */
    void pullLocalSignals(@Nullable IndexSet senders, NativeArray[] payloads, Workspace workspace) {
        appliedCount += inbox.pullFromNeighbors(graph, senders, payloads, workspace);
    }

    /** Delivers {@code workspace.edges}, whose words are payloads. */
    private void deliverEdges(Workspace workspace) {
        appliedCount += workspace.edges.targetCount;
        if (evaluator == null) {
            inbox.deliverBatch(workspace.edges);
        } else {
            evaluator.deliverBatch(workspace, skippedTargets, inbox);
        }
    }

    /** Delivers the broadcasts that {@link #deliverSection} left in the workspace. */
    void flushSections(Workspace workspace) {
        if (hasQueuedGroups) {
            hasQueuedGroups = false;
            workspace.edges.loadEdges(graph);
            deliverEdges(workspace);
        }
    }

    /**
     * Delivers the rest of a section whose {@link SectionKind} is {@code code}. Small sections are merged, so
     * {@link #flushSections} must precede any other use of the workspace.
     */
    void deliverSection(int code, ByteReader input, int sourceShard, Workspace workspace) {
        switch (code) {
            case SectionKind.PARTIALS -> deliverPartials(input, sourceShard, workspace);
            case SectionKind.EDGES -> deliverEdgeRecords(input, sourceShard, input.readCount(), workspace);
            default -> deliverBroadcasts(code, input, sourceShard, workspace);
        }
    }

    void deliverEdgeRecords(ByteReader input, int sourceShard, int recordCount, Workspace workspace) {
        ByteReader.checkFormat(type.perEdge(), "a broadcast type has per-edge signals");
        boolean remote = sourceShard != graph.getShardIndex();
        EdgeBatch batch = workspace.edges;
        for (int remaining = recordCount; remaining > 0; remaining -= batch.rowCount) {
            batch.resetRows(remote, EdgeBatch.TARGET_ROW_COUNT, type.getPayloadWordCount());
            while (batch.rowCount < Math.min(remaining, EdgeBatch.TARGET_ROW_COUNT)) {
                sections.readEdgeRecord(input, sourceShard, batch);
            }
            deliverEdges(workspace);
        }
    }

    private void deliverBroadcasts(int code, ByteReader input, int sourceShard, Workspace workspace) {
        ByteReader.checkFormat(!type.perEdge(), "a per-edge type has broadcasts");
        int role = code / SectionKind.ENCODING_COUNT;
        ByteReader.checkFormat(role < SectionKind.ROLE_COUNT, "a batch has an unknown section code");
        sections.readSenders(code % SectionKind.ENCODING_COUNT, input, sourceShard, workspace.senders);
        int[] groups = workspace.senders.getValues();
        int senderCount = workspace.senders.getSize();
        if (role != SectionKind.ONCE) {
            repeats.continueSource(sourceShard);
        }
        if (role == SectionKind.TOGGLE) {
            repeats.toggleBroadcasts(groups, senderCount);
        } else if (role == SectionKind.START) {
            repeats.startBroadcasts(groups, senderCount, input);
            if (deferred != null) {
                deferred.getCache(true).invalidateSources(groups, senderCount);
            }
        } else if (remoteCache != null) {
            onceGroups.addAscending(groups, senderCount);
        } else {
            queueBroadcasts(groups, senderCount, input, workspace);
        }
    }

    private void queueBroadcasts(int[] groups, int senderCount, ByteReader input, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        for (int first = 0; first < senderCount; ) {
            if (!hasQueuedGroups) {
                batch.resetRows(true, EdgeBatch.TARGET_GROUP_COUNT, type.getPayloadWordCount());
                hasQueuedGroups = true;
            }
            int count = Math.min(EdgeBatch.TARGET_GROUP_COUNT - batch.rowCount, senderCount - first);
            sections.readPayloads(input, batch, batch.rowCount, count);
            batch.appendSources(groups, first, count);
            first += count;
            if (batch.rowCount == EdgeBatch.TARGET_GROUP_COUNT) {
                flushSections(workspace);
            }
        }
    }

    private void deliverPartials(ByteReader input, int sourceShard, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        flushSections(workspace);

        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            int multiplicity = sections.readPartialResult(input, sourceShard, batch);
            batch.loadEdges(graph);
            inbox.deliverPartial(batch, multiplicity);
            appliedCount += (long) multiplicity * batch.targetCount;
        }
    }
}
