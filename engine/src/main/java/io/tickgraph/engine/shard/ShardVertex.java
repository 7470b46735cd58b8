package io.tickgraph.engine.shard;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Census;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Edge;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.global.GroupDeltas;
import io.tickgraph.engine.output.OutputCollector;
import io.tickgraph.engine.selection.ShardSelection;
import io.tickgraph.engine.signal.AttributeValues;
import io.tickgraph.engine.signal.BroadcastSender;
import io.tickgraph.engine.signal.EdgeSender;
import io.tickgraph.engine.signal.Inbox;
import io.tickgraph.engine.signal.ShardSignals;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import org.jspecify.annotations.Nullable;

/**
 * The cursor through which model code accesses one shard. It is the sharded engine's only implementation of
 * {@link Vertex}, so the calls in a model stay monomorphic however many models a process runs.
 */
final class ShardVertex implements Vertex {
    // The offsets of cache keys, which distinguish the kinds of access. An integer field's key is its index.
    private static final long REAL_KEYS = 1L << 33;
    private static final long TIMER_KEYS = (2L << 33) - 1;
    private static final long ATTRIBUTE_KEYS = (3L << 33) + ColumnCache.SLOT_COUNT * 3 / 4;

    private final GraphShard graph;
    private final ShardState state;
    private final FieldColumn[] timers;
    private final Inbox[] inboxes;

    /** Null for a per-edge type. */
    private final @Nullable BroadcastSender[] broadcastSenders;

    private final ShardSchedule schedule;
    private final ShardSignals signals;
    private final OutputCollector output;
    private final ShardSelection[] selections;
    private final GroupDeltas groupDeltas;
    private final TickKeys tickKeys;

    private GlobalsView view;
    private ActiveGroups @Nullable [] activeGroups;
    private long[] contributions;
    private int tick;
    private Phase phase = Phase.REGULAR;
    private final int blockLength;

    /** Negative while the model works on columns. */
    private int vertex;

    private int position;
    private int maxDryRunCount;
    private ColumnCache cache = ColumnCache.getCurrent();

    /** Which call of the model is in progress. See {@link VertexUpdater} for early updates. */
    enum Phase {
        REGULAR,
        ADAPTING_TO_FORK,
        EARLY,
        ABORTED
    }

    ShardVertex(
            ModelProgram program,
            GraphShard graph,
            ShardState state,
            ShardSchedule schedule,
            ShardSignals signals,
            OutputCollector output,
            ShardSelection[] selections) {
        blockLength = program.blockLength();
        this.selections = selections;
        this.graph = graph;
        this.state = state;
        this.schedule = schedule;
        this.signals = signals;
        this.output = output;
        ModelDefinition model = program.model();
        DeclaredPlan plan = program.plan();
        timers = model.timers().stream().map(schedule::getTimerColumn).toArray(FieldColumn[]::new);
        inboxes = model.signalTypes().stream().map(signals::getInbox).toArray(Inbox[]::new);
        broadcastSenders = model.signalTypes().stream()
                .map(type -> type.perEdge() ? null : signals.getBroadcastSender(type))
                .toArray(BroadcastSender[]::new);
        groupDeltas = new GroupDeltas();
        tickKeys = new TickKeys(model);
        view = plan.createView(0, plan.createInitialGlobals());
        contributions = output.getContributions();
    }

    /** Must follow {@link OutputCollector#beginTick}. */
    void setView(GlobalsView tickView) {
        view = tickView;
        activeGroups = null;
        tick = tickView.tick();
        contributions = output.getContributions();
        tickKeys.setTick(tick);
    }

    /** Returns the contributions of the finished tick. */
    long[] drainContributions() {
        return groupDeltas.drainDeltas(contributions);
    }

    GlobalsView getView() {
        return view;
    }

    Phase getPhase() {
        return phase;
    }

    void setPhase(Phase newPhase) {
        phase = newPhase;
    }

    /** Precedes every operation that an early update cannot perform. */
    void abortIfEarly() {
        if (phase != Phase.REGULAR && phase != Phase.ADAPTING_TO_FORK) {
            phase = Phase.ABORTED;
            throw new IllegalStateException("The update needs the tick's inbox or globals, and will be repeated");
        }
    }

    /** Passes the ascending {@code vertices[0..count)} to {@code loop} in batches, or one at a time. */
    void visitVertices(int[] vertices, int count, UpdateLoop loop, boolean usesSingleRows) {
        cache = ColumnCache.getCurrent();
        int maxBatchSize = usesSingleRows ? 1 : blockLength;
        for (int start = 0; start < count; start += maxBatchSize) {
            int batchSize = Math.min(count - start, maxBatchSize);
            cache.beginBatch(graph, vertices, start, batchSize);
            if (phase == Phase.REGULAR) {
                signals.prefetchVertices(vertices, start, batchSize);
            }
            leaveVertex();
            loop.updateVertices(this, batchSize);
            cache.writeBack();
            output.finishBlock();
            state.finishBlock(vertices[start], vertices[start + batchSize - 1] + 1);
        }
    }

    /** Like {@link #visitVertices}, for a loop that only reads attributes and fields. Unless {@code areAscending}, they may be in any order and repeat. */
    void readVertices(int[] vertices, int count, boolean areAscending, UpdateLoop loop) {
        cache = ColumnCache.getCurrent();
        for (int start = 0; start < count; start += blockLength) {
            int batchSize = Math.min(count - start, blockLength);
            if (areAscending) {
                cache.beginBatch(graph, vertices, start, batchSize);
            } else {
                cache.beginUnorderedBatch(graph, vertices, start, batchSize);
            }
            leaveVertex();
            loop.updateVertices(this, batchSize);
        }
    }

    /** See {@link io.tickgraph.engine.DryRuns}; 0 unless the executor cross-checks. */
    int getMaxDryRunCount() {
        return maxDryRunCount;
    }

    void setMaxDryRunCount(int count) {
        maxDryRunCount = count;
    }

    /** Moves to one vertex, for reading only. */
    ShardVertex moveToVertex(int vertexIndex) {
        cache = ColumnCache.getCurrent();
        cache.beginBatch(graph, new int[] {vertexIndex}, 0, 1);
        return moveTo(0);
    }

    ShardVertex moveTo(int batchPosition) {
        vertex = cache.getVertex(batchPosition);
        position = batchPosition;
        return this;
    }

    void leaveVertex() {
        vertex = -1;
    }

    /** Names what the model was working on, for the message of its failure. */
    String describePosition() {
        return vertex >= 0 || cache.getVertexCount() == 1
                ? "vertex id=" + cache.getVertexId(vertex >= 0 ? position : 0)
                : "one of " + cache.getVertexCount() + " vertices with id=" + cache.getVertexId(0) + ".."
                        + cache.getVertexId(cache.getVertexCount() - 1);
    }

    ColumnCache getCache() {
        return cache;
    }

    OutputCollector getOutput() {
        return output;
    }

    Column getAttribute(VertexAttribute attribute) {
        return graph.getVertexAttribute(attribute.index());
    }

    /** Returns the column of {@code field} for direct access. */
    FieldColumn evictField(Field field, boolean real) {
        cache.evictColumn((real ? REAL_KEYS : 0) + field.index());
        return getColumn(field, real);
    }

    FieldColumn evictTimer(Timer timer) {
        cache.evictColumn(TIMER_KEYS - timer.index());
        return timers[timer.index()];
    }

    ShardSelection getSelection(Selection selection) {
        return selections[selection.index()];
    }

    long getTickKey(RandomStream stream) {
        return tickKeys.getTickKey(stream);
    }

    Inbox getInbox(SignalType type) {
        return inboxes[type.index()];
    }

    /** Returns the inbox for reading, which an early update cannot do. */
    Inbox openInbox(SignalType type) {
        abortIfEarly();
        return getInbox(type);
    }

    void checkDueTick(Timer timer, int dueTick) {
        // One branch for both conditions: the mask orders 0 after all ticks.
        if ((dueTick | (((dueTick - 1) & Integer.MAX_VALUE) - tick)) < 0) {
            throw createTimerError(timer, dueTick);
        }
    }

    @Override
    public long getId() {
        return cache.getVertexId(position);
    }

    @Override
    public int getOutDegree() {
        return graph.getOutDegree(vertex);
    }

    @Override
    public long getLong(VertexAttribute attribute) {
        return AttributeValues.convertToLong(attribute, readAttribute(attribute));
    }

    @Override
    public long getLong(Field field) {
        long key = field.index();
        return cache.isReadable(key) ? cache.getCached(key, position) : readFieldAfterMiss(key, field, false);
    }

    @Override
    public double getDouble(VertexAttribute attribute) {
        return AttributeValues.convertToDouble(attribute, readAttribute(attribute));
    }

    @Override
    public double getDouble(Field field) {
        long key = REAL_KEYS + field.index();
        return Double.longBitsToDouble(
                cache.isReadable(key) ? cache.getCached(key, position) : readFieldAfterMiss(key, field, true));
    }

    @Override
    public void setLong(Field field, long value) {
        writeField(field.index(), field, false, value);
    }

    @Override
    public void setDouble(Field field, double value) {
        writeField(REAL_KEYS + field.index(), field, true, Double.doubleToLongBits(value));
    }

    @Override
    public int getTimer(Timer timer) {
        long key = TIMER_KEYS - timer.index();
        return (int)
                (cache.isReadable(key)
                        ? cache.getCached(key, position)
                        : cache.readAfterMiss(key, timers[timer.index()], position));
    }

    @Override
    public void setTimer(Timer timer, int dueTick) {
        checkDueTick(timer, dueTick);
        long key = TIMER_KEYS - timer.index();
        if (cache.isWritable(key, dueTick)) {
            cache.setCached(key, position, dueTick);
        } else {
            cache.writeAfterMiss(key, timers[timer.index()], position, dueTick);
        }
    }

    @Override
    public void stayActive() {
        schedule.activateInNextTick(vertex);
    }

    @Override
    public void deferTriggerWakes(int dueTick) {
        if (view.wakesAllVertices()) {
            schedule.getTriggerWakes().deferWakes(vertex, tick, dueTick);
        }
    }

    @Override
    public void setWakeOnSignal(SignalType type, boolean wakes) {
        getInbox(type).setWakeFlag(vertex, wakes);
    }

    @Override
    public int getSignalCount(SignalType type) {
        return openInbox(type).getSignalCount(vertex);
    }

    @Override
    public long getCombined(SignalType type, int wordIndex) {
        return openInbox(type).getCombined(vertex, wordIndex);
    }

    @Override
    public long getSignalWord(SignalType type, int signalIndex, int wordIndex) {
        return openInbox(type).getSignalWord(vertex, signalIndex, wordIndex);
    }

    @Override
    public long getSignalSourceId(SignalType type, int signalIndex) {
        return openInbox(type).getSignalSourceId(vertex, signalIndex);
    }

    @Override
    public void broadcast(SignalType type) {
        getBroadcastSender(type).setBroadcast(vertex, false);
    }

    @Override
    public void broadcast(SignalType type, long payload) {
        getBroadcastSender(type).setBroadcast(vertex, false, payload);
    }

    @Override
    public void broadcast(SignalType type, long[] payload) {
        getBroadcastSender(type).setBroadcast(vertex, false, payload);
    }

    @Override
    public void startBroadcast(SignalType type) {
        getBroadcastSender(type).setBroadcast(vertex, true);
    }

    @Override
    public void startBroadcast(SignalType type, long payload) {
        getBroadcastSender(type).setBroadcast(vertex, true, payload);
    }

    @Override
    public void startBroadcast(SignalType type, long[] payload) {
        getBroadcastSender(type).setBroadcast(vertex, true, payload);
    }

    @Override
    public void stopBroadcast(SignalType type) {
        getBroadcastSender(type).stopBroadcast(vertex);
    }

    @Override
    public Edge getEdge(int edgeIndex) {
        return signals.getOutEdge(vertex, edgeIndex, tick);
    }

    @Override
    public void send(SignalType type, int edgeIndex) {
        getEdgeSender(type).sendSignal(vertex, edgeIndex);
    }

    @Override
    public void send(SignalType type, int edgeIndex, long payload) {
        getEdgeSender(type).sendSignal(vertex, edgeIndex, payload);
    }

    @Override
    public void send(SignalType type, int edgeIndex, long[] payload) {
        getEdgeSender(type).sendSignal(vertex, edgeIndex, payload);
    }

    @Override
    public void addToCounter(Counter counter, long delta) {
        contributions[counter.index()] += delta;
        output.addCounterDelta(this, vertex, counter.index(), delta);
    }

    void registerGroups() {
        output.registerGroups(this, vertex);
    }

    @Override
    public long getCounter(Counter counter) {
        abortIfEarly();
        return view.getCounter(counter);
    }

    @Override
    public void contribute(Aggregate aggregate, long value) {
        int index = view.plan().getContributionIndex(aggregate);
        contributions[index] = aggregate.reduction().apply(contributions[index], value);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        abortIfEarly();
        return view.getAggregate(aggregate);
    }

    @Override
    public int getTick() {
        return tick;
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return view.isActive(trigger);
    }

    @Override
    public int getActivationTick(Trigger trigger) {
        return view.getActivationTick(trigger);
    }

    @Override
    public boolean wasActive(Trigger trigger) {
        return view.wasActive(trigger);
    }

    @Override
    public void addToGroup(GroupTrigger trigger, long group, GroupTrigger.Measure measure, long delta) {
        abortIfEarly();
        groupDeltas.addDelta(trigger, group, measure, delta);
    }

    @Override
    public ActiveGroups getActiveGroups(GroupTrigger trigger) {
        abortIfEarly();
        if (activeGroups == null) {
            activeGroups = view.decodeActiveGroups();
        }
        return activeGroups[trigger.index()];
    }

    @Override
    public boolean isSelected(Selection selection) {
        return getSelection(selection).isSelected(vertex);
    }

    @Override
    public boolean isInSample(Sample sample) {
        return view.isInSample(sample, this);
    }

    @Override
    public int findEmptyGroup(Census census) {
        return view.findEmptyGroup(census);
    }

    @Override
    public long getSampleSize(Sample sample) {
        return view.getSampleSize(sample);
    }

    @Override
    public long drawLong(RandomStream stream) {
        return RandomStream.drawWithKey(getTickKey(stream), getId());
    }

    @Override
    public void emitRow(RowTable table, long... values) {
        output.appendRow(table, getId(), values);
    }

    BroadcastSender getBroadcastSender(SignalType type) {
        BroadcastSender sender = broadcastSenders[type.index()];
        return sender != null ? sender : signals.getBroadcastSender(type);
    }

    private EdgeSender getEdgeSender(SignalType type) {
        abortIfEarly();
        if (phase == Phase.ADAPTING_TO_FORK) {
            throw new IllegalStateException("adaptToFork must not call send");
        }
        return signals.getEdgeSender(type);
    }

    private long readAttribute(VertexAttribute attribute) {
        long key = ATTRIBUTE_KEYS - attribute.index();
        return cache.isReadable(key)
                ? cache.getCached(key, position)
                : cache.readAfterMiss(key, getAttribute(attribute), position);
    }

    private long readFieldAfterMiss(long key, Field field, boolean real) {
        return cache.readAfterMiss(key, getColumn(field, real), position);
    }

    private void writeField(long key, Field field, boolean real, long value) {
        if (cache.isWritable(key, value)) {
            cache.setCached(key, position, value);
        } else {
            writeFieldAfterMiss(key, field, real, value);
        }
    }

    private void writeFieldAfterMiss(long key, Field field, boolean real, long value) {
        FieldColumn column = getColumn(field, real);
        cache.writeAfterMiss(key, column, position, column.checkValue(value));
    }

    private FieldColumn getColumn(Field field, boolean real) {
        FieldColumn column = state.getField(field.index());
        if ((column.getField().type() == FieldType.DOUBLE) != real) {
            throw createTypeError(field);
        }
        return column;
    }

    // Separate methods keep the bytecode of messages from counting against the JIT compiler's inlining limits.
    private static IllegalArgumentException createTypeError(Field field) {
        return new IllegalArgumentException("Field '" + field.name() + "' has type " + field.type() + "; use "
                + (field.type() == FieldType.DOUBLE ? "getDouble and setDouble" : "getLong and setLong"));
    }

    private IllegalArgumentException createTimerError(Timer timer, int dueTick) {
        return new IllegalArgumentException(
                "dueTick=" + dueTick + " of timer '" + timer.name() + "' must be 0 or later than tick=" + tick);
    }
}
