package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;

/**
 * One signal type in one shard. For each tick it either applies the changes of the broadcasts to the previous tick's
 * inbox or, if the strategy or their number rules that out, rebuilds the inbox.
 */
final class SignalChannel {
    // The values of the phase.
    private static final int NOT_STARTED = 0;
    private static final int REBUILDING = 1;
    private static final int APPLYING_CHANGES = 2;

    private final SignalType type;
    private final DeliveryStrategy strategy;
    private final int vertexCount;
    private final CheckedParts parts = new CheckedParts();
    private final Sender sender;
    private final Inbox inbox;
    private final RemoteRepeats repeats;
    private final SectionDelivery sections;

    private final BroadcastChanges localChanges;

    /** The removals of the groups that broadcast in the last tick only. */
    private final BroadcastChanges expiredGroups;

    /** The state of the delivery for the next or the current tick. */
    private final CheckedLong phase = parts.addPart(new CheckedLong());

    /** 1 between {@link #suspendTick} and {@link #resumeTick}; otherwise 0. */
    private final CheckedLong suspended = parts.addPart(new CheckedLong());

    SignalChannel(
            SignalProgram.Plan plan,
            IncomingEdges incomingEdges,
            OutEdgeList outEdges,
            ShardState state,
            NativeArena arena) {
        type = plan.type();
        strategy = plan.strategy();
        ShardTopology topology = incomingEdges.getTopology();
        GraphShard graph = topology.getGraph();
        vertexCount = graph.getVertexCount();
        repeats = new RemoteRepeats(type, graph, arena, parts);
        localChanges = new BroadcastChanges(type, false, parts);
        expiredGroups = new BroadcastChanges(type, true, parts);
        sender = type.perEdge()
                ? new EdgeSender(type, graph, outEdges, parts)
                : new BroadcastSender(plan, topology, state, localChanges, parts);
        inbox = strategy == DeliveryStrategy.PULL && sender instanceof BroadcastSender local
                ? new PullInbox(plan, incomingEdges, local.getBroadcasts(), repeats.getBroadcasts(), arena, parts)
                : new PushInbox(plan, topology, arena, parts);
        sections = new SectionDelivery(type, graph, inbox, repeats, expiredGroups);
        state.addCheckedState("signals " + type.name(), parts);
    }

    Sender getSender() {
        return sender;
    }

    Inbox getInbox() {
        return inbox;
    }

    /** Lets model code send signals and set wake flags. */
    void beginTick(Workspace workspace) {
        Workspace.TypeBuffers buffers = workspace.getTypeBuffers(type);
        inbox.closeInbox();
        sender.beginTick(buffers.sender());
        inbox.flags.beginTick(buffers.flagChanges());
        suspended.set(0);
    }

    /** Moves the calls of model code from the workspace to this channel. */
    void suspendTick(Workspace workspace) {
        sender.suspendTick(workspace);
        inbox.flags.suspendTick();
        suspended.set(1);
    }

    /** Reverses {@link #suspendTick}, if it was called since {@link #beginTick}. */
    void resumeTick(Workspace workspace) {
        if (suspended.get() != 0) {
            beginTick(workspace);
            sender.resumeTick();
            inbox.flags.resumeTick();
        }
    }

    /** Starts the next tick's delivery, unless it would store individual signals, which take too much memory to keep. */
    void prepareDelivery(TickView sendingTick, Workspace workspace) {
        if (phase.get() == NOT_STARTED && !isIdle() && (type.combined() || strategy == DeliveryStrategy.PULL)) {
            inbox.setSendingTick(sendingTick);
            deliverLocalSignals(workspace);
            if (phase.get() == APPLYING_CHANGES) {
                inbox.prepareWakes(sendingTick.getTick() + 1);
                inbox.prepareSections();
                repeats.prepareSections();
            }
        }
    }

    /** Delivers the signals on local edges, unless {@link #prepareDelivery} has done that. */
    void startDelivery(TickView sendingTick, Workspace workspace) {
        repeats.beginSections(workspace.getTypeBuffers(type).repeats());
        // Also after an early start: the shard may have slept since then.
        inbox.setSendingTick(sendingTick);
        if (phase.get() == NOT_STARTED && !isIdle()) {
            deliverLocalSignals(workspace);
        }
    }

    /** See {@link SectionDelivery#deliverSection}. */
    void deliverSection(int code, ByteReader input, int sourceShard, Workspace workspace) {
        if (phase.get() == NOT_STARTED) {
            deliverLocalSignals(workspace);
        }
        sections.deliverSection(code, input, sourceShard, workspace);
    }

    void flushSections(Workspace workspace) {
        sections.flushSections(workspace);
    }

    /** Ends a delivery and returns the number of signals in the inbox. */
    long finishDelivery(Workspace workspace) {
        if (phase.get() == NOT_STARTED) {
            return 0;
        }
        parts.markAccessed();
        boolean rebuilds = phase.get() == REBUILDING;
        phase.set(NOT_STARTED);
        repeats.applySections(rebuilds ? null : inbox, workspace);
        if (rebuilds && repeats.getGroupCount() > 0) {
            inbox.deliverSenders(repeats.getBroadcasts(), workspace);
        }
        return inbox.finishDelivery(workspace);
    }

    /** Applies the wake flags that model code has set before the delivery, which must therefore start again. */
    void applyWakeFlags() {
        inbox.flags.applyChanges();
        requireRebuild();
    }

    /** Applies the ticks in which the shard slept, in which no batch continued a repeating broadcast. */
    void skipTicks(Workspace workspace) {
        if (repeats.getGroupCount() > 0) {
            parts.markAccessed();
            repeats.beginSections(workspace.getTypeBuffers(type).repeats());
            repeats.applySections(null, workspace);
            requireRebuild();
        }
    }

    /** Applies what model code has called in this tick, and returns the number of signals that it sends. */
    long finishTick(Workspace workspace) {
        if (sender.hasCalls() || inbox.flags.hasChanges()) {
            parts.markAccessed();
        }
        inbox.finishTick();
        return sender.finishTick(workspace);
    }

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output, Workspace workspace) {
        parts.markAccessed();
        inbox.flags.getNonWaking().writeTo(output);
        sender.writeState(output);
        repeats.writeState(output, workspace.sources);
    }

    /** Returns a hash of what {@link #writeState} writes. */
    long hashState() {
        long hash = Checksums.extendHash(0, inbox.flags.getNonWaking().getChecksum());
        return Checksums.extendHash(Checksums.extendHash(hash, sender.hashState()), repeats.hashState());
    }

    void restoreState(ByteReader input, Workspace workspace) {
        beginTick(workspace);
        inbox.flags.getNonWaking().readFrom(input, vertexCount);
        sender.restoreState(input, workspace);
        repeats.restoreState(input);
    }

    /** Returns whether the inbox is empty and remains so unless a section arrives. */
    private boolean isIdle() {
        return inbox.signalCount.get() == 0 && !sender.hasSignals() && repeats.getGroupCount() == 0;
    }

    private void requireRebuild() {
        phase.set(NOT_STARTED);
        localChanges.startRecording(BroadcastChanges.NOT_RECORDED);
    }

    private void deliverLocalSignals(Workspace workspace) {
        parts.markAccessed();
        if (localChanges.isComplete() && expiredGroups.isComplete() && !inbox.counts.isStale(inbox.signalCount.get())) {
            phase.set(APPLYING_CHANGES);
            expiredGroups.applyTo(inbox, workspace);
            localChanges.applyTo(inbox, workspace);
        } else {
            phase.set(REBUILDING);
            inbox.clearSignals(workspace);
            sender.deliverLocalSignals(inbox, workspace);
        }
        // With more changes than repeating broadcasts, a rebuild visits fewer edges.
        long maxChangeCount = strategy == DeliveryStrategy.PUSH
                ? BroadcastChanges.NOT_RECORDED
                : sender.getRepeatingSenderCount() + repeats.getGroupCount();
        localChanges.startRecording(maxChangeCount);
        expiredGroups.startRecording(maxChangeCount);
    }
}
