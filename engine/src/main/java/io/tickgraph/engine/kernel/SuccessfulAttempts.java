package io.tickgraph.engine.kernel;

import io.tickgraph.api.Column;
import io.tickgraph.api.event.AttemptOutcomes;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.memory.WordList;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;

/**
 * The attempts with a payload that succeed in one tick of a shard, and the one among them that infects each recipient. A
 * recipient's <b>slot</b> is its number among the infected vertices, so nothing is sorted. One instance serves a thread.
 */
final class SuccessfulAttempts {
    // By attempt. The first element stands for no infection.
    private final IndexList targets = new IndexList();
    private final WordList infections = new WordList();
    private final WordList thresholds = new WordList();
    private final WordList sourceIds = new WordList();
    private double[] rates = DoubleArrays.EMPTY_ARRAY;

    /** By word of the infected vertices, the slot of its first member, counted from 1. */
    private final IndexList firstSlots = new IndexList();

    /** By slot, the attempt that infects. Empty until it is needed. */
    private final IndexList winners = new IndexList();

    private final int[] successfulRows = new int[Windows.MAX_ROW_COUNT];

    void clear() {
        resizeColumns(1);
        infections.getWords()[0] = 0;
        sourceIds.getWords()[0] = Column.NULL;
        winners.resize(0);
    }

    boolean isEmpty() {
        return targets.getSize() == 1;
    }

    /** Appends the successful ones of a block of {@code count} attempts. Their recipients are those from {@code first}. */
    void appendOutcomes(
            AttemptOutcomes outcomes,
            int[] recipients,
            int first,
            long[] rowThresholds,
            long[] rowSourceIds,
            int count) {
        long[] rowInfections = outcomes.infections();
        int successCount = 0;
        for (int row = 0; row < count; row++) {
            NativeMemory.setElement(successfulRows, successCount, row);
            successCount += (int) (-rowInfections[row] >>> (Long.SIZE - 1));
        }
        int start = targets.getSize();
        resizeColumns(start + successCount);
        for (int index = 0; index < successCount; index++) {
            int row = successfulRows[index];
            targets.getValues()[start + index] = recipients[first + row];
            infections.getWords()[start + index] = rowInfections[row];
            thresholds.getWords()[start + index] = rowThresholds[row];
            sourceIds.getWords()[start + index] = rowSourceIds[row];
            rates[start + index] = outcomes.rates()[row];
        }
    }

    /** Adds the recipients to {@code vertices}. The list is not empty. */
    void addRecipients(IndexSet vertices) {
        targets.getValues()[0] = targets.getValues()[1];
        vertices.addIndexes(targets.getValues(), targets.getSize());
    }

    /** See {@link DetailedDelivery#readInfections}. {@code infected} has exactly the recipients. */
    void readInfections(IndexSet infected, int[] vertices, int count, long[] rowInfections, long[] infectorIds) {
        if (winners.getSize() == 0) {
            selectWinners(infected);
        }
        long[] bitmap = infected.getWords();
        int[] slots = firstSlots.getValues();
        int[] attempts = winners.getValues();
        long[] attemptInfections = infections.getWords();
        long[] attemptSourceIds = sourceIds.getWords();
        for (int row = 0; row < count; row++) {
            int vertex = vertices[row];
            long bits = bitmap[vertex >>> IndexSet.WORD_SHIFT] << ~vertex;
            int slot = NativeMemory.getElement(slots, vertex >>> IndexSet.WORD_SHIFT) + Long.bitCount(bits << 1);
            int winner = attempts[slot & (int) (bits >> (Long.SIZE - 1))];
            rowInfections[row] = NativeMemory.getElement(attemptInfections, winner);
            infectorIds[row] = NativeMemory.getElement(attemptSourceIds, winner);
        }
    }

    private void selectWinners(IndexSet infected) {
        int[] slots = firstSlots.resize(infected.getWordCount());
        int slotCount = 1;
        for (int word = 0; word < infected.getWordCount(); word++) {
            slots[word] = slotCount;
            slotCount += Long.bitCount(infected.getWord(word));
        }
        int[] attempts = winners.resize(slotCount);
        Arrays.fill(attempts, 0, slotCount, 0);
        var outcomes = new AttemptOutcomes(infections.getWords(), rates);
        for (int attempt = 1; attempt < targets.getSize(); attempt++) {
            int slot = findSlot(infected, targets.getValues()[attempt]);
            if (attempts[slot] == 0
                    || outcomes.precedes(attempt, attempts[slot], thresholds.getWords(), sourceIds.getWords())) {
                attempts[slot] = attempt;
            }
        }
    }

    private int findSlot(IndexSet infected, int vertex) {
        int word = vertex >>> IndexSet.WORD_SHIFT;
        return firstSlots.getValues()[word] + Long.bitCount(infected.getWord(word) & ((1L << vertex) - 1));
    }

    private void resizeColumns(int size) {
        targets.resize(size);
        infections.resize(size);
        thresholds.resize(size);
        sourceIds.resize(size);
        rates = DoubleArrays.grow(rates, size);
    }
}
