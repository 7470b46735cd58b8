package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.StateColumn;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The calls with which a model has changed the broadcasts of one type in the current tick. */
final class BroadcastCalls {
    // A call is listed as its vertex, followed by flags: a mode, and whether it has changed the vertex's payload.
    static final int NONE = 0;
    static final int ONCE = 1;
    static final int REPEATING = 2;
    private static final int NEW_PAYLOAD = 4;
    private static final int FLAG_BITS = 3;

    private final IndexList calls = new IndexList();

    /** The payload words of the calls whose mode is not {@link #NONE}. */
    private final LongArrayList payloadWords = new LongArrayList();

    void clear() {
        calls.resize(0);
        payloadWords.clear();
    }

    int getSize() {
        return calls.getSize();
    }

    void appendCall(int vertex, int mode) {
        calls.append((vertex << FLAG_BITS) | mode);
    }

    /** Appends a word of the payload of the next call. */
    void appendPayloadWord(long value) {
        payloadWords.add(value);
    }

    void copyTo(SourceList list) {
        list.copyFrom(calls, payloadWords.elements(), payloadWords.size());
    }

    /** Appends the calls that {@link #copyTo} has stored. */
    void appendCalls(SourceList list) {
        list.appendSourcesTo(calls);
        int[] values = list.getSources().getValues();
        int payloadCount = 0;
        for (int index = 0; list.getWordCount() > 0 && index < list.getSize(); index++) {
            payloadCount += getSendBit(values[index]);
        }
        payloadWords.addElements(payloadWords.size(), list.getWords(), 0, payloadCount * list.getWordCount());
    }

    /** Lists each member of {@code senders} that a call gives another payload than it has in {@code payloads}. */
    void selectNewPayloads(IndexSet senders, StateColumn[] payloads, IndexList vertices) {
        int[] values = calls.getValues();
        int[] callers = vertices.resize(getSize());
        for (int index = 0; index < getSize(); index++) {
            callers[index] = values[index] >>> FLAG_BITS;
        }
        PayloadFormat.prefetchPayloads(payloads[0], callers, 0, getSize());
        vertices.resize(0);
        long[] words = payloadWords.elements();
        for (int index = 0, position = 0; index < getSize(); index++) {
            int vertex = values[index] >>> FLAG_BITS;
            int sends = getSendBit(values[index]);
            for (int word = 0; (sends & senders.getBit(vertex)) != 0 && word < payloads.length; word++) {
                if (payloads[word].getAndMark(vertex) != words[position + word]) {
                    vertices.append(vertex);
                    break;
                }
            }
            position += sends * payloads.length;
        }
        retainLastEntries(vertices, 0);
    }

    /** Writes the payloads of the calls, in their order. */
    void storePayloads(StateColumn[] payloads) {
        int[] values = calls.getValues();
        long[] words = payloadWords.elements();
        for (int word = 0; word < payloads.length; word++) {
            StateColumn column = payloads[word];
            for (int index = 0, position = word; index < getSize(); index++) {
                int vertex = values[index] >>> FLAG_BITS;
                if (getSendBit(values[index]) != 0) {
                    if (column.getAndMark(vertex) != words[position]) {
                        column.setBits(vertex, words[position]);
                        values[index] |= NEW_PAYLOAD;
                    }
                    position += payloads.length;
                }
            }
        }
    }

    /** Sorts the calls by vertex and retains the last one of each. Returns the union of their modes. */
    int retainLastCalls() {
        retainLastEntries(calls, FLAG_BITS);
        int[] values = calls.getValues();
        int usedBits = 0;
        for (int index = 0; index < getSize(); index++) {
            usedBits |= values[index];
        }
        return usedBits & (ONCE | REPEATING);
    }

    /** Lists the members of {@code senders} that stop with an unchanged payload. */
    void selectStops(IndexSet senders, IndexList vertices) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(getSize());
        int count = 0;
        for (int index = 0; index < getSize(); index++) {
            int call = values[index];
            selected[count] = call >>> FLAG_BITS;
            count += senders.getBit(call >>> FLAG_BITS) & ~(getSendBit(call) | getNewPayloadBit(call));
        }
        vertices.resize(count);
    }

    /** Lists the vertices that broadcast, and are not in {@code senders} or have a new payload. */
    void selectNewBroadcasts(IndexSet senders, IndexList vertices) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(getSize());
        int count = 0;
        for (int index = 0; index < getSize(); index++) {
            int call = values[index];
            selected[count] = call >>> FLAG_BITS;
            count += getSendBit(call) & (~senders.getBit(call >>> FLAG_BITS) | getNewPayloadBit(call));
        }
        vertices.resize(count);
    }

    /** Lists the repeating broadcasts that start, with weight 1, and those that get a new payload, with weight 0. */
    void selectStarts(IndexSet senders, IndexList vertices, int[] weights) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(getSize());
        int count = 0;
        for (int index = 0; index < getSize(); index++) {
            int call = values[index];
            int weight = 1 - senders.getBit(call >>> FLAG_BITS);
            selected[count] = call >>> FLAG_BITS;
            weights[count] = weight;
            count += ((call & REPEATING) >>> 1) & (weight | getNewPayloadBit(call));
        }
        vertices.resize(count);
    }

    /** Lists the calls that start or end a repeating broadcast, unless {@code senders} already reflects that. */
    void selectToggles(IndexSet senders, IndexList vertices, int[] weights) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(getSize());
        int count = 0;
        for (int index = 0; index < getSize(); index++) {
            int call = values[index];
            int weight = ((call & REPEATING) >>> 1) - senders.getBit(call >>> FLAG_BITS);
            selected[count] = call >>> FLAG_BITS;
            weights[count] = weight;
            count += weight & 1;
        }
        vertices.resize(count);
    }

    /** Replaces the calls with the vertices that broadcast once, and returns that list. */
    IndexList reduceToOnceSenders() {
        int[] values = calls.getValues();
        int count = 0;
        for (int index = 0; index < getSize(); index++) {
            int call = values[index];
            values[count] = call >>> FLAG_BITS;
            count += call & ONCE;
        }
        calls.resize(count);
        return calls;
    }

    /** Sorts entries of a vertex and {@code flagBits} flags by vertex, and retains the last one of each. */
    private static void retainLastEntries(IndexList entries, int flagBits) {
        int[] values = entries.getValues();
        int size = entries.getSize();
        int ascendingCount = 1;
        while (ascendingCount < size && values[ascendingCount - 1] >>> flagBits < values[ascendingCount] >>> flagBits) {
            ascendingCount++;
        }
        if (ascendingCount >= size) {
            return;
        }
        // An update may call several times, and the first tick of a fork visits the vertices twice.
        IntArrays.mergeSort(values, 0, size, (left, right) -> Integer.compare(left >>> flagBits, right >>> flagBits));
        int count = 0;
        for (int index = 0; index < size; index++) {
            if (index + 1 == size || values[index] >>> flagBits != values[index + 1] >>> flagBits) {
                values[count++] = values[index];
            } else {
                values[index + 1] |= values[index] & NEW_PAYLOAD;
            }
        }
        entries.resize(count);
    }

    private static int getSendBit(int call) {
        return (call | (call >>> 1)) & 1;
    }

    private static int getNewPayloadBit(int call) {
        return (call & NEW_PAYLOAD) >>> 2;
    }
}
