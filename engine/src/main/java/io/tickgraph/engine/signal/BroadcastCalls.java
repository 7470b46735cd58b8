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

    private static final int BLOCK_LENGTH = 256;

    private final IndexList calls = new IndexList();

    /** The payload words of the calls whose mode is not {@link #NONE}. */
    private final LongArrayList payloadWords = new LongArrayList(Long.SIZE);

    private final int[] blockVertices = new int[BLOCK_LENGTH];
    private final long[] oldWords = new long[BLOCK_LENGTH];
    private final long[] newWords = new long[BLOCK_LENGTH];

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

    /** Appends a word of the payload of the last call. */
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

    /** Flags the calls whose payload differs from the one in {@code payloads}. */
    void flagNewPayloads(StateColumn[] payloads, IndexList scratch) {
        int[] values = calls.getValues();
        int[] vertices = scratch.resize(payloads.length == 0 ? 0 : getSize());
        for (int index = 0; index < scratch.getSize(); index++) {
            vertices[index] = values[index] >>> FLAG_BITS;
        }
        // A call without a payload reads the words of the next one, and ignores them.
        payloadWords.ensureCapacity(payloadWords.size() + payloads.length);
        long[] words = payloadWords.elements();
        for (int word = 0; word < payloads.length && !payloadWords.isEmpty(); word++) {
            StateColumn column = payloads[word];
            PayloadFormat.prefetchPayloads(column, vertices, 0, getSize());
            for (int index = 0, position = word; index < getSize(); index++) {
                long difference = column.getAndMark(vertices[index]) ^ words[position];
                int sends = getSendBit(values[index]);
                values[index] |= (sends & Long.signum(difference)) * NEW_PAYLOAD;
                position += sends * payloads.length;
            }
        }
    }

    /** Lists the members of {@code senders} with a flagged call. */
    void selectNewPayloads(IndexSet senders, IndexList vertices) {
        int[] values = calls.getValues();
        vertices.resize(0);
        for (int index = 0; index < getSize(); index++) {
            if ((getNewPayloadBit(values[index]) & senders.getBit(values[index] >>> FLAG_BITS)) != 0) {
                vertices.append(values[index] >>> FLAG_BITS);
            }
        }
        retainLastEntries(vertices, 0);
    }

    /** Writes the payloads of the calls, in their order. */
    void storePayloads(StateColumn[] payloads) {
        int[] values = calls.getValues();
        long[] words = payloadWords.elements();
        for (int index = 0, position = 0; index < getSize() && position < payloadWords.size(); ) {
            int count = 0;
            int end = Math.min(getSize(), index + BLOCK_LENGTH);
            for (int previous = -1; index < end && values[index] >>> FLAG_BITS > previous; index++) {
                previous = values[index] >>> FLAG_BITS;
                blockVertices[count] = previous;
                count += getSendBit(values[index]);
            }
            for (int word = 0; word < payloads.length; word++) {
                for (int offset = 0; offset < count; offset++) {
                    newWords[offset] = words[position + offset * payloads.length + word];
                }
                payloads[word].setAllBits(blockVertices, oldWords, newWords, count);
            }
            position += count * payloads.length;
        }
    }

    /** Returns the number of calls with {@code mode}, which is not {@link #NONE}. */
    int countCalls(int mode) {
        int[] values = calls.getValues();
        int sum = 0;
        for (int index = 0, size = getSize(); index < size; index++) {
            sum += values[index] & mode;
        }
        return sum / mode;
    }

    /** Sorts the calls by vertex and retains the last one of each. */
    void retainLastCalls() {
        retainLastEntries(calls, FLAG_BITS);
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

    /** Lists the calls that end a repeating broadcast, with weight -1, and optionally those that start one. */
    void selectToggles(IndexSet senders, boolean includesStarts, IndexList vertices, int[] weights) {
        int[] values = calls.getValues();
        int[] selected = vertices.resize(getSize());
        int count = 0;
        for (int index = 0; index < getSize(); index++) {
            int call = values[index];
            int weight = ((call & REPEATING) >>> 1) - senders.getBit(call >>> FLAG_BITS);
            selected[count] = call >>> FLAG_BITS;
            weights[count] = weight;
            count += weight & (includesStarts ? 1 : weight >>> (Integer.SIZE - 1));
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
