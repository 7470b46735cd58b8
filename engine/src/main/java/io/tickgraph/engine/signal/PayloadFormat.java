package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.Prefetcher;
import org.jspecify.annotations.Nullable;

/** The size and the valid range of each payload word of a signal type. */
final class PayloadFormat {
    private final SignalType type;
    private final int[] wordBytes;

    /** Unsigned. */
    private final long[] maxValues;

    PayloadFormat(SignalType type) {
        this.type = type;
        wordBytes = new int[type.getPayloadWordCount()];
        maxValues = new long[wordBytes.length];
        for (int word = 0; word < wordBytes.length; word++) {
            wordBytes[word] = Math.min(Long.BYTES, type.payloadBytes() - word * Long.BYTES);
            long widthLimit = -1L >>> (Long.SIZE - wordBytes[word] * Byte.SIZE);
            long combinerLimit =
                    combinesPayloads(type) ? type.combiners().get(word).maxValue() : Combiner.UNBOUNDED;
            maxValues[word] = Long.compareUnsigned(widthLimit, combinerLimit) < 0 ? widthLimit : combinerLimit;
        }
    }

    /** Returns whether the combiners of {@code type} apply directly to its payload words. */
    static boolean combinesPayloads(SignalType type) {
        return type.combined() && type.edgeFunction() == null;
    }

    /** Stores the payload of each of {@code sources[start..end)} at the same index of {@code words}, source by source. */
    static void loadPayloads(CheckedArray[] payloads, int[] sources, int start, int end, long[] words) {
        for (int word = 0; word < payloads.length; word++) {
            CheckedArray values = payloads[word];
            prefetchPayloads(values, sources, start, end);
            for (int index = start; index < end; index++) {
                words[index * payloads.length + word] = values.getAndMark(sources[index]);
            }
        }
    }

    static void prefetchPayloads(NativeArray values, int[] sources, int start, int end) {
        // The hardware prefetcher suffices for dense sources.
        if (values.isAllocated() && start < end && Math.abs(sources[end - 1] - sources[start]) > 4L * (end - start)) {
            Prefetcher.getCurrent()
                    .touchElements(values.getAddress(0), 1L << values.getSizeShift(), sources, start, end);
        }
    }

    int getWordCount() {
        return wordBytes.length;
    }

    int getWordBytes(int wordIndex) {
        return wordBytes[wordIndex];
    }

    /** Reads {@code count} payloads into {@code words}, from the payload at index {@code first}. */
    void readPayloads(ByteReader input, long[] words, int first, int count) {
        int wordCount = wordBytes.length;
        if (type.payloadBytes() % Long.BYTES == 0) {
            input.readWords(words, first * wordCount, count * wordCount);
            return;
        }
        if (wordCount == 1) {
            input.readElements(words, first, count, wordBytes[0]);
            return;
        }
        int word = 0;
        for (int position = first * wordCount; position < (first + count) * wordCount; position++) {
            words[position] = input.readFixed(wordBytes[word]);
            word = word + 1 == wordCount ? 0 : word + 1;
        }
    }

    /** Writes the payload at each of {@code indexes[start..end)}. */
    void writePayloads(NativeArray[] payloads, int[] indexes, int start, int end, ByteWriter output) {
        if (wordBytes.length == 1) {
            output.writeElements(payloads[0], indexes, start, end, wordBytes[0]);
            return;
        }
        for (int position = start; wordBytes.length > 0 && position < end; position++) {
            for (int word = 0; word < wordBytes.length; word++) {
                output.writeFixed(payloads[word].get(indexes[position]), wordBytes[word]);
            }
        }
    }

    /** Like the overload, for payloads that are consecutive in {@code words}. */
    void writePayloads(long[] words, int[] indexes, int start, int end, ByteWriter output) {
        if (wordBytes.length == 1) {
            output.writeElements(words, indexes, start, end, wordBytes[0]);
            return;
        }
        for (int position = start; position < end; position++) {
            for (int word = 0; word < wordBytes.length; word++) {
                output.writeFixed(words[indexes[position] * wordBytes.length + word], wordBytes[word]);
            }
        }
    }

    /** Checks the first {@code count} rows of a column per word, except those whose element of {@code conditions} is 0. */
    void checkColumns(long[][] columns, int count, long @Nullable [] conditions) {
        boolean isValid = columns.length == wordBytes.length;
        for (int word = 0; isValid && word < columns.length; word++) {
            long usedBits = 0;
            for (int row = 0; row < count; row++) {
                usedBits |= columns[word][row];
            }
            isValid = Long.compareUnsigned(usedBits, maxValues[word]) <= 0;
        }
        for (int row = 0; !isValid && row < count; row++) {
            if (conditions == null || conditions[row] != 0) {
                checkWordCount(columns.length);
                for (int word = 0; word < columns.length; word++) {
                    checkWord(word, columns[word][row]);
                }
            }
        }
    }

    void checkWordCount(int wordCount) {
        if (wordCount != wordBytes.length) {
            throw new IllegalArgumentException("Signal type '" + type.name() + "' requires " + wordBytes.length
                    + " payload words, found " + wordCount);
        }
    }

    void checkPayload(long payload) {
        checkWordCount(1);
        checkWord(0, payload);
    }

    void checkPayload(long[] payload) {
        checkWordCount(payload.length);
        for (int word = 0; word < payload.length; word++) {
            checkWord(word, payload[word]);
        }
    }

    void checkWord(int wordIndex, long value) {
        if (Long.compareUnsigned(value, maxValues[wordIndex]) > 0) {
            throw createRangeError(wordIndex, value);
        }
    }

    private IllegalArgumentException createRangeError(int wordIndex, long value) {
        return new IllegalArgumentException("Payload word " + wordIndex + " of signal type '" + type.name() + "' is "
                + value + ", outside the declared range 0.." + maxValues[wordIndex]);
    }
}
