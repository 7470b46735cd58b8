package io.tickgraph.api;

/**
 * One vertex during one tick. A violated precondition, such as a value outside the range of its field or payload,
 * throws an unchecked exception and fails the run.
 */
public interface Vertex extends VertexState, TickView {

    /** Sets an integer field to a value in the range of its type, or an enumeration to the index of a label. */
    void setLong(Field field, long value);

    default int getInt(Field field) {
        return Math.toIntExact(getLong(field));
    }

    void setDouble(Field field, double value);

    /** Replaces the value of {@code timer}. {@code dueTick} is later than the current tick, or 0 to cancel. */
    void setTimer(Timer timer, int dueTick);

    /** Requests an update in the next tick. */
    void stayActive();

    /**
     * Declares that before {@code dueTick}, an update has no effect if its only cause is that {@link
     * TriggerRule.Wake#WHILE_ACTIVE} triggers which are active now remain active. An engine may skip such updates, but
     * need not. The next update of this vertex cancels the declaration.
     */
    default void deferTriggerWakes(int dueTick) {}

    /**
     * Sets whether signals of {@code type} wake this vertex from now on; initially they do. Signals that do not wake it
     * are still counted, and are visible if it is updated in their tick of delivery for another reason (unless
     * {@link SignalType#wakingOnly} or {@link RandomWake#dropsUnlessWoken}). They are never kept for a later tick.
     */
    void setWakeOnSignal(SignalType type, boolean wakes);

    /** Returns the number of signals delivered in this tick, before combining and without the dropped ones. */
    int getSignalCount(SignalType type);

    /** Returns the reduction of one word of a combined type; {@link Reduction#getIdentity} if no signal set it. */
    long getCombined(SignalType type, int wordIndex);

    /**
     * Returns a word of a signal of an uncombined type. Signals are in ascending order of source id, then of word 0,
     * word 1 and so on as signed numbers.
     */
    long getSignalWord(SignalType type, int signalIndex, int wordIndex);

    /** Returns the sender of a signal of an uncombined type. */
    long getSignalSourceId(SignalType type, int signalIndex);

    /**
     * Sends a signal without payload along every outgoing edge, in this tick only. A vertex has one broadcast per type,
     * which is sent at the end of the tick: the last call of {@code broadcast}, {@code startBroadcast} or
     * {@code stopBroadcast} replaces any earlier one, including a repeating broadcast from an earlier tick.
     */
    void broadcast(SignalType type);

    /** Like {@link #broadcast(SignalType)}, for a payload of exactly one word. */
    void broadcast(SignalType type, long payload);

    /** Like {@link #broadcast(SignalType)}; copies exactly {@link SignalType#getPayloadWordCount} words. */
    void broadcast(SignalType type, long[] payload);

    /** Broadcasts in this and every later tick, without waking the vertex, until replaced or stopped. */
    void startBroadcast(SignalType type);

    void startBroadcast(SignalType type, long payload);

    void startBroadcast(SignalType type, long[] payload);

    /** Cancels the broadcast of {@code type}, if any, with effect from this tick. */
    void stopBroadcast(SignalType type);

    /**
     * Returns outgoing edge {@code edgeIndex} in {@code 0..getOutDegree()-1}, valid until the next call. Edges are in
     * ascending order of target id; parallel edges are in the graph's canonical order of their attribute values.
     */
    Edge getEdge(int edgeIndex);

    /** Sends a signal of a {@link SignalType#perEdge} type along one edge, at most once per type, edge and tick. */
    void send(SignalType type, int edgeIndex);

    void send(SignalType type, int edgeIndex, long payload);

    void send(SignalType type, int edgeIndex, long[] payload);

    /** Adds {@code delta} to a counter, modulo 2^64, and to this vertex's group in each {@link CounterTable} of it. */
    void addToCounter(Counter counter, long delta);

    /** Returns the value of a counter after the previous tick; 0 in tick 0. */
    long getCounter(Counter counter);

    /** Contributes to the value that {@link #getAggregate} returns in the next tick. */
    void contribute(Aggregate aggregate, long value);

    /** Returns the first tick since which {@code trigger} has been active without interruption; -1 if inactive. */
    int getActivationTick(Trigger trigger);

    /** Returns whether {@code trigger} was active in the previous tick, in which the delivered signals were sent. */
    boolean wasActive(Trigger trigger);

    /** Adds {@code delta} to a measure of {@code group}, which is in {@code 0..GroupTrigger.GROUP_COUNT-1}. */
    void addToGroup(GroupTrigger trigger, long group, GroupTrigger.Measure measure, long delta);

    ActiveGroups getActiveGroups(GroupTrigger trigger);

    /** Returns whether {@code selection} has selected this vertex for this tick. */
    boolean isSelected(Selection selection);

    boolean isInSample(Sample sample);

    /** Returns the number of vertices in {@code sample}, which is less than its count if too few match. */
    long getSampleSize(Sample sample);

    /** Returns the first group of {@code census} that has no vertex, or -1 if each has one. */
    int findEmptyGroup(Census census);

    /** Returns {@code drawLong(stream, 0)}. Repeated calls in one tick return the same value. */
    default long drawLong(RandomStream stream) {
        return drawLong(stream, 0);
    }

    /** Returns 64 random bits, independent for each seed, stream, vertex id, tick and {@code drawIndex}. */
    default long drawLong(RandomStream stream, int drawIndex) {
        return stream.draw(getId(), getTick(), drawIndex);
    }

    /** Returns {@link #drawLong(RandomStream)} as a uniform value in [0, 1). */
    default double drawDouble(RandomStream stream) {
        return RandomStream.toUnitInterval(drawLong(stream));
    }

    default double drawDouble(RandomStream stream, int drawIndex) {
        return RandomStream.toUnitInterval(drawLong(stream, drawIndex));
    }

    /** Appends a row with one value per {@link RowTable#columns} element; see {@link Column} for the encoding. */
    void emitRow(RowTable table, long... values);
}
