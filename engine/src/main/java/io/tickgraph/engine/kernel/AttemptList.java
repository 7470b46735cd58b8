package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.EventProgram.WORD_COUNT;

import io.tickgraph.engine.memory.NativeMemory;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Attempts with a payload. Each is a record of a <b>key</b>, which the user of the list defines, and the words of the payload. */
final class AttemptList {
    static final int RECORD_LENGTH = 1 + WORD_COUNT;

    /** A list whose last content used less than this share of its capacity gives it up. */
    private static final int MAX_CAPACITY_RATIO = 4;

    private static final int RETAINED_WORD_COUNT = 256;

    private long[] records = LongArrays.EMPTY_ARRAY;
    private int size;

    int getSize() {
        return size;
    }

    /** Returns the backing array, which is valid until the list is next modified. */
    long[] getRecords() {
        return records;
    }

    long getKey(int index) {
        return records[index * RECORD_LENGTH];
    }

    long getWord(int index, int wordIndex) {
        return records[index * RECORD_LENGTH + 1 + wordIndex];
    }

    void clear() {
        size = 0;
    }

    /** Like {@link #clear}, for a list that belongs to a shard. */
    void clearAndTrim() {
        if (records.length / MAX_CAPACITY_RATIO > size * RECORD_LENGTH + RETAINED_WORD_COUNT) {
            records = LongArrays.EMPTY_ARRAY;
        }
        size = 0;
    }

    void append(long key, long firstWord, long secondWord, long threshold) {
        reserveRecords(1);
        setRecord(records, size++, key, firstWord, secondWord, threshold);
    }

    /** Appends {@code count} rows of columns. */
    void appendAll(long[] keys, long[][] words, int count) {
        appendRows(keys, words[0], words[1], words[2], count, 1);
    }

    /** Like {@link #appendAll}, without the rows whose first word is 0. */
    void appendPossible(long[] keys, long[][] words, int count) {
        appendRows(keys, words[0], words[1], words[2], count, 0);
    }

    /** Returns a hash that does not depend on the order. It changes with any change of one word. */
    long hashRecords() {
        return RecordCalendar.sumHashes(records, size * RECORD_LENGTH);
    }

    private void appendRows(
            long[] keys, long[] firstWords, long[] secondWords, long[] thresholds, int count, long minStep) {
        reserveRecords(count);
        long[] output = records;
        long end = size;
        for (int row = 0; row < count; row++) {
            long firstWord = firstWords[row];
            setRecord(output, end, keys[row], firstWord, secondWords[row], thresholds[row]);
            end += minStep | ((firstWord | -firstWord) >>> (Long.SIZE - 1));
        }
        size = (int) end;
    }

    private void reserveRecords(int count) {
        records = LongArrays.grow(records, Math.multiplyExact(size + count, RECORD_LENGTH));
    }

    private static void setRecord(
            long[] output, long index, long key, long firstWord, long secondWord, long threshold) {
        NativeMemory.setElement(output, index * RECORD_LENGTH, key);
        NativeMemory.setElement(output, index * RECORD_LENGTH + 1, firstWord);
        NativeMemory.setElement(output, index * RECORD_LENGTH + 2, secondWord);
        NativeMemory.setElement(output, index * RECORD_LENGTH + 3, threshold);
    }
}
