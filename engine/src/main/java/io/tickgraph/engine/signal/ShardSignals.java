package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import java.util.ArrayList;

/**
 * All signals of one shard. A tick calls {@link #beginTick}, {@link #receiveSignals}, {@link #wakeRecipients}, {@link #setReaders}, then
 * model code, then {@link #finishTick} and {@link #encodeOutbox}. Model code that reads no signals may run as soon as
 * {@link #beginTick} has returned: its broadcasts and wake flags are only listed until {@link #finishTick}.
 */
public final class ShardSignals {
    private static final int RETAINED_OUTBOX_BYTES = 16 << 20;

    private final int[] destinationShards;
    private final OutEdgeList outEdges;
    private final SignalChannel[] channels;

    public ShardSignals(SignalProgram program, ShardTopology topology, ShardState state, NativeArena arena) {
        destinationShards = topology.getDestinationShards();
        outEdges = new OutEdgeList(topology.getGraph());
        var incomingEdges = new IncomingEdges(topology, state, arena);
        channels = program.getPlans().stream()
                .map(plan -> new SignalChannel(plan, incomingEdges, outEdges, state, arena))
                .toArray(SignalChannel[]::new);
    }

    public Inbox getInbox(SignalType type) {
        return channels[type.index()].getInbox();
    }

    public void setScaleFilter(ScaleFilter filter) {
        for (SignalChannel channel : channels) {
            if (channel.getInbox() instanceof PullInbox inbox) {
                inbox.setScaleFilter(filter);
            }
        }
    }

    /** See {@link io.tickgraph.engine.DryRuns}. */
    public void setMaxDryRunCount(int count) {
        for (SignalChannel channel : channels) {
            channel.getInbox().setMaxDryRunCount(count);
        }
    }

    public BroadcastSender getBroadcastSender(SignalType type) {
        if (channels[type.index()].getSender() instanceof BroadcastSender sender) {
            return sender;
        }
        throw new IllegalArgumentException("Signal type '" + type.name() + "' is per-edge; use send");
    }

    public EdgeSender getEdgeSender(SignalType type) {
        if (channels[type.index()].getSender() instanceof EdgeSender sender) {
            return sender;
        }
        throw new IllegalArgumentException("Signal type '" + type.name() + "' is not per-edge; use broadcast");
    }

    /** Returns a cursor on one outgoing edge of {@code vertex}. */
    public Edge getOutEdge(int vertex, int edgeIndex, int tick) {
        outEdges.selectEdge(vertex, edgeIndex, tick);
        return outEdges;
    }

    /** Does the part of the next tick's delivery, and of its wake draws, that needs no batches. */
    public void prepareDelivery(TickView sendingTick) {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            channel.prepareDelivery(sendingTick, workspace);
        }
    }

    /** Lets model code run on this thread. Discards its calls since the last {@link #finishTick}. */
    public void beginTick() {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            channel.beginTick(workspace);
        }
    }

    /**
     * Keeps the calls of model code since {@link #beginTick} until {@link #receiveSignals} continues the tick, on any
     * thread. They must not include {@code send}.
     */
    public void prepareCalls() {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            channel.suspendTick(workspace);
        }
    }

    /** Must precede {@link #receiveSignals} if the shard has slept since its last tick. */
    public void skipTicks() {
        for (SignalChannel channel : channels) {
            channel.skipTicks(Workspace.getCurrent());
        }
    }

    /**
     * Delivers all signals of the previous tick and returns their number.
     *
     * @param startsFork whether the wake flags that were set since {@link #beginTick} apply to this delivery
     */
    public long receiveSignals(TickView sendingTick, BatchSet batches, boolean startsFork) {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            channel.resumeTick(workspace);
            if (startsFork) {
                channel.applyWakeFlags();
            }
            channel.startDelivery(sendingTick, workspace);
        }
        deliverBatches(batches, workspace);
        long appliedCount = 0;
        for (SignalChannel channel : channels) {
            appliedCount += channel.finishDelivery(workspace);
        }
        return appliedCount;
    }

    /** Adds the vertices that the signals wake to {@code activeVertices}, which must already have those of timers and triggers. */
    public void wakeRecipients(int tick, IndexSet activeVertices) {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            channel.getInbox().wakeRecipients(tick, activeVertices, workspace);
        }
    }

    /** Makes the signals readable for {@code activeVertices}. */
    public void setReaders(IndexSet activeVertices) {
        Workspace workspace = Workspace.getCurrent();
        for (SignalChannel channel : channels) {
            channel.getInbox().setReaders(activeVertices, workspace);
        }
    }

    /** Prefetches the signals of {@code count} of {@code vertices} from index {@code start}. */
    public void prefetchVertices(int[] vertices, int start, int count) {
        for (SignalChannel channel : channels) {
            if (channel.getInbox().isOpen()) {
                channel.getInbox().prefetchVertices(vertices, start, start + count);
            }
        }
    }

    /** Returns the number of signals sent in this tick. */
    public long finishTick() {
        Workspace workspace = Workspace.getCurrent();
        long sentCount = 0;
        for (SignalChannel channel : channels) {
            sentCount += channel.finishTick(workspace);
        }
        return sentCount;
    }

    public BatchSet encodeOutbox() {
        Workspace workspace = Workspace.getCurrent();
        ByteWriter output = workspace.outbox;
        output.clear(RETAINED_OUTBOX_BYTES);
        var senders = new ArrayList<Sender>(channels.length);
        for (SignalChannel channel : channels) {
            if (channel.getSender().hasBatches()) {
                senders.add(channel.getSender());
            }
        }
        if (senders.isEmpty()) {
            return BatchSet.EMPTY;
        }
        BatchSet.Builder builder = workspace.outboxBuilder;
        builder.clear();
        for (int index = 0; index < destinationShards.length; index++) {
            for (Sender sender : senders) {
                sender.encodeBatch(index, destinationShards[index], output, workspace);
            }
            builder.endBatch(destinationShards[index], output.getSizeBytes());
        }
        senders.forEach(Sender::finishBatches);
        return builder.build(output.copyBytes());
    }

    /** Returns whether the shard must execute the next tick to deliver or to repeat a signal. */
    public boolean needsNextTick() {
        boolean needed = false;
        for (SignalChannel channel : channels) {
            needed |= channel.getSender().needsNextTick();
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

    /** Returns a hash of what {@link #writeState} writes. */
    public long hashState() {
        long hash = 0;
        for (SignalChannel channel : channels) {
            hash = Checksums.extendHash(hash, channel.hashState());
        }
        return hash;
    }

    /** Reads what {@link #writeState} wrote for the same signal types or a prefix of them. */
    public void restoreState(ByteReader input) {
        int typeCount = input.readCount(channels.length);
        for (int index = 0; index < typeCount; index++) {
            channels[index].restoreState(input, Workspace.getCurrent());
        }
    }

    private void deliverBatches(BatchSet batches, Workspace workspace) {
        int[] offsets = batches.offsets();
        SignalChannel lastChannel = null;
        for (int index = 0; index < batches.getBatchCount(); index++) {
            int sourceShard = batches.peers()[index];
            var input = new ByteReader(batches.data(), offsets[index], offsets[index + 1]);
            do {
                int header = input.readCount(channels.length * SectionKind.CODE_COUNT - 1);
                SignalChannel channel = channels[header / SectionKind.CODE_COUNT];
                if (channel != lastChannel && lastChannel != null) {
                    lastChannel.flushSections(workspace);
                }
                lastChannel = channel;
                channel.deliverSection(header % SectionKind.CODE_COUNT, input, sourceShard, workspace);
            } while (input.getRemainingBytes() > 0);
        }
        if (lastChannel != null) {
            lastChannel.flushSections(workspace);
        }
    }
}
