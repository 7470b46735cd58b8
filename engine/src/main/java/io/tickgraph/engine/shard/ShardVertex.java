package io.tickgraph.engine.shard;

import io.tickgraph.engine.state.TimerIndex;
import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Edge;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Sample;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.output.OutputCollector;
import io.tickgraph.engine.signal.AttributeValues;
import io.tickgraph.engine.signal.BroadcastSender;
import io.tickgraph.engine.signal.EdgeSender;
import io.tickgraph.engine.signal.Inbox;
import io.tickgraph.engine.signal.ShardSignals;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cursor through which model code accesses one shard. It is the sharded engine's only implementation of
 * {@link Vertex}, so the calls in a model stay monomorphic however many models a process runs.
 */
final class ShardVertex implements Vertex {
    private final GraphShard graph;

    // Indexed by field; null for a field of the other kind.
    private final @Nullable FieldColumn[] integerFields;
    private final @Nullable FieldColumn[] realFields;

    private final TimerIndex[] timers;
    private final Inbox[] inboxes;
    private final ShardSchedule schedule;
    private final ShardSignals signals;
    private final OutputCollector output;
    private final List<RandomStream> randomStreams;

    /** The tick key of each random stream for draw index 0. */
    private final long[] tickKeys;

    private GlobalsView view;
    private long[] contributions;
    private int tick;
    private boolean adaptingToFork;
    private int vertex;
    private long vertexId;

    ShardVertex(
            ModelProgram program,
            GraphShard graph,
            ShardState state,
            ShardSchedule schedule,
            ShardSignals signals,
            OutputCollector output) {
        this.graph = graph;
        this.schedule = schedule;
        this.signals = signals;
        this.output = output;
        ModelDefinition model = program.model();
        DeclaredPlan plan = program.plan();
        integerFields = new FieldColumn[model.fields().size()];
        realFields = new FieldColumn[integerFields.length];
        for (Field field : model.fields()) {
            (field.type() == FieldType.DOUBLE ? realFields : integerFields)[field.index()] =
                    state.getField(field.index());
        }
        timers = model.timers().stream().map(schedule::getTimerIndex).toArray(TimerIndex[]::new);
        inboxes = model.signalTypes().stream().map(signals::getInbox).toArray(Inbox[]::new);
        randomStreams = model.randomStreams();
        tickKeys = new long[randomStreams.size()];
        view = plan.createView(0, plan.createInitialGlobals());
        contributions = plan.createContributions();
    }

    /** Starts a tick and returns the array that accumulates its contributions. */
    long[] beginTick(GlobalsView tickView) {
        view = tickView;
        tick = tickView.tick();
        contributions = tickView.plan().createContributions();
        for (int index = 0; index < tickKeys.length; index++) {
            tickKeys[index] = randomStreams.get(index).computeTickKey(tick, 0);
        }
        return contributions;
    }

    void setAdaptingToFork(boolean adapting) {
        adaptingToFork = adapting;
    }

    ShardVertex moveTo(int vertexIndex) {
        vertex = vertexIndex;
        vertexId = graph.getVertexId(vertexIndex);
        return this;
    }

    @Override
    public long getId() {
        return vertexId;
    }

    @Override
    public int getOutDegree() {
        return graph.getOutDegree(vertex);
    }

    @Override
    public long getLong(VertexAttribute attribute) {
        return AttributeValues.convertToLong(
                attribute, graph.getVertexAttribute(attribute.index()).getLong(vertex));
    }

    @Override
    public long getLong(Field field) {
        return getColumn(integerFields, field).getValue(vertex);
    }

    @Override
    public double getDouble(VertexAttribute attribute) {
        return AttributeValues.convertToDouble(
                attribute, graph.getVertexAttribute(attribute.index()).getLong(vertex));
    }

    @Override
    public double getDouble(Field field) {
        return Double.longBitsToDouble(getColumn(realFields, field).getAndMark(vertex));
    }

    @Override
    public void setLong(Field field, long value) {
        FieldColumn column = getColumn(integerFields, field);
        column.writeField(vertex, vertexId, column.convertToBits(value));
    }

    @Override
    public void setDouble(Field field, double value) {
        getColumn(realFields, field).writeField(vertex, vertexId, Double.doubleToLongBits(value));
    }

    @Override
    public int getTimer(Timer timer) {
        return timers[timer.index()].getTimer(vertex);
    }

    @Override
    public void setTimer(Timer timer, int dueTick) {
        if (dueTick <= tick && dueTick != 0) {
            throw createTimerError(timer, dueTick);
        }
        timers[timer.index()].setTimer(vertex, vertexId, dueTick);
    }

    @Override
    public void stayActive() {
        schedule.activateInNextTick(vertex);
    }

    @Override
    public void setWakeOnSignal(SignalType type, boolean wakes) {
        inboxes[type.index()].setWakeFlag(vertex, wakes);
    }

    @Override
    public int getSignalCount(SignalType type) {
        return inboxes[type.index()].getSignalCount(vertex);
    }

    @Override
    public long getCombined(SignalType type, int wordIndex) {
        return inboxes[type.index()].getCombined(vertex, wordIndex);
    }

    @Override
    public long getSignalWord(SignalType type, int signalIndex, int wordIndex) {
        return inboxes[type.index()].getSignalWord(vertex, signalIndex, wordIndex);
    }

    @Override
    public long getSignalSourceId(SignalType type, int signalIndex) {
        return inboxes[type.index()].getSignalSourceId(vertex, signalIndex);
    }

    @Override
    public void broadcast(SignalType type) {
        signals.getBroadcastSender(type).setBroadcast(vertex, false, 0);
    }

    @Override
    public void broadcast(SignalType type, long payload) {
        setBroadcast(type, false, payload);
    }

    @Override
    public void broadcast(SignalType type, long[] payload) {
        setBroadcast(type, false, payload);
    }

    @Override
    public void startBroadcast(SignalType type) {
        signals.getBroadcastSender(type).setBroadcast(vertex, true, 0);
    }

    @Override
    public void startBroadcast(SignalType type, long payload) {
        setBroadcast(type, true, payload);
    }

    @Override
    public void startBroadcast(SignalType type, long[] payload) {
        setBroadcast(type, true, payload);
    }

    @Override
    public void stopBroadcast(SignalType type) {
        signals.getBroadcastSender(type).stopBroadcast(vertex);
    }

    @Override
    public Edge getEdge(int edgeIndex) {
        return signals.getOutEdge(vertex, edgeIndex, tick);
    }

    @Override
    public void send(SignalType type, int edgeIndex) {
        beginSignal(type, edgeIndex, 0);
    }

    @Override
    public void send(SignalType type, int edgeIndex, long payload) {
        beginSignal(type, edgeIndex, 1).appendPayloadWord(0, payload);
    }

    @Override
    public void send(SignalType type, int edgeIndex, long[] payload) {
        EdgeSender sender = beginSignal(type, edgeIndex, payload.length);
        for (int word = 0; word < payload.length; word++) {
            sender.appendPayloadWord(word, payload[word]);
        }
    }

    @Override
    public void addToCounter(Counter counter, long delta) {
        contributions[counter.index()] += delta;
        output.addCounterDelta(vertex, counter.index(), delta);
    }

    @Override
    public long getCounter(Counter counter) {
        return view.getCounter(counter);
    }

    @Override
    public void contribute(Aggregate aggregate, long value) {
        int index = view.plan().getContributionIndex(aggregate);
        contributions[index] = aggregate.reduction().apply(contributions[index], value);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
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
    public boolean isInSample(Sample sample) {
        return view.isInSample(sample, this);
    }

    @Override
    public long getSampleSize(Sample sample) {
        return view.getSampleSize(sample);
    }

    @Override
    public long drawLong(RandomStream stream) {
        return RandomStream.drawWithKey(tickKeys[stream.index()], vertexId);
    }

    @Override
    public void emitRow(RowTable table, long... values) {
        output.appendRow(table, vertexId, values);
    }

    private void setBroadcast(SignalType type, boolean repeating, long payload) {
        BroadcastSender sender = signals.getBroadcastSender(type);
        sender.setBroadcast(vertex, repeating, 1);
        sender.setPayloadWord(vertex, 0, payload);
    }

    private void setBroadcast(SignalType type, boolean repeating, long[] payload) {
        BroadcastSender sender = signals.getBroadcastSender(type);
        sender.setBroadcast(vertex, repeating, payload.length);
        for (int word = 0; word < payload.length; word++) {
            sender.setPayloadWord(vertex, word, payload[word]);
        }
    }

    private EdgeSender beginSignal(SignalType type, int edgeIndex, int payloadWordCount) {
        if (adaptingToFork) {
            throw new IllegalStateException("adaptToFork must not call send");
        }
        EdgeSender sender = signals.getEdgeSender(type);
        sender.beginSignal(vertex, edgeIndex, payloadWordCount);
        return sender;
    }

    private static FieldColumn getColumn(@Nullable FieldColumn[] columns, Field field) {
        FieldColumn column = columns[field.index()];
        if (column == null) {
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
