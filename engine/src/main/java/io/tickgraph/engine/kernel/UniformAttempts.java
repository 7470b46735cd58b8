package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.UniformSampler.MAX_ATTEMPT_COUNT;

import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RankedRows;
import org.jspecify.annotations.Nullable;

/** The attempts under uniform hazards. Their targets are resolved when they are drawn, so a sender's row is read once. */
final class UniformAttempts implements AttemptSource {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final UniformSampler sampler = new UniformSampler();
        final SenderRows rows = new SenderRows();
        final long[] cutLocations = new long[MAX_ATTEMPT_COUNT];
        final int[] cutEdges = new int[MAX_ATTEMPT_COUNT];
        final long[] words = new long[2 * MAX_ATTEMPT_COUNT];
        final WordList records = new WordList();
    }

    private final GraphShard graph;
    private final @Nullable UniformHazard[] hazards;
    private final AttemptDelivery delivery;

    /** See {@link AttemptDelivery#getLocalCalendar}. */
    private final RecordCalendar local;

    /** A record has the sender, and then an {@link AttemptBatches#encodeAddress address}. */
    private final RecordCalendar remote;

    /** See {@link SenderRows#loadRows}. */
    private final CheckedArray rowOrders;

    UniformAttempts(
            GraphShard graph,
            @Nullable UniformHazard[] hazards,
            AttemptDelivery delivery,
            ShardState state,
            NativeArena arena) {
        this.graph = graph;
        this.hazards = hazards;
        this.delivery = delivery;
        local = delivery.getLocalCalendar();
        remote = new RecordCalendar(2, arena);
        rowOrders = new CheckedArray(graph.getVertexCount(), graph.hasContiguousIds() ? Byte.BYTES : Long.BYTES, arena);
        rowOrders.enableAccessTracking();
        state.addCheckedState("orders of rows", rowOrders);

        state.addCheckedState("remote attempts", remote);
    }

    @Override
    public void scheduleAttempts(Windows windows, int count, int tick) {
        Scratch scratch = SCRATCH.get();
        scratch.rows.loadRows(graph, windows.vertices, count, rowOrders);
        scratch.sampler.sampleAttempts(windows, scratch.rows.ranked, hazards, count, tick, (attempts, attemptCount) -> {
            int localCount =
                    scratch.rows.resolveEdges(graph, attempts, attemptCount, scratch.words, scratch.cutLocations);
            local.addWords(scratch.words, localCount);
            addressCutEdges(scratch, attemptCount - localCount);
            remote.addWords(scratch.words, 2 * (attemptCount - localCount));
        });
    }

    @Override
    public void cancelAttempts(IndexSet senders) {
        local.removeRecords(senders, SCRATCH.get().records);
        remote.removeRecords(senders, SCRATCH.get().records);
    }

    @Override
    public void sendAttempts(int tick) {
        WordList records = SCRATCH.get().records;

        remote.drainWords(tick, records);
        long[] addresses = records.getWords();
        for (int index = 0; index < records.getSize() / 2; index++) {
            addresses[index] = addresses[2 * index + 1];
        }
        delivery.sendRemote(addresses, records.getSize() / 2);
    }

    @Override
    public int findNextTick(int lastTick) {
        return Math.min(local.findNextTick(lastTick), remote.findNextTick(lastTick));
    }

    @Override
    public long getSizeBytes() {
        return local.getSizeBytes() + remote.getSizeBytes();
    }

    private void addressCutEdges(Scratch scratch, int count) {
        int[] edges = scratch.cutEdges;
        for (int index = 0; index < count; index++) {
            edges[index] = (int) scratch.cutLocations[index];
        }
        graph.touchOutgoingAddresses(edges, count);
        for (int index = 0; index < count; index++) {
            scratch.words[2 * index + 1] = graph.getOutgoingGroupOffset(edges[index]);
        }
        RankedRows rows = scratch.rows.ranked;
        rows.readBoundaryEntries(graph, scratch.cutLocations, edges, count);
        for (int index = 0; index < count; index++) {
            long location = scratch.cutLocations[index];
            scratch.words[2 * index] = RecordCalendar.extractTick(location)
                    | RecordCalendar.encodeVertex(rows.getVertex(RankedRows.decodeRow(location)));
            scratch.words[2 * index + 1] =
                    AttemptBatches.encodeAddress(graph, edges[index], (int) scratch.words[2 * index + 1]);
        }
    }
}
