package io.tickgraph.engine.kernel;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.TimerIndex;
import io.tickgraph.engine.state.UndoLog;
import io.tickgraph.graph.GraphShard;
import org.jspecify.annotations.Nullable;

/**
 * The exits, infections and attempts of one shard. A tick calls {@link #applyChanges}, then {@link #updateBlock} for the
 * vertices that need the model, then {@link #finishTick}.
 *
 * <p><b>Early changes</b> are those that no signal from another shard can alter: exits from states that are not susceptible,
 * and infections on local edges. They form a transaction, which the caller must roll back if anything else wakes a vertex.
 */
public final class EventKernel {
    private static final int NO_TICK = 0;

    private final KernelTables tables;
    private final EventProgram program;
    private final TimerIndex exits;
    private final UndoLog undoLog;
    private final AttemptDelivery delivery;
    private final DetailedDelivery detailedDelivery;
    private final AttemptSchedule schedule;
    private final ChangeCounts counts;
    private final TransitionPass transitions;
    private final @Nullable PackedChanges packed;

    /** The tick of the open transaction, and the vertices that the latest one has changed. */
    private final CheckedLong earlyTick = new CheckedLong();

    private final IndexSet earlyVertices;

    /** The other vertices that are due or infected. Within {@link #updateBlock}, those whose period ends early. */
    private final IndexSet lateVertices;

    /** Within a tick, the vertices that {@link #updateBlock} has made contagious. */
    private final IndexList modelSenders = new IndexList();

    /** {@code exits} indexes the exit timer, which nothing else may fire. */
    public EventKernel(
            KernelTables tables,
            GraphShard graph,
            ShardState state,
            TimerIndex exits,
            ModelCalls calls,
            NativeArena arena) {
        this.tables = tables;
        this.exits = exits;
        program = tables.program();
        undoLog = state.getUndoLog();
        var columns = PersonColumns.findColumns(tables, state, exits, graph.getVertexCount());
        delivery = new AttemptDelivery(graph, columns.state(), tables.susceptibleFlags(), state, arena);
        detailedDelivery = new DetailedDelivery(graph, program, calls, columns.state(), delivery.getInfected(), state);
        var hazards = tables.hazards();
        AttemptSource source = hazards == null
                ? new DetailedAttempts(graph, program, calls, detailedDelivery, state, arena)
                : new UniformAttempts(graph, hazards, delivery, state, arena);
        schedule = new AttemptSchedule(graph, columns, program.getProcess(), source, state, arena);
        counts = new ChangeCounts(tables);
        transitions = new TransitionPass(graph, columns, tables, delivery.getInfected(), schedule, counts);
        PackedStays stays = columns.packed();
        packed = stays == null ? null : new PackedChanges(graph, state, tables, stays, delivery, schedule, counts);
        if (stays != null && packed != null) {
            state.addCheckedState("packed stays", stays);
            state.addCheckedState("undo log of packed changes", packed);
        }
        earlyVertices = new IndexSet(graph.getVertexCount());
        lateVertices = new IndexSet(graph.getVertexCount());
        state.addCheckedState("counts of changes", counts);
        state.addCheckedState("tick of early changes", earlyTick);
        state.addCheckedState("vertices of early changes", earlyVertices);
        state.addCheckedState("vertices of late changes", lateVertices);
    }

    public AttemptDelivery getDelivery() {
        return delivery;
    }

    public DetailedDelivery getDetailedDelivery() {
        return detailedDelivery;
    }

    /** Applies the early changes of {@code tick}, if the program has any. */
    public void applyEarlyChanges(int tick) {
        if (packed != null && packed.isPacked()) {
            earlyTick.set(tick);
            undoLog.beginTransaction();
            packed.applyLocalChanges(tick, true);
        } else if (tables.hasEarlyWork()) {
            delivery.decideLocalAttempts();
            earlyVertices.clear();
            earlyTick.set(tick);
            undoLog.beginTransaction();
            addDueVertices(tick, earlyVertices);
            transitions.applyChanges(earlyVertices, tables.earlyTargets(), tick, lateVertices);
            earlyVertices.removeAll(lateVertices);
        }
    }

    /** Makes the columns hold the state after the last finished tick. */
    public void restoreColumns() {
        rollBackEarlyChanges();
        if (packed != null) {
            packed.writeBack();
        }
    }

    /** Restores the state after the last finished tick. */
    public void rollBackEarlyChanges() {
        if (earlyTick.get() != NO_TICK) {
            undoLog.rollBackTransaction();
            if (packed != null && packed.isPacked()) {
                earlyVertices.clear();
                packed.rollBackTransaction(earlyVertices);
            }
            schedule.rollBackPeriods(earlyVertices);
            counts.drainCounts(null);
            lateVertices.addAll(earlyVertices);
            exits.lowerBounds(lateVertices, (int) earlyTick.get());
            earlyVertices.clear();
            lateVertices.clear();
            earlyTick.set(NO_TICK);
        }
    }

    /**
     * Applies the remaining tabulated changes of {@code tick}, which is positive, after {@link AttemptDelivery#decodeInbox}.
     *
     * @param needsModel whether the model must apply every change
     * @param modelVertices has the vertices that other causes wake, and receives those whose change is not tabulated
     */
    public void applyChanges(int tick, boolean startsFork, boolean needsModel, IndexSet modelVertices) {
        if (packed != null && (needsModel || !modelVertices.isEmpty())) {
            if (packed.isPacked()) {
                rollBackEarlyChanges();
            }
            packed.unpackState();
        }
        if (packed != null && packed.isPacked()) {
            applyPackedChanges(packed, tick);
            return;
        }
        if (earlyTick.get() == NO_TICK) {

            delivery.decideLocalAttempts();
            earlyVertices.clear();
            addDueVertices(tick, lateVertices);
        } else {
            undoLog.commitTransaction();
            earlyTick.set(NO_TICK);
        }
        delivery.infectRecipients(earlyVertices, startsFork, lateVertices);
        detailedDelivery.infectRecipients(tick, earlyVertices, lateVertices);
        if (startsFork || needsModel || !tables.hasTargets()) {
            modelVertices.addAll(lateVertices);
        } else {
            transitions.applyChanges(lateVertices, tables.targets(), tick, modelVertices);
        }
        lateVertices.clear();
    }

    /** Lets the model update {@code block}, whose rows are {@code vertices}, and notes the periods that this ends or begins. */
    public void updateBlock(VertexBlock block, int[] vertices) {
        long[] infections = block.createColumn();
        long[] infectorIds = block.createColumn();
        detailedDelivery.readInfections(vertices, block.getRowCount(), infections, infectorIds);
        long[] effects = program.updateWithoutSending(block, infections, infectorIds);
        int rowCount = block.getRowCount();
        int senderCount = modelSenders.getSize();
        int[] senders = modelSenders.resize(senderCount + rowCount);
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setElement(senders, senderCount, vertices[row]);
            senderCount += (int) (effects[row] & EventProgram.BEGINS_PERIOD);
            if (effects[row] >= EventProgram.CANCELS_PERIOD) {
                lateVertices.add(vertices[row]);
            }
        }
        modelSenders.resize(senderCount);
    }

    /** Sends the attempts of {@code tick}, and adds the tabulated changes to the counters in {@code contributions}. */
    public void finishTick(int tick, long[] contributions) {
        if (!lateVertices.isEmpty()) {
            schedule.cancelPeriods(lateVertices);
            lateVertices.clear();
        }
        schedule.startPeriods(modelSenders.getValues(), modelSenders.getSize(), tick);
        modelSenders.resize(0);
        delivery.beginSending();
        detailedDelivery.beginSending();
        schedule.sendAttempts(tick);
        delivery.sendLocal(tick);
        counts.drainCounts(contributions);
        if (packed != null) {
            // Only the columns can tell the next exit of a shard that may sleep.
            packed.finishTick(tick, findNextTick(tick) == tick + 1 ? delivery.getSentCount() : 0);
        }
    }

    /** Returns the first tick after {@code lastTick} in which an attempt may be sent, applied or drawn. */
    public int findNextTick(int lastTick) {
        return delivery.needsNextTick() || detailedDelivery.needsNextTick() ? lastTick + 1 : schedule.getNextTick();
    }

    /** Writes the state that is not in columns. */
    public void writeState(ByteWriter output) {
        delivery.writeState(output);
        detailedDelivery.writeState(output);
        schedule.writeState(output);
    }

    /** Returns a hash of what {@link #writeState} writes. */
    public long hashState() {
        return Checksums.extendHash(
                Checksums.extendHash(delivery.hashState(), detailedDelivery.hashState()), schedule.hashState());
    }

    public void restoreState(ByteReader input) {
        delivery.restoreState(input);
        detailedDelivery.restoreState(input);
        schedule.restoreState(input);
    }

    /** Frees what the kernel holds outside its arena. */
    public void close() {
        if (packed != null) {
            packed.close();
        }
    }

    private void applyPackedChanges(PackedChanges changes, int tick) {
        if (earlyTick.get() == NO_TICK) {
            changes.applyLocalChanges(tick, false);
        } else {
            undoLog.commitTransaction();
            changes.commitTransaction();
            earlyTick.set(NO_TICK);
        }
        changes.applyRemoteChanges(tick);
    }

    private void addDueVertices(int tick, IndexSet vertices) {
        exits.fireTimers(tick, vertices);
        vertices.addAll(delivery.getInfected());
    }
}
