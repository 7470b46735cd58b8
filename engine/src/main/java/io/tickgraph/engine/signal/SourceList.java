package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A list of vertices or incoming groups, each with a payload. */
final class SourceList implements CheckedState {
    private static final int RETAINED_LENGTH = 1 << 15;

    private final int wordCount;
    private IndexList sources = new IndexList();
    private long[] words = LongArrays.EMPTY_ARRAY;
    private long sourceChecksum;
    private long wordChecksum;

    SourceList(int wordCount) {
        this.wordCount = wordCount;
    }

    IndexList getSources() {
        return sources;
    }

    int getWordCount() {
        return wordCount;
    }

    int getSize() {
        return sources.getSize();
    }

    /** Returns the payload words, source by source, with capacity for all current sources. */
    long[] getWords() {
        words = LongArrays.grow(words, Math.multiplyExact(getSize(), wordCount));
        return words;
    }

    /** Sets the payloads of the sources from index {@code first} to their values in {@code payloads}. */
    void loadPayloads(int first, CheckedArray[] payloads) {
        PayloadFormat.loadPayloads(payloads, sources.getValues(), first, getSize(), getWords());
    }

    /** Like {@link #loadPayloads}, for the payloads at {@code indexes} of those that are consecutive in {@code payloadWords}. */
    void gatherPayloads(int first, long[] payloadWords, int[] indexes) {
        long[] output = getWords();
        for (int word = 0; word < wordCount; word++) {
            for (int row = 0, count = getSize() - first; row < count; row++) {
                output[(first + row) * wordCount + word] = payloadWords[indexes[row] * wordCount + word];
            }
        }
    }

    /** Appends a source to a kept list, with the payload that starts at {@code payloadWords[firstWord]}. */
    void appendSource(int source, long[] payloadWords, int firstWord) {
        int index = getSize();
        sources.append(source);
        System.arraycopy(payloadWords, firstWord, getWords(), index * wordCount, wordCount);
        addToChecksum(index);
    }

    /** Must follow the appending of the sources from index {@code first} to a list that is kept between ticks. */
    void addToChecksum(int first) {
        sourceChecksum += sumSources(first);
        wordChecksum += sumWords(first);
    }

    /** Replaces the content of a kept list. {@code count} words may be fewer than the sources have capacity for. */
    void copyFrom(IndexList newSources, long[] newWords, int count) {
        clear();
        sources.appendAll(newSources.getValues(), newSources.getSize());
        System.arraycopy(newWords, 0, getWords(), 0, count);
        addToChecksum(0);
    }

    /** Verifies a kept list and appends its sources to {@code output}. */
    void appendSourcesTo(IndexList output) {
        verifyChecksum();
        output.appendAll(sources.getValues(), getSize());
    }

    /** Removes the sources, and frees the memory of an earlier peak. */
    void clear() {
        if (sources.getValues().length > RETAINED_LENGTH + 4L * getSize()) {
            sources = new IndexList();
            words = LongArrays.EMPTY_ARRAY;
        }
        sources.resize(0);
        sourceChecksum = 0;
        wordChecksum = 0;
    }

    /** Must precede the use of a kept list. */
    void verifyChecksum() {
        if (!isIntact()) {
            throw new CorruptStateException("A list of size=" + getSize() + " does not match its checksum");
        }
    }

    @Override
    public boolean isIntact() {
        return sourceChecksum == sumSources(0) && wordChecksum == sumWords(0);
    }

    @Override
    public void flipBit(long bitIndex) {
        if (getSize() > 0 && wordCount > 0 && bitIndex % 3 == 0) {
            words[(int) (bitIndex / Long.SIZE % ((long) getSize() * wordCount))] ^= 1L << bitIndex;
        } else if (getSize() > 0) {
            sources.getValues()[(int) (bitIndex / Integer.SIZE % getSize())] ^= 1 << (int) (bitIndex % Integer.SIZE);
        }
    }

    /** Returns a checksum of {@code values[start..end)} and their number, which is the sum of those of its parts. */
    static long sumValues(int[] values, int start, int end) {
        return (end - start) * Hashing.GAMMA + Checksums.weighInts(0, values, start, end);
    }

    private long sumSources(int first) {
        return sumValues(sources.getValues(), first, getSize());
    }

    private long sumWords(int first) {
        return Checksums.weighWords(0, words, first * wordCount, getSize() * wordCount);
    }
}
