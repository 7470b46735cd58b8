package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The individual signals of an uncombined type in one tick, off-heap. The source id and the words of a row are stored
 * once, as a message; a signal is a target and a message index. A vertex's signals are sorted when it first reads one.
 */
final class SignalLists {
    private static final long SIGNAL_BYTES = 2L * Integer.BYTES;
    private static final long RETAINED_BYTES = 8 << 20;

    /** The memory of the lists. It is needed only within one tick, so it belongs to the thread's workspace. */
    record Buffers(NativeBuffer messages, NativeBuffer signals, NativeBuffer messagesByTarget) {
        Buffers(NativeArena arena) {
            this(new NativeBuffer(arena), new NativeBuffer(arena), new NativeBuffer(arena));
        }
    }

    private final GraphShard graph;
    private final int wordCount;
    private final long messageBytes;
    private final IntComparator messageOrder = this::compareMessages;
    private final SignalType type;

    /** Each target's start position in {@link Buffers#messagesByTarget}. */
    private final NativeArray starts;

    private Buffers buffers;
    private int messageCount;
    private int signalCount;
    private int groupedCount;
    private int selectedVertex = -1;
    private int selectedCount;
    private int[] sortedMessages = IntArrays.EMPTY_ARRAY;
    private int[] sortBuffer = IntArrays.EMPTY_ARRAY;

    SignalLists(GraphShard graph, SignalType type, NativeArena arena) {
        this.graph = graph;
        this.type = type;
        wordCount = type.wordCount();
        messageBytes = (wordCount + 1L) * Long.BYTES;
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
        buffers.messages.reserveBytes(Math.addExact(messageCount, batch.rowCount) * messageBytes);
        long signalsAddress =
                buffers.signals.reserveBytes(Math.addExact(signalCount, batch.targetCount) * SIGNAL_BYTES);
        for (int row = 0; row < batch.rowCount; row++) {
            int message = messageCount++;
            UnsafeApi.putLong(getElementAddress(message, 0), ~(2L * batch.sources[row] + (batch.remote ? 1 : 0)));
            for (int word = 0; word < wordCount; word++) {
                UnsafeApi.putLong(getElementAddress(message, word + 1), batch.words[row * wordCount + word]);
            }
        }
        int[] rows = batch.findTargetRows();
        int firstMessage = messageCount - batch.rowCount;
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

    /** Groups the signals that were appended since the last call by a counting sort, if they are for {@code slots} (null for all). */
    void groupSignals(@Nullable IndexSet slots) {
        if (signalCount == 0) {
            return;
        }
        long outputAddress = buffers.messagesByTarget.reserveBytes((long) groupedCount * Integer.BYTES);
        for (int index = signalCount - 1; index >= 0; index--) {
            long signal = buffers.signals.getAddress() + index * SIGNAL_BYTES;
            if (slots != null && !slots.contains(UnsafeApi.getInt(signal))) {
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
        buffers.signals.trimCapacity(RETAINED_BYTES);
    }

    boolean isSelected(int vertex) {
        return vertex == selectedVertex;
    }

    /** Sorts the {@code count} signals of {@code vertex} for {@link #getElement}. */
    void selectVertex(int vertex, int slot, int count) {
        if (count > 0) {
            sortSignals(slot, count);
        }
        selectedVertex = vertex;
        selectedCount = count;
    }

    /** Returns the source id ({@code elementIndex} 0) or a word of a signal of the selected vertex. */
    long getElement(int signalIndex, int elementIndex) {
        int message = sortedMessages[Objects.checkIndex(signalIndex, selectedCount)];
        return UnsafeApi.getLong(getElementAddress(message, elementIndex));
    }

    void clear() {
        if (messageCount > 0) {
            buffers.messages.trimCapacity(RETAINED_BYTES);
            buffers.messagesByTarget.trimCapacity(RETAINED_BYTES);
        }
        messageCount = 0;
        signalCount = 0;
        groupedCount = 0;
        selectedVertex = -1;
        sortedMessages = IntArrays.EMPTY_ARRAY;
        sortBuffer = IntArrays.EMPTY_ARRAY;
    }

    /** Replaces a message's negative encoding of its source vertex or group, since most are never read. */
    private void resolveSourceId(int message) {
        long address = getElementAddress(message, 0);
        long encoded = ~UnsafeApi.getLong(address);
        if (encoded >= 0) {
            int source = (int) (encoded / 2);
            UnsafeApi.putLong(address, encoded % 2 == 1 ? graph.getGroupSourceId(source) : graph.getVertexId(source));
        }
    }

    private void sortSignals(int slot, int count) {
        // After a bit flip in a set of vertices, the slot may not have been grouped.
        int start = Objects.checkFromIndexSize(UnsafeApi.getInt(starts.getAddress(slot)), count, groupedCount);
        sortedMessages = IntArrays.grow(sortedMessages, count, 0);
        sortBuffer = IntArrays.grow(sortBuffer, count, 0);
        long address = buffers.messagesByTarget.getAddress() + (long) start * Integer.BYTES;
        for (int index = 0; index < count; index++) {
            sortedMessages[index] =
                    Objects.checkIndex(UnsafeApi.getInt(address + (long) index * Integer.BYTES), messageCount);
        }
        if (count > 1) {
            System.arraycopy(sortedMessages, 0, sortBuffer, 0, count);
            // Each source shard contributes an ascending run, which a merge sort exploits.
            IntArrays.mergeSort(sortedMessages, 0, count, messageOrder, sortBuffer);
        }
    }

    private int compareMessages(int left, int right) {
        int order = 0;
        for (int element = 0; order == 0 && element <= wordCount; element++) {
            order = Long.compare(
                    UnsafeApi.getLong(getElementAddress(left, element)),
                    UnsafeApi.getLong(getElementAddress(right, element)));
        }
        return order;
    }

    private long getElementAddress(int message, int elementIndex) {
        return buffers.messages.getAddress() + message * messageBytes + (long) elementIndex * Long.BYTES;
    }
}
