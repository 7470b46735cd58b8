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
        for (int row = 0; row < batch.rowCount && isPossible(); row = findNextPayload(batch, row)) {
            int first = row * wordCount;
            if (!containsPayload(batch.words, first)) {
                payloads.appendSource(0, batch.words, first);
                overflowed.set(payloads.getSize() > MAX_PAYLOAD_COUNT ? 1 : 0);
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

    /** Returns the level that every signal has in any tick, or 0 if the levels may differ. Overwrites {@code workspace.neighbors}. */
    int findCommonLevel(Workspace workspace) {
        if (!isPossible() || payloads.getSize() == 0) {
            return 0;
        }
        payloads.verifyChecksum();
        workspace.neighbors.selectSources(true, payloads, 0);
        int[] levels = new int[payloads.getSize()];
        boolean isCommon = evaluator.computeRowLevels(workspace.neighbors, 1, levels);
        for (int level : levels) {
            isCommon &= level == levels[0];
        }
        return isCommon ? levels[0] : 0;
    }

    /** Returns the first row after {@code row} whose payload may differ from that of {@code row}. */
    private int findNextPayload(EdgeBatch batch, int row) {
        int wordCount = evaluator.payloadWordCount;
        int end = batch.rowCount * wordCount;
        int offset =
                Arrays.mismatch(batch.words, row * wordCount, end - wordCount, batch.words, (row + 1) * wordCount, end);
        return offset < 0 ? batch.rowCount : row + 1 + offset / wordCount;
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
