package io.tickgraph.engine.signal;

import io.tickgraph.api.BlockSignals;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The signals of one type that the vertices of a shard receive, and the vertices' wake flags. A recipient's words are
 * stored at its <b>slot</b>, which a subclass assigns.
 */
public abstract sealed class Inbox permits PushInbox, PullInbox {
    static final int NO_SLOT = -1;

    final SignalType type;
    final GraphShard graph;
    final WakeFlags flags;
    final @Nullable WakeFilter wakeFilter;

    /** Per vertex, the sum of what each of its signals adds, which is at least 1. */
    final SignalCounts counts;

    final CombinedWords words;
    final SignalMessages messages;

    /** Includes the signals that an edge function or a wake flag drops. */
    final CheckedLong signalCount;

    /** Whether there are signals that model code may read. */
    private boolean open;

    // While they are not 0, these fields replace a dozen dependent loads in each read; see enableDirectReads.
    private long directCountsAddress;
    private long directSumsAddress;
    private int directSumCount;

    /** With a {@link RandomWake}, a vertex's wake probability is at most its count times {@code unitsPerCount}. */
    Inbox(SignalProgram.Plan plan, int unitsPerCount, ShardTopology topology, NativeArena arena, CheckedParts parts) {
        type = plan.type();
        graph = topology.getGraph();
        int vertexCount = graph.getVertexCount();
        flags = new WakeFlags(vertexCount, parts);
        counts = parts.addPart(new SignalCounts(vertexCount, arena, parts));
        words = parts.addPart(new CombinedWords(type.combiners(), topology.getMaxDegree(), counts, arena));
        messages = new SignalMessages(type);
        signalCount = parts.addPart(new CheckedLong());
        wakeFilter = type.randomWake() == null
                ? null
                : new WakeFilter(plan, graph, counts, unitsPerCount, flags.getNonWaking(), arena, parts);
    }

    public final void setWakeFlag(int vertex, boolean wakes) {
        flags.setFlag(vertex, wakes);
    }

    public final int getSignalCount(int vertex) {
        if (directCountsAddress != 0 && !type.wakingOnly()) {
            return Byte.toUnsignedInt(UnsafeApi.getByte(directCountsAddress + vertex));
        }
        return isVisible(vertex) ? countSignals(vertex) : 0;
    }

    public final long getCombined(int vertex, int wordIndex) {
        if (wordIndex >= 0 && wordIndex < directSumCount) {
            return UnsafeApi.getLong(directSumsAddress + ((long) vertex * directSumCount + wordIndex) * Long.BYTES);
        }
        checkCombined(true);
        return words.getCombined(getSignalCount(vertex) > 0 ? getSlot(vertex) : NO_SLOT, wordIndex);
    }

    public final long getSignalWord(int vertex, int signalIndex, int wordIndex) {
        return getElement(vertex, signalIndex, Objects.checkIndex(wordIndex, type.wordCount()) + 1);
    }

    public final long getSignalSourceId(int vertex, int signalIndex) {
        return getElement(vertex, signalIndex, 0);
    }

    /** Calls {@link #setWakeFlag} for the first {@code count} of the ascending {@code vertices}. */
    public final void setWakeFlags(int[] vertices, int count, long[] conditions) {
        flags.setFlags(vertices, count, conditions);
    }

    /** Stores {@link #getSignalCount} of the first {@code count} of the ascending {@code vertices}. */
    public final void readSignalCounts(int[] vertices, int count, long[] output) {
        if (!open) {
            Arrays.fill(output, 0, count, 0);
            return;
        }
        if (!(this instanceof PushInbox)) {
            for (int row = 0; row < count; row++) {
                output[row] = getSignalCount(vertices[row]);
            }
            return;
        }
        counts.readCounts(vertices, count, output);
        if (type.wakingOnly()) {
            IndexSet nonWaking = flags.getNonWaking();
            for (int row = 0; row < count; row++) {
                output[row] &= nonWaking.getBit(vertices[row]) - 1;
            }
        }
    }

    public final void readCombined(int[] vertices, int count, int wordIndex, long[] output) {
        if (wordIndex >= 0 && wordIndex < directSumCount) {
            long address = directSumsAddress + (long) wordIndex * Long.BYTES;
            long strideBytes = (long) directSumCount * Long.BYTES;
            for (int row = 0; row < count; row++) {
                output[row] = UnsafeApi.getLong(address + vertices[row] * strideBytes);
            }
            return;
        }
        for (int row = 0; row < count; row++) {
            output[row] = getCombined(vertices[row], wordIndex);
        }
    }

    public final BlockSignals readSignals(int[] vertices, int count) {
        return messages.readSignals(this, vertices, count);
    }

    /** Returns the number of signals of a vertex that may read them. */
    abstract int countSignals(int vertex);

    /** Returns the slot of a vertex for which {@link #countSignals} has returned a positive number. */
    abstract int getSlot(int vertex);

    /**
     * Stores the messages of a vertex in {@code output[start..end)}, whose length is its positive signal count. Returns
     * whether they are known to be sorted.
     */
    final boolean listMessages(int vertex, int[] output, int start, int end) {
        checkCombined(false);
        return listSlotMessages(getSlot(vertex), output, start, end);
    }

    abstract boolean listSlotMessages(int slot, int[] output, int start, int end);

    /** Sets the tick that an edge function sees. */
    abstract void setSendingTick(TickView sendingTick);

    abstract void setMaxDryRunCount(int count);

    /** Adds ({@code sign} 1) or removes (-1) the signals of {@code workspace.edges}, whose words are payloads. */
    abstract void applyEdges(int sign, Workspace workspace);

    /**
     * Returns whether the signals of each row do nothing but add one number to their targets' counts. If so, it stores
     * {@code sign} times that number in {@code addends}. The edges of {@code batch} are not loaded.
     */
    abstract boolean computeRowAddends(EdgeBatch batch, int sign, int[] addends);

    /** Does the part of {@link #wakeRecipients} that later changes of a few broadcasts do not invalidate. */
    final void prepareWakes(int tick) {
        if (wakeFilter != null) {
            wakeFilter.prepareDraws(tick, signalCount.get());
        }
    }

    /** Does optional work before the sections of the next tick arrive. */
    void prepareSections() {}

    /** Adds the vertices that the signals wake to {@code activeVertices}. There is at least one signal. */
    abstract void addWokenVertices(int tick, IndexSet activeVertices, Workspace workspace);

    /** Like {@link #applyEdges}, and counts the signals. */
    final void deliverEdges(int sign, Workspace workspace) {
        signalCount.add((long) sign * workspace.edges.targetCount);
        applyEdges(sign, workspace);
    }

    /** Like {@link #deliverEdges}, for broadcasts whose edges are not loaded yet. */
    void deliverRows(int sign, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        int[] addends = workspace.positions.resize(batch.rowCount);
        if (batch.remote || !counts.isDense() || !computeRowAddends(batch, sign, addends)) {
            batch.loadEdges(graph);
            deliverEdges(sign, workspace);
        } else {
            batch.locateLocalEdges(graph, SignalCounts.ROW_SURPLUS_BYTES);
            signalCount.add((long) sign * batch.targetCount);
            counts.addToRows(batch, addends); // Local signals precede the wake draws.
        }
    }

    /** Adds a signal that has no effect but {@code addend} to each of {@code targets}, or removes it if that is negative. */
    final void addToCounts(IndexList targets, int addend) {
        signalCount.add((long) Integer.signum(addend) * targets.getSize());
        counts.addToAll(targets.getValues(), targets.getSize(), addend);
        repeatDraws(targets.getValues(), targets.getSize(), addend);
    }

    /** Prefetches what {@code changeCount} scattered signals would read most of anyway. */
    final void prefetchRecipients(int changeCount) {
        counts.prefetchIfDense(changeCount);
        if (wakeFilter != null) {
            flags.getNonWaking().prefetchIfDense(changeCount);
        }
    }

    /** Must follow a change with {@code sign} of the counts of {@code targets[0..count)}. */
    final void repeatDraws(int[] targets, int count, int sign) {
        if (wakeFilter != null && sign > 0) {
            wakeFilter.addCandidates(targets, count);
        }
    }

    /** Adds all of {@code broadcasts}. */
    final void deliverSenders(Broadcasts broadcasts, Workspace workspace) {
        broadcasts.sources().listMembers(workspace.sources);
        for (int first = 0; first < workspace.sources.getSize(); first += workspace.edges.rowCount) {
            workspace.edges.selectSources(broadcasts, workspace.sources, first);
            deliverRows(1, workspace);
        }
    }

    /** Adds ({@code sign} 1) or removes (-1) the signals of a block of incoming groups, with their payloads in {@code broadcasts}. */
    void deliverGroups(IndexList groups, int sign, Broadcasts broadcasts, Workspace workspace) {
        workspace.edges.selectSources(broadcasts, groups, 0);
        deliverRows(sign, workspace);
    }

    /** Adds the rows of {@code workspace.edges}, which are incoming groups that broadcast in this tick only. */
    void deliverOnceGroups(Workspace workspace) {
        deliverRows(1, workspace);
    }

    /** Must follow the last change of a tick's delivery. Returns the number of signals. */
    long finishDelivery(Workspace workspace) {
        return signalCount.get();
    }

    /** Removes all signals. It runs just before a delivery, which then finds the memory in the cache. */
    void clearSignals(Workspace workspace) {
        counts.clearCounts();
        signalCount.set(0);
        if (wakeFilter != null) {
            wakeFilter.discardDraws();
        }
    }

    /** Adds the vertices that the signals wake to {@code activeVertices}, and makes the signals readable. */
    final void wakeRecipients(int tick, IndexSet activeVertices, Workspace workspace) {
        if (signalCount.get() > 0) {
            open = true;
            messages.clearSelection(); // A vertex may have looked for its signals in adaptToFork.
            counts.markRead();
            addWokenVertices(tick, activeVertices, workspace);
        }
    }

    /** Prefetches the signals of {@code vertices[start..end)}. Requires {@link #isOpen}. */
    void prefetchVertices(int[] vertices, int start, int end) {}

    /** Makes the individual signals readable for {@code activeVertices}, which must be final. */
    abstract void setReaders(IndexSet activeVertices, Workspace workspace);

    /** Ends the visibility of the signals and applies the tick's changes of wake flags. */
    void finishTick() {
        closeInbox();
        messages.clear();
        flags.applyChanges();
    }

    /** Lets model code read counts and 64-bit sums without checks, if every vertex is its own slot. */
    final void enableDirectReads() {
        if (counts.isDense()) {
            directCountsAddress = counts.getCarriers().isEmpty() ? counts.getAddress(0) : 0;
            directSumsAddress = type.wakingOnly() ? 0 : words.findWideSums();
            directSumCount = directSumsAddress == 0 ? 0 : type.wordCount();
        }
    }

    /** Makes the signals invisible. Each tick starts with this, so that none of these fields is kept state. */
    final void closeInbox() {
        open = false;
        directCountsAddress = 0;
        directSumCount = 0;
    }

    final boolean isOpen() {
        return open;
    }

    /** Returns whether {@code vertex} may read the signals that were sent to it. */
    final boolean isVisible(int vertex) {
        return open && !(type.wakingOnly() && flags.getNonWaking().contains(vertex));
    }

    private long getElement(int vertex, int signalIndex, int elementIndex) {
        if (!messages.isSelected(vertex)) {
            selectVertex(vertex);
        }
        return messages.getElement(signalIndex, elementIndex);
    }

    private void selectVertex(int vertex) {
        checkCombined(false);
        messages.selectVertex(this, vertex);
    }

    private void checkCombined(boolean expected) {
        if (type.combined() != expected) {
            throw createKindError();
        }
    }

    private IllegalArgumentException createKindError() {
        return new IllegalArgumentException("Signal type '" + type.name() + "' is "
                + (type.combined() ? "combined; use getCombined" : "uncombined; use getSignalWord"));
    }
}
