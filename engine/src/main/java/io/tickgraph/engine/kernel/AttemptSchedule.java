package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;

import io.tickgraph.api.event.AttemptProcess;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * Keeps the pending attempts of a shard equal to what its fields imply. They are derived state: a capture omits them, and a
 * new executor derives them in its first tick.
 */
final class AttemptSchedule {
    /** Segments get shorter above half of this, and have one tick above it. */
    static final int MAX_BYTES_PER_VERTEX = 32;

    /** Covers the partly filled chunks. */
    private static final int MAX_FIXED_BYTES = 16 << 10;

    private static final int MAX_RECORD_BYTES = 16;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final Windows windows = new Windows();
        final long[] states = new long[Windows.MAX_ROW_COUNT];
        final IndexList senders = new IndexList();
        final WordList records = new WordList();
    }

    private final GraphShard graph;
    private final PersonColumns columns;
    private final AttemptProcess process;
    private final AttemptSource source;

    /** The senders whose next segment starts in a tick. */
    private final RecordCalendar refills;

    /** 1 once the attempts have been derived. */
    private final CheckedLong derived = new CheckedLong();

    /** The first tick in which an attempt may be sent or drawn, after the last finished one. */
    private final CheckedLong nextTick = new CheckedLong();

    /**
     * The tick after the last dense window of the finished ticks. The shard stays awake until then, because its segments depend
     * on the calendar's size, which a restore does not reproduce.
     */
    private final CheckedLong endTick = new CheckedLong();

    /** The same for the windows of the unfinished tick. */
    private final CheckedLong pendingEndTick = new CheckedLong();

    AttemptSchedule(
            GraphShard graph,
            PersonColumns columns,
            AttemptProcess process,
            AttemptSource source,
            ShardState state,
            NativeArena arena) {
        this.graph = graph;
        this.columns = columns;
        this.process = process;
        this.source = source;
        refills = new RecordCalendar(1, arena);
        nextTick.set(TickResult.NEVER);
        state.addCheckedState("tick of the next attempt", nextTick);
        state.addCheckedState("refills of attempts", refills);
        state.addCheckedState("derivation of attempts", derived);
        state.addCheckedState("end of the dense windows", endTick);
        state.addCheckedState("end of the new dense windows", pendingEndTick);
    }

    boolean isDerived() {
        return derived.get() != 0;
    }

    /** Schedules the periods that the ascending {@code vertices[0..count)} begin in {@code tick}. */
    void startPeriods(int[] vertices, int count, int tick) {
        if (isDerived()) {
            scheduleSenders(vertices, count, tick);
        }
    }

    /** Like {@link #startPeriods} for at most one block of tabulated changes, and writes their first tick. */
    void beginPeriods(int[] vertices, int count, int tick) {
        if (count == 0) {
            return;
        }
        Windows windows = SCRATCH.get().windows;
        System.arraycopy(vertices, 0, windows.vertices, 0, count);
        windows.beginWindows(graph, columns, process.stream(), count, tick);
        if (isDerived()) {
            scheduleWindows(windows, count, tick);
        }
    }

    void cancelPeriods(IndexSet senders) {
        source.cancelAttempts(senders);
        refills.removeRecords(senders, SCRATCH.get().records);
    }

    /** Undoes all calls of {@link #beginPeriods} since the last finished tick. They concerned only {@code senders}. */
    void rollBackPeriods(IndexSet senders) {
        cancelPeriods(senders);
        pendingEndTick.set(0);
    }

    /** Follows the last update of {@code tick}. */
    void sendAttempts(int tick) {
        Scratch scratch = SCRATCH.get();
        if (isDerived()) {
            listRefills(tick, scratch);
        } else {
            listContagious(scratch);
            derived.set(1);
        }
        scheduleSenders(scratch.senders.getValues(), scratch.senders.getSize(), tick);
        source.sendAttempts(tick);
        endTick.set(Math.max(endTick.get(), pendingEndTick.get()));
        nextTick.set(tick < endTick.get() ? tick + 1 : Math.min(source.findNextTick(tick), refills.findNextTick(tick)));
    }

    int getNextTick() {
        return (int) nextTick.get();
    }

    void writeState(ByteWriter output) {
        output.writeVarint(nextTick.get());
        output.writeVarint(endTick.get());
    }

    long hashState() {
        return Checksums.extendHash(nextTick.get(), endTick.get());
    }

    void restoreState(ByteReader input) {
        nextTick.set(input.readCount());
        endTick.set(input.readCount());
    }

    private void listRefills(int tick, Scratch scratch) {
        refills.drainWords(tick, scratch.records);
        int count = scratch.records.getSize();
        int[] senders = scratch.senders.resize(count);
        for (int index = 0; index < count; index++) {
            senders[index] = RecordCalendar.decodeVertex(scratch.records.getWords()[index]);
        }
        Arrays.sort(senders, 0, count);
    }

    private void listContagious(Scratch scratch) {
        int count = 0;
        scratch.senders.resize(0);
        for (int first = 0; first < graph.getVertexCount(); first += Windows.MAX_ROW_COUNT) {
            int length = Math.min(Windows.MAX_ROW_COUNT, graph.getVertexCount() - first);
            columns.state().markAccessed(first, first + length);
            columns.state().getAll(first, length, scratch.states);
            int[] senders = scratch.senders.resize(count + length);
            for (int row = 0; row < length; row++) {
                senders[count] = first + row;
                count += (int) process.contagiousFlags()[(int) scratch.states[row]];
            }
        }
        scratch.senders.resize(count);
    }

    private void scheduleSenders(int[] vertices, int count, int tick) {
        Windows windows = SCRATCH.get().windows;
        for (int first = 0; first < count; first += Windows.MAX_ROW_COUNT) {
            int rowCount = Math.min(Windows.MAX_ROW_COUNT, count - first);
            System.arraycopy(vertices, first, windows.vertices, 0, rowCount);
            windows.loadWindows(graph, columns, process.stream(), rowCount, tick);
            scheduleWindows(windows, rowCount, tick);
        }
    }

    private void scheduleWindows(Windows windows, int count, int tick) {
        long maxBytes = MAX_FIXED_BYTES + (long) MAX_BYTES_PER_VERTEX * graph.getVertexCount();
        windows.maxSegmentTicks =
                Math.clamp(2L * WINDOW_TICKS * (maxBytes - source.getSizeBytes()) / maxBytes, 1, WINDOW_TICKS);
        windows.spareAttemptCount = (double) (maxBytes - source.getSizeBytes()) / MAX_RECORD_BYTES;
        source.scheduleAttempts(windows, count, tick);
        pendingEndTick.set(Math.max(pendingEndTick.get(), Math.min(windows.denseEndTick, TickResult.NEVER)));
        refills.addWords(windows.refillWords, windows.refillCount);
    }
}
