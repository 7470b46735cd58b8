package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import java.util.Arrays;

/**
 * Detects the ticks in which the edge function accepts every signal of a {@link PullInbox} with one wake probability. A
 * vertex's sum of levels then gives its signal count and its wake probability without a pull.
 */
final class UniformSignals {
    private static final int MAX_PAYLOAD_COUNT = 8;

    private final EdgeEvaluator evaluator;

    /** A superset of the payloads in the inbox. Its sources are unused. */
    private final SourceList payloads;

    /** 1 if {@link #payloads} is incomplete; otherwise 0. */
    private final CheckedLong overflowed;

    UniformSignals(EdgeEvaluator evaluator, CheckedParts parts) {
        this.evaluator = evaluator;
        payloads = parts.addPart(new SourceList(evaluator.payloadWordCount));
        overflowed = parts.addPart(new CheckedLong());
    }

    /** Must get each batch of broadcasts that is added to the inbox. */
    void recordPayloads(EdgeBatch batch) {
        int wordCount = evaluator.payloadWordCount;
        for (int row = 0; row < batch.rowCount && isPossible(); row++) {
            int first = row * wordCount;
            boolean repeatsPrevious = row > 0 && wordCount == 1 && batch.words[row] == batch.words[row - 1];
            if (!repeatsPrevious && !containsPayload(batch.words, first)) {
                int index = payloads.getSize();
                payloads.getSources().append(0);
                System.arraycopy(batch.words, first, payloads.getWords(), index * wordCount, wordCount);
                payloads.addToChecksum(index);
                overflowed.set(index == MAX_PAYLOAD_COUNT ? 1 : 0);
            }
        }
    }

    /** Must accompany the removal of all signals. */
    void clearPayloads() {
        payloads.clear();
        overflowed.set(0);
    }

    /** Returns the wake probability of every signal in the sending tick, or NaN if the signals may differ. */
    double findProbability() {
        double probability = Double.NaN;
        payloads.verifyChecksum();
        int wordCount = evaluator.payloadWordCount;
        for (int index = 0; index < payloads.getSize() && isPossible(); index++) {
            double next = evaluator.evaluateForAnyEdge(
                    Arrays.copyOfRange(payloads.getWords(), index * wordCount, (index + 1) * wordCount));
            if (Double.isNaN(next) || (index > 0 && next != probability)) {
                return Double.NaN;
            }
            probability = next;
        }
        return probability;
    }

    private boolean isPossible() {
        return overflowed.get() == 0 && evaluator.hasRowLevels();
    }

    private boolean containsPayload(long[] words, int first) {
        int wordCount = evaluator.payloadWordCount;
        for (int index = 0; index < payloads.getSize(); index++) {
            int start = index * wordCount;
            if (Arrays.equals(payloads.getWords(), start, start + wordCount, words, first, first + wordCount)) {
                return true;
            }
        }
        return false;
    }
}
