package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The signals of an uncombined type that a {@link PushInbox} has received in one tick, off-heap. The source id and the
 * words of a row are stored once, as a message; a signal is a target and a message index.
 */
final class SignalLists {
    private static final long SIGNAL_BYTES = 2L * Integer.BYTES;

    /** The memory of the lists. It is needed only within one tick, so it belongs to the thread's workspace. */
    record Buffers(NativeBuffer signals, NativeBuffer messagesByTarget) {
        Buffers(NativeArena arena) {
            this(new NativeBuffer(arena), new NativeBuffer(arena));
        }
    }

    private final GraphShard graph;
    private final SignalMessages messages;
    private final SignalType type;

    /** Each target's start position in {@link Buffers#messagesByTarget}. */
    private final NativeArray starts;

    private Buffers buffers;
    private int signalCount;
    private int groupedCount;

    SignalLists(GraphShard graph, SignalType type, SignalMessages messages, NativeArena arena) {
        this.graph = graph;
        this.type = type;
        this.messages = messages;
        buffers = new Buffers(arena);
        starts = new NativeArray(graph.getVertexCount(), Integer.BYTES, arena);
    }

    void appendBatch(EdgeBatch batch) {
        if (batch.targetCount == 0) {
            return;
        }
        if (signalCount == 0) {
            buffers = Workspace.getCurrent().getTypeBuffers(type).lists();
        }
        int firstMessage = messages.appendMessages(batch.rowCount);
        long signalsAddress =
                buffers.signals.reserveBytes(Math.addExact(signalCount, batch.targetCount) * SIGNAL_BYTES);
        for (int row = 0; row < batch.rowCount; row++) {
            messages.setMessage(
                    firstMessage + row, ~(2L * batch.sources[row] + (batch.remote ? 1 : 0)), batch.words, row);
        }
        int[] rows = batch.findTargetRows();
        for (int position = 0; position < batch.targetCount; position++) {
            long signal = signalsAddress + (signalCount + position) * SIGNAL_BYTES;
            UnsafeApi.putInt(signal, batch.targets[position]);
            UnsafeApi.putInt(signal + Integer.BYTES, firstMessage + rows[position]);
        }
        signalCount += batch.targetCount;
    }

    /** Prepares {@link #groupSignals} for the {@code count} signals of a slot that has not been grouped in this tick. */
    void reserveSlot(int slot, int count) {
        starts.ensureAllocated();
        groupedCount += count;
        UnsafeApi.putInt(starts.getAddress(slot), groupedCount);
    }

    /** Groups the signals for {@code slots} by a counting sort. */
    void groupSignals(IndexSet slots) {
        if (signalCount == 0) {
            return;
        }
        long outputAddress = buffers.messagesByTarget.reserveBytes((long) groupedCount * Integer.BYTES);
        for (int index = signalCount - 1; index >= 0; index--) {
            long signal = buffers.signals.getAddress() + index * SIGNAL_BYTES;
            if (!slots.contains(UnsafeApi.getInt(signal))) {
                continue;
            }
            int message = UnsafeApi.getInt(signal + Integer.BYTES);
            resolveSourceId(message);
            long startAddress = starts.getAddress(UnsafeApi.getInt(signal));
            int position = Objects.checkIndex(UnsafeApi.getInt(startAddress) - 1, groupedCount);
            UnsafeApi.putInt(startAddress, position);
            UnsafeApi.putInt(outputAddress + (long) position * Integer.BYTES, message);
        }
        signalCount = 0;
        buffers.signals.trimCapacity(SignalMessages.RETAINED_BYTES);
    }

    /** Stores the messages of {@code slot} in {@code output[start..end)}. */
    void listMessages(int slot, int[] output, int start, int end) {
        // After a bit flip in a set of vertices, the slot may not have been grouped.
        int first = Objects.checkFromIndexSize(UnsafeApi.getInt(starts.getAddress(slot)), end - start, groupedCount);
        long address = buffers.messagesByTarget.getAddress() + (long) (first - start) * Integer.BYTES;
        for (int position = start; position < end; position++) {
            output[position] = Objects.checkIndex(
                    UnsafeApi.getInt(address + (long) position * Integer.BYTES), messages.getMessageCount());
        }
    }

    void clear() {
        if (groupedCount > 0) {
            buffers.messagesByTarget.trimCapacity(SignalMessages.RETAINED_BYTES);
        }
        signalCount = 0;
        groupedCount = 0;
    }

    /** Replaces a message's negative encoding of its source vertex or group, since most are never read. */
    private void resolveSourceId(int message) {
        long encoded = ~messages.getSourceId(message);
        if (encoded >= 0) {
            int source = (int) (encoded / 2);
            messages.setSourceId(
                    message, encoded % 2 == 1 ? graph.getGroupSourceId(source) : graph.getVertexId(source));
        }
    }
}
