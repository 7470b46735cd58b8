package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The individual signals of an uncombined type in one tick, off-heap. The source id and the words of a row are stored
 * once, as a message; a signal is a target and a message index. A vertex's signals are sorted when it first reads one.
 */
final class SignalLists {
    private static final long SIGNAL_BYTES = 2L * Integer.BYTES;

    private final GraphShard graph;
    private final int wordCount;
    private final long messageBytes;
    private final NativeBuffer messages;
    private final NativeBuffer signals;
    private final NativeBuffer messagesByTarget;

    /** Each target's start position in {@link #messagesByTarget}. */
    private final NativeArray starts;

    private int messageCount;
    private int signalCount;
    private int sortedVertex = -1;
    private int[] sortedMessages = IntArrays.EMPTY_ARRAY;
    private int[] sortBuffer = IntArrays.EMPTY_ARRAY;

    SignalLists(GraphShard graph, int wordCount, NativeArena arena) {
        this.graph = graph;
        this.wordCount = wordCount;
        messageBytes = (wordCount + 1L) * Long.BYTES;
        messages = new NativeBuffer(arena);
        signals = new NativeBuffer(arena);
        messagesByTarget = new NativeBuffer(arena);
        starts = new NativeArray(graph.getVertexCount(), Integer.BYTES, arena);
    }

    void appendBatch(EdgeBatch batch) {
        messages.reserveBytes(Math.addExact(messageCount, batch.rowCount) * messageBytes);
        long signalsAddress = signals.reserveBytes(Math.addExact(signalCount, batch.targetCount) * SIGNAL_BYTES);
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
        starts.allocate();
        int end = 0;
        for (int index = 0; index < targets.getSize(); index++) {
            int target = targets.getValues()[index];
            end += counts.getCount(target);
            UnsafeApi.putInt(starts.getAddress(target), end);
        }
        long outputAddress = messagesByTarget.reserveBytes((long) end * Integer.BYTES);
        for (int index = signalCount - 1; index >= 0; index--) {
            long signal = signals.getAddress() + index * SIGNAL_BYTES;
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
        signals.trimCapacity();
    }

    /** Returns the source id ({@code elementIndex} 0) or a word of one of the {@code count} signals of a vertex. */
    long getElement(int vertex, int count, int signalIndex, int elementIndex) {
        Objects.checkIndex(signalIndex, count);
        if (sortedVertex != vertex) {
            sortSignals(vertex, count);
        }
        return UnsafeApi.getLong(getElementAddress(sortedMessages[signalIndex], elementIndex));
    }

    void clear() {
        messageCount = 0;
        signalCount = 0;
        sortedVertex = -1;
        sortedMessages = IntArrays.EMPTY_ARRAY;
        sortBuffer = IntArrays.EMPTY_ARRAY;
        messages.trimCapacity();
        messagesByTarget.trimCapacity();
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
        long address =
                messagesByTarget.getAddress() + (long) UnsafeApi.getInt(starts.getAddress(vertex)) * Integer.BYTES;
        for (int index = 0; index < count; index++) {
            sortedMessages[index] = UnsafeApi.getInt(address + (long) index * Integer.BYTES);
        }
        System.arraycopy(sortedMessages, 0, sortBuffer, 0, count);
        // Each source shard contributes an ascending run, which a merge sort exploits.
        IntArrays.mergeSort(sortedMessages, 0, count, this::compareMessages, sortBuffer);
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
        return messages.getAddress() + message * messageBytes + (long) elementIndex * Long.BYTES;
    }
}
