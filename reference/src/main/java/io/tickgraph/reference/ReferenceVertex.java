package io.tickgraph.reference;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Census;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Edge;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.Vertex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/** The {@link Vertex} that one task passes to the model during one tick. It visits each vertex at most once. */
final class ReferenceVertex extends GraphCursor implements Vertex {
    private static final long[] NO_PAYLOAD = {};

    private record ReceivedSignals(int vertex, long[][] signals) {}

    private record UsedEdges(int vertex, BitSet edgeIndexes) {}

    private final RunState state;
    private final TickValues tickValues;
    private final int rangeIndex;
    private final boolean adaptsToFork;
    private final TickEffects effects;
    private final EdgeCursor readEdge;
    private final ReceivedSignals[] receivedByType;
    private final UsedEdges[] usedEdgesByType;

    ReferenceVertex(RunState state, int rangeIndex, TickEffects effects, boolean adaptsToFork) {
        super(state.graph());
        this.state = state;
        this.rangeIndex = rangeIndex;
        this.effects = effects;
        this.adaptsToFork = adaptsToFork;
        tickValues = state.globals().getTickValues();
        receivedByType = new ReceivedSignals[state.channels().length];
        Arrays.fill(receivedByType, new ReceivedSignals(-1, new long[0][]));
        usedEdgesByType = new UsedEdges[state.channels().length];
        Arrays.fill(usedEdgesByType, new UsedEdges(-1, new BitSet()));
        readEdge = new EdgeCursor(this, tickValues);
    }

    @Override
    public long getLong(Field field) {
        checkFieldKind(field, false);
        return extendBits(field.type(), state.fields()[field.index()].getBits(getVertex()));
    }

    @Override
    public void setLong(Field field, long value) {
        checkFieldKind(field, false);
        int labelCount = field.labels().size();
        if (extendBits(field.type(), value) != value || (labelCount > 0 && value >= labelCount)) {
            throw new IllegalArgumentException("value=" + value + " is out of range for field '" + field.name() + "'");
        }
        writeField(field.index(), value);
    }

    @Override
    public double getDouble(Field field) {
        checkFieldKind(field, true);
        return Double.longBitsToDouble(state.fields()[field.index()].getBits(getVertex()));
    }

    @Override
    public void setDouble(Field field, double value) {
        checkFieldKind(field, true);
        writeField(field.index(), Double.doubleToLongBits(value));
    }

    @Override
    public int getTimer(Timer timer) {
        return state.timers()[timer.index()].getInt(getVertex());
    }

    @Override
    public void setTimer(Timer timer, int dueTick) {
        if (dueTick != 0 && dueTick <= getTick()) {
            throw new IllegalArgumentException(
                    "Timer '" + timer.name() + "' requires dueTick=0 or dueTick > " + getTick() + ", found " + dueTick);
        }
        if (timer.isDerived()) {
            state.timers()[timer.index()].setBits(getVertex(), dueTick);
        } else {
            writeField(timer.fieldIndex(), dueTick);
        }
    }

    @Override
    public void stayActive() {
        state.wakeRequests()[(getTick() + 1) % 2][getVertex()] = 1;
    }

    @Override
    public void setWakeOnSignal(SignalType type, boolean wakes) {
        getChannel(type).setWakeFlag(getVertex(), wakes);
    }

    @Override
    public int getSignalCount(SignalType type) {
        return getChannel(type).getSignalCount(getVertex());
    }

    @Override
    public long getCombined(SignalType type, int wordIndex) {
        checkSignalKind(type, true);
        return getSignalCount(type) == 0
                ? type.combiners().get(wordIndex).reduction().getIdentity()
                : getChannel(type).getInbox().getCombined(getVertex(), wordIndex);
    }

    @Override
    public long getSignalWord(SignalType type, int signalIndex, int wordIndex) {
        return getSignal(type, signalIndex)[1 + Objects.checkIndex(wordIndex, type.wordCount())];
    }

    @Override
    public long getSignalSourceId(SignalType type, int signalIndex) {
        return getSignal(type, signalIndex)[0];
    }

    @Override
    public void broadcast(SignalType type) {
        broadcast(type, NO_PAYLOAD);
    }

    @Override
    public void broadcast(SignalType type, long payload) {
        broadcast(type, new long[] {payload});
    }

    @Override
    public void broadcast(SignalType type, long[] payload) {
        getChannel(type).getOutbox().setBroadcast(getVertex(), Outbox.SINGLE_BROADCAST, payload);
    }

    @Override
    public void startBroadcast(SignalType type) {
        startBroadcast(type, NO_PAYLOAD);
    }

    @Override
    public void startBroadcast(SignalType type, long payload) {
        startBroadcast(type, new long[] {payload});
    }

    @Override
    public void startBroadcast(SignalType type, long[] payload) {
        getChannel(type).getOutbox().setBroadcast(getVertex(), Outbox.REPEATING_BROADCAST, payload);
    }

    @Override
    public void stopBroadcast(SignalType type) {
        getChannel(type).getOutbox().stopBroadcast(getVertex());
    }

    @Override
    public Edge getEdge(int edgeIndex) {
        readEdge.selectEdge(edgeIndex);
        return readEdge;
    }

    @Override
    public void send(SignalType type, int edgeIndex) {
        send(type, edgeIndex, NO_PAYLOAD);
    }

    @Override
    public void send(SignalType type, int edgeIndex, long payload) {
        send(type, edgeIndex, new long[] {payload});
    }

    @Override
    public void send(SignalType type, int edgeIndex, long[] payload) {
        if (adaptsToFork) {
            throw new IllegalStateException("adaptToFork must not call send");
        }
        Objects.checkIndex(edgeIndex, getOutDegree());
        if (usedEdgesByType[type.index()].vertex() != getVertex()) {
            usedEdgesByType[type.index()] = new UsedEdges(getVertex(), new BitSet());
        }
        BitSet usedEdges = usedEdgesByType[type.index()].edgeIndexes();
        if (usedEdges.get(edgeIndex)) {
            throw new IllegalStateException(
                    "Signal type '" + type.name() + "' was already sent on edgeIndex=" + edgeIndex + " in this tick");
        }
        getChannel(type).getOutbox().sendOnEdge(rangeIndex, getVertex(), edgeIndex, payload);
        usedEdges.set(edgeIndex);
    }

    @Override
    public void addToCounter(Counter counter, long delta) {
        effects.addToCounter(this, counter, delta);
    }

    @Override
    public long getCounter(Counter counter) {
        return state.globals().getCounter(counter);
    }

    @Override
    public void contribute(Aggregate aggregate, long value) {
        effects.addContribution(aggregate, value);
    }

    @Override
    public int getActivationTick(Trigger trigger) {
        return tickValues.activationTicks()[trigger.index()];
    }

    @Override
    public boolean wasActive(Trigger trigger) {
        return state.globals().wasActive(trigger);
    }

    @Override
    public void addToGroup(GroupTrigger trigger, long group, GroupTrigger.Measure measure, long delta) {
        state.globals().getGroups(trigger).addDelta(trigger.checkGroup(group), measure, delta);
    }

    @Override
    public ActiveGroups getActiveGroups(GroupTrigger trigger) {
        return state.globals().getGroups(trigger).getActiveGroups();
    }

    @Override
    public boolean isSelected(Selection selection) {
        return state.globals().getSelectedVertices().get(selection.index()).get(getVertex());
    }

    @Override
    public boolean isInSample(Sample sample) {
        return state.samples()[sample.index()].containsVertex(sample, this);
    }

    @Override
    public int findEmptyGroup(Census census) {
        return state.firstEmptyGroups()[census.index()];
    }

    @Override
    public long getSampleSize(Sample sample) {
        return state.samples()[sample.index()].size();
    }

    @Override
    public void emitRow(RowTable table, long... values) {
        effects.addRow(table, getId(), values);
    }

    @Override
    public int getTick() {
        return tickValues.getTick();
    }

    @Override
    public boolean isActive(Trigger trigger) {
        return tickValues.isActive(trigger);
    }

    @Override
    public long getAggregate(Aggregate aggregate) {
        return tickValues.getAggregate(aggregate);
    }

    private void writeField(int fieldIndex, long value) {
        BitsColumn column = state.fields()[fieldIndex];
        long oldTerm = RunState.hashField(getId(), fieldIndex, column.getBits(getVertex()));
        column.setBits(getVertex(), value);
        effects.addToDigest(RunState.hashField(getId(), fieldIndex, column.getBits(getVertex())) - oldTerm);
    }

    private Channel getChannel(SignalType type) {
        return state.channels()[type.index()];
    }

    private long[] getSignal(SignalType type, int signalIndex) {
        checkSignalKind(type, false);
        Objects.checkIndex(signalIndex, getSignalCount(type));
        if (receivedByType[type.index()].vertex() != getVertex()) {
            receivedByType[type.index()] =
                    new ReceivedSignals(getVertex(), getChannel(type).getInbox().listSignals(getVertex()));
        }
        return receivedByType[type.index()].signals()[signalIndex];
    }

    /** Truncates {@code bits} to the size of {@code type}, then extends them according to its signedness. */
    private static long extendBits(FieldType type, long bits) {
        int shift = Long.SIZE - Byte.SIZE * type.getSizeBytes();
        return type.isSigned() ? (bits << shift) >> shift : (bits << shift) >>> shift;
    }

    private static void checkFieldKind(Field field, boolean isDouble) {
        if ((field.type() == FieldType.DOUBLE) != isDouble) {
            throw new IllegalArgumentException("Field '" + field.name() + "' has type " + field.type()
                    + " and cannot be accessed as " + (isDouble ? "a double" : "an integer"));
        }
    }

    private static void checkSignalKind(SignalType type, boolean combined) {
        if (type.combined() != combined) {
            throw new IllegalArgumentException("Signal type '" + type.name() + "' must be read with "
                    + (type.combined() ? "getCombined" : "getSignalWord"));
        }
    }
}
