package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * All signals of one shard. A tick calls {@link #receiveSignals}, {@link #wakeRecipients}, {@link #openInboxes}, then
 * model code, then {@link #finishTick} and {@link #encodeOutbox}.
 */
public final class ShardSignals {
    private static final int RETAINED_OUTBOX_BYTES = 16 << 20;

    private final GraphShard graph;
    private final OutEdgeList outEdges;
    private final Sender[] senders;
    private final Inbox[] inboxes;
    private final SignalChannel[] channels;

    /** While deferred signals are evaluated, a superset of the vertices that will be updated. */
    private final IndexSet candidates;

    public ShardSignals(SignalProgram program, ShardTopology topology, ShardState state, NativeArena arena) {
        List<SignalType> types = program.getTypes();
        graph = topology.getGraph();
        candidates = new IndexSet(graph.getVertexCount());
        outEdges = new OutEdgeList(graph);
        senders = new Sender[types.size()];
        inboxes = new Inbox[types.size()];
        channels = new SignalChannel[types.size()];
        for (SignalType type : types) {
            int index = type.index();
            senders[index] =
                    type.perEdge() ? new EdgeSender(type, graph, outEdges) : new BroadcastSender(type, topology, state);
            inboxes[index] = new Inbox(type, graph, topology.getMaxDegree(), arena);
            channels[index] =
                    new SignalChannel(type, program.getEdgeLoop(type), graph, senders[index], inboxes[index], arena);
            channels[index].registerState(state);
        }
    }

    public Inbox getInbox(SignalType type) {
        return inboxes[type.index()];
    }

    public BroadcastSender getBroadcastSender(SignalType type) {
        if (senders[type.index()] instanceof BroadcastSender sender) {
            return sender;
        }
        throw new IllegalArgumentException("Signal type '" + type.name() + "' is per-edge; use send");
    }

    public EdgeSender getEdgeSender(SignalType type) {
        if (senders[type.index()] instanceof EdgeSender sender) {
            return sender;
        }
        throw new IllegalArgumentException("Signal type '" + type.name() + "' is not per-edge; use broadcast");
    }

    /** Returns a cursor on one outgoing edge of {@code vertex}. */
    public Edge getOutEdge(int vertex, int edgeIndex, int tick) {
        outEdges.selectEdge(vertex, edgeIndex, tick);
        return outEdges;
    }

    /** Delivers local signals ahead of the next tick. */
    public void deliverLocalSignals(TickView sendingTick) {
        for (SignalChannel channel : channels) {
            channel.prepareDelivery(sendingTick, Workspace.getCurrent());
        }
    }

    /**
     * Delivers all signals of the previous tick and returns their number.
     *
     * @param wakeFlagsFinal false if model code runs before {@link #wakeRecipients}
     */
    public long receiveSignals(TickView sendingTick, BatchSet batches, boolean wakeFlagsFinal) {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            if (!wakeFlagsFinal) {
                channel.abandonDelivery(); // An early delivery may have skipped targets; repeat it.
            }
            channel.startDelivery(sendingTick, wakeFlagsFinal, workspace);
        }
        deliverBatches(batches, workspace);
        long appliedCount = 0;
        for (int index = 0; index < channels.length; index++) {
            appliedCount += channels[index].finishDelivery(workspace);
            senders[index].beginTick(workspace);
        }
        return appliedCount;
    }

    /** Must precede {@link #receiveSignals} if the shard has slept since its last tick. */
    public void skipTicks() {
        for (SignalChannel channel : channels) {
            channel.skipTicks(Workspace.getCurrent());
        }
    }

    /** Adds the vertices that the delivered signals wake to {@code activeVertices}. */
    public void wakeRecipients(int tick, IndexSet activeVertices) {
        var deferredChannels = new ArrayList<SignalChannel>();
        for (SignalChannel channel : channels) {
            if (channel.hasDeferredSignals()) {
                deferredChannels.add(channel);
                channel.addWakeCandidates(tick, candidates);
            } else {
                getInbox(channel.getType()).wakeRecipients(tick, activeVertices);
            }
        }
        for (SignalChannel channel : deferredChannels) {
            candidates.addAll(activeVertices);
            channel.evaluateDeferredSignals(candidates, Workspace.getCurrent());
            getInbox(channel.getType()).wakeRecipients(tick, activeVertices);
        }
        candidates.clear();
    }

    /** Returns whether {@link #wakeRecipients} and {@link #openInboxes} need all vertices that other causes wake. */
    public boolean needsActiveVertices() {
        boolean needed = false;
        for (int index = 0; index < channels.length; index++) {
            needed |= inboxes[index].hasListedSignals() || channels[index].hasDeferredSignals();
        }
        return needed;
    }

    /** Makes the delivered signals readable for {@code activeVertices}, which must be final. */
    public void openInboxes(IndexSet activeVertices) {
        for (Inbox inbox : inboxes) {
            inbox.openInbox(activeVertices, Workspace.getCurrent().senders);
        }
    }

    /** Prefetches the signals of {@code count} vertices. */
    public void prefetchVertices(int[] vertices, int count) {
        for (Inbox inbox : inboxes) {
            inbox.prefetchVertices(vertices, count);
        }
    }

    /** Returns the number of signals sent in this tick. */
    public long finishTick() {
        long sentCount = 0;
        for (int index = 0; index < channels.length; index++) {
            inboxes[index].closeInbox();
            channels[index].clearDeferredSignals();
            sentCount += senders[index].finishTick(Workspace.getCurrent());
        }
        return sentCount;
    }

    public BatchSet encodeOutbox() {
        Workspace workspace = Workspace.getCurrent();
        ByteWriter output = workspace.outbox;
        output.clear(RETAINED_OUTBOX_BYTES);
        int[] offsets = new int[graph.getShardCount() + 1];
        Sender[] activeSenders =
                Arrays.stream(senders).filter(Sender::hasBatches).toArray(Sender[]::new);
        for (int destinationShard = 0;
                activeSenders.length > 0 && destinationShard < graph.getShardCount();
                destinationShard++) {
            for (Sender sender : activeSenders) {
                sender.encodeBatch(destinationShard, output, workspace);
            }
            offsets[destinationShard + 1] = output.getSizeBytes();
        }
        return new BatchSet(output.copyBytes(), offsets);
    }

    /** Returns whether the shard must execute the next tick to deliver or to repeat a signal. */
    public boolean needsNextTick() {
        boolean needed = false;
        for (Sender sender : senders) {
            needed |= sender.needsNextTick();
        }
        return needed;
    }

    /** Writes the state that is not in columns. */
    public void writeState(ByteWriter output) {
        output.writeVarint(channels.length);
        for (SignalChannel channel : channels) {
            channel.writeState(output, Workspace.getCurrent());
        }
    }

    /** Reads what {@link #writeState} wrote for the same signal types or a prefix of them. */
    public void restoreState(ByteReader input) {
        int typeCount = input.readCount(channels.length);
        for (int index = 0; index < typeCount; index++) {
            channels[index].restoreState(input, Workspace.getCurrent());
        }
    }

    private void deliverBatches(BatchSet batches, Workspace workspace) {
        int lastTypeIndex = -1;
        for (int sourceShard = 0; sourceShard < graph.getShardCount(); sourceShard++) {
            if (batches.getSizeBytes(sourceShard) == 0) {
                continue;
            }
            var input =
                    new ByteReader(batches.data(), batches.offsets()[sourceShard], batches.offsets()[sourceShard + 1]);
            while (input.getRemainingBytes() > 0) {
                int header = input.readCount(channels.length * SectionKind.CODE_COUNT - 1);
                int typeIndex = header / SectionKind.CODE_COUNT;
                if (typeIndex != lastTypeIndex && lastTypeIndex >= 0) {
                    channels[lastTypeIndex].flushSections(workspace);
                }
                lastTypeIndex = typeIndex;
                channels[typeIndex].deliverSection(header % SectionKind.CODE_COUNT, input, sourceShard, workspace);
            }
        }
        if (lastTypeIndex >= 0) {
            channels[lastTypeIndex].flushSections(workspace);
        }
    }
}
