package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Objects;
import org.agrona.UnsafeApi;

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
    private final int typeIndex;

    /** Each target's start position in {@link Buffers#messagesByTarget}. */
    private final NativeArray starts;

    private Buffers buffers;
    private int messageCount;
    private int signalCount;
    private int sortedVertex = -1;
    private int[] sortedMessages = IntArrays.EMPTY_ARRAY;
    private int[] sortBuffer = IntArrays.EMPTY_ARRAY;

    SignalLists(GraphShard graph, SignalType type, NativeArena arena) {
        this.graph = graph;
        typeIndex = type.index();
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
            buffers = Workspace.getCurrent().getListBuffers(typeIndex);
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
            int end = batch.getRowStart(row + 1);
            for (int position = batch.getRowStart(row); position < end; position++) {
                long signal = signalsAddress + signalCount++ * SIGNAL_BYTES;
                UnsafeApi.putInt(signal, batch.targets[position]);
                UnsafeApi.putInt(signal + Integer.BYTES, message);
            }
        }
    }

    /** Groups the signals of {@code recipients}, which {@code targets} lists, by a counting sort. */
    void groupByTarget(IndexSet recipients, IndexList targets, SignalCounts counts) {
        starts.ensureAllocated();
        int end = 0;
        for (int index = 0; index < targets.getSize(); index++) {
            int target = targets.getValues()[index];
            end += counts.getCount(target);
            UnsafeApi.putInt(starts.getAddress(target), end);
        }
        long outputAddress = buffers.messagesByTarget.reserveBytes((long) end * Integer.BYTES);
        for (int index = signalCount - 1; index >= 0; index--) {
            long signal = buffers.signals.getAddress() + index * SIGNAL_BYTES;
            if (!recipients.contains(UnsafeApi.getInt(signal))) {
                continue;
            }
            int message = UnsafeApi.getInt(signal + Integer.BYTES);
            resolveSourceId(message);
            long startAddress = starts.getAddress(UnsafeApi.getInt(signal));
            int position = UnsafeApi.getInt(startAddress) - 1;
            UnsafeApi.putInt(startAddress, position);
            UnsafeApi.putInt(outputAddress + (long) position * Integer.BYTES, message);
        }
        buffers.signals.trimCapacity(RETAINED_BYTES);
    }

    /** Returns the source id ({@code elementIndex} 0) or a word of one of the {@code count} signals of a vertex. */
    long getElement(int vertex, int count, int signalIndex, int elementIndex) {
        Objects.checkIndex(signalIndex, count);
        if (sortedVertex != vertex) {
            sortSignals(vertex, count);
        }
        return UnsafeApi.getLong(getElementAddress(sortedMessages[signalIndex], elementIndex));
    }

    /** Prefetches the start positions of {@code count} vertices and returns a checksum. */
    int prefetchStarts(int[] vertices, int count) {
        return starts.prefetchElements(vertices, count);
    }

    void clear() {
        messageCount = 0;
        signalCount = 0;
        sortedVertex = -1;
        sortedMessages = IntArrays.EMPTY_ARRAY;
        sortBuffer = IntArrays.EMPTY_ARRAY;
        buffers.messages.trimCapacity(RETAINED_BYTES);
        buffers.messagesByTarget.trimCapacity(RETAINED_BYTES);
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

    private void sortSignals(int vertex, int count) {
        sortedMessages = IntArrays.grow(sortedMessages, count, 0);
        sortBuffer = IntArrays.grow(sortBuffer, count, 0);
        long address = buffers.messagesByTarget.getAddress()
                + (long) UnsafeApi.getInt(starts.getAddress(vertex)) * Integer.BYTES;
        for (int index = 0; index < count; index++) {
            sortedMessages[index] = UnsafeApi.getInt(address + (long) index * Integer.BYTES);
        }
        if (count > 1) {
            System.arraycopy(sortedMessages, 0, sortBuffer, 0, count);
            // Each source shard contributes an ascending run, which a merge sort exploits.
            IntArrays.mergeSort(sortedMessages, 0, count, messageOrder, sortBuffer);
        }
        sortedVertex = vertex;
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
