package io.tickgraph.engine.signal;

import io.tickgraph.api.BlockSignals;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The content of the signals of an uncombined type in one tick, off-heap. A <b>message</b> is a source id followed by
 * words. The inbox knows the messages of each vertex; they are sorted when they are read.
 */
final class SignalMessages {
    static final long RETAINED_BYTES = 8 << 20;

    /** The memory of the messages and of a block's columns. It belongs to the thread's workspace. */
    static final class Buffers {
        private final NativeBuffer messages;
        private final IndexList starts = new IndexList();
        private IndexList order = new IndexList();
        private long[] sourceIds = LongArrays.EMPTY_ARRAY;
        private long[][] words = new long[0][];

        Buffers(NativeArena arena) {
            messages = new NativeBuffer(arena);
        }

        private void reserveColumns(int length, int wordCount) {
            if (sourceIds.length < length || words.length != wordCount) {
                sourceIds = new long[length + length / 2];
                words = new long[wordCount][sourceIds.length];
            }
        }

        private void trimCapacity() {
            messages.trimCapacity(RETAINED_BYTES);
            if (sourceIds.length > RETAINED_BYTES / Long.BYTES / (words.length + 1)) {
                order = new IndexList();
                sourceIds = LongArrays.EMPTY_ARRAY;
                words = new long[0][];
            }
        }
    }

    private final SignalType type;
    private final int wordCount;
    private final long messageBytes;
    private final IntComparator messageOrder = this::compareMessages;

    /** Valid while {@link #messageCount} is positive. */
    private long address;

    private int messageCount;
    private int selectedVertex = -1;
    private int selectedCount;
    private int[] selectedMessages = IntArrays.EMPTY_ARRAY;
    private int[] sortBuffer = IntArrays.EMPTY_ARRAY;

    SignalMessages(SignalType type) {
        this.type = type;
        wordCount = type.wordCount();
        messageBytes = (wordCount + 1L) * Long.BYTES;
    }

    int getMessageCount() {
        return messageCount;
    }

    /** Appends {@code count} undefined messages, and returns the index of the first. */
    int appendMessages(int count) {
        int first = messageCount;
        messageCount = Math.addExact(first, count);
        address = getBuffers().messages.reserveBytes(messageCount * messageBytes);
        return first;
    }

    /** Sets a message to {@code sourceId} and the words of one row of {@code words}. */
    void setMessage(int message, long sourceId, long[] words, int row) {
        long messageAddress = getAddress(message, 0);
        UnsafeApi.putLong(messageAddress, sourceId);
        for (int word = 0; RowBatch.isBefore(word, wordCount); word++) {
            UnsafeApi.putLong(messageAddress + (word + 1L) * Long.BYTES, words[row * wordCount + word]);
        }
    }

    long getSourceId(int message) {
        return UnsafeApi.getLong(getAddress(message, 0));
    }

    void setSourceId(int message, long sourceId) {
        UnsafeApi.putLong(getAddress(message, 0), sourceId);
    }

    /** Returns the signals of the first {@code count} of {@code vertices}. */
    BlockSignals readSignals(Inbox inbox, int[] vertices, int count) {
        Buffers buffers = getBuffers();
        int[] starts = buffers.starts.resize(count + 1);
        starts[0] = 0;
        for (int row = 0; row < count; row++) {
            starts[row + 1] = Math.addExact(starts[row], inbox.getSignalCount(vertices[row]));
        }
        int signalCount = starts[count];
        int[] order = buffers.order.resize(signalCount);
        for (int row = 0; row < count; row++) {
            listSortedMessages(inbox, vertices[row], order, starts[row], starts[row + 1]);
        }
        buffers.reserveColumns(signalCount, wordCount);
        gatherElements(order, signalCount, 0, buffers.sourceIds);
        for (int word = 0; word < wordCount; word++) {
            gatherElements(order, signalCount, word + 1, buffers.words[word]);
        }
        return new BlockSignals(starts, buffers.sourceIds, buffers.words);
    }

    boolean isSelected(int vertex) {
        return vertex == selectedVertex;
    }

    /** Sorts the signals of {@code vertex} for {@link #getElement}. */
    void selectVertex(Inbox inbox, int vertex) {
        int count = inbox.getSignalCount(vertex);
        selectedMessages = IntArrays.grow(selectedMessages, count, 0);
        listSortedMessages(inbox, vertex, selectedMessages, 0, count);
        selectedVertex = vertex;
        selectedCount = count;
    }

    void clearSelection() {
        selectedVertex = -1;
    }

    /** Returns the source id ({@code elementIndex} 0) or a word of a signal of the selected vertex. */
    long getElement(int signalIndex, int elementIndex) {
        int message = selectedMessages[Objects.checkIndex(signalIndex, selectedCount)];
        return UnsafeApi.getLong(getAddress(message, elementIndex));
    }

    void clear() {
        if (messageCount > 0) {
            getBuffers().trimCapacity();
        }
        messageCount = 0;
        selectedVertex = -1;
        selectedMessages = IntArrays.EMPTY_ARRAY;
        sortBuffer = IntArrays.EMPTY_ARRAY;
    }

    private Buffers getBuffers() {
        return Workspace.getCurrent().getTypeBuffers(type).messages();
    }

    private void listSortedMessages(Inbox inbox, int vertex, int[] order, int start, int end) {
        if (start < end && !inbox.listMessages(vertex, order, start, end)) {
            sortBuffer = IntArrays.grow(sortBuffer, end, 0);
            System.arraycopy(order, start, sortBuffer, start, end - start);
            // Each source shard contributes an ascending run, which a merge sort exploits.
            IntArrays.mergeSort(order, start, end, messageOrder, sortBuffer);
        }
    }

    private void gatherElements(int[] order, int count, int elementIndex, long[] output) {
        long first = getAddress(0, elementIndex);
        for (int position = 0; position < count; position++) {
            output[position] = UnsafeApi.getLong(first + order[position] * messageBytes);
        }
    }

    private int compareMessages(int left, int right) {
        int order = 0;
        for (int element = 0; order == 0 && element <= wordCount; element++) {
            order = Long.compare(
                    UnsafeApi.getLong(getAddress(left, element)), UnsafeApi.getLong(getAddress(right, element)));
        }
        return order;
    }

    private long getAddress(int message, int elementIndex) {
        return address + message * messageBytes + (long) elementIndex * Long.BYTES;
    }
}
