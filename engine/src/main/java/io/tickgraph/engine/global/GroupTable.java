package io.tickgraph.engine.global;

import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.engine.GlobalsLimitException;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The measures and latches of all groups of one trigger. Only a coordinator has them. */
final class GroupTable {
    // The words of a row. The window is a ring buffer, indexed by tick.
    private static final int POPULATION = Latch.WORD_COUNT;
    private static final int GAUGE = POPULATION + 1;
    private static final int EVENTS = GAUGE + 1;
    private static final int WINDOW = EVENTS + 1;

    private final GroupThreshold threshold;
    private final Budget budget;
    private final Map<Integer, long[]> rowsByGroup = new TreeMap<>();

    /** Limits the rows of all tables of one run. */
    static final class Budget {
        /** A word is encoded in at least one byte, and every commit has all of them. */
        private static final long MAX_WORD_COUNT = 15 << 20;

        private long wordCount;

        private long[] allocateRow(int rowLength) {
            wordCount += rowLength;
            if (wordCount > MAX_WORD_COUNT) {
                throw new GlobalsLimitException("the thresholds by group need more than " + MAX_WORD_COUNT
                        + " values, which is the limit; each group takes its window plus " + WINDOW
                        + ". Use fewer groups or a shorter window");
            }
            return new long[rowLength];
        }
    }

    GroupTable(GroupThreshold threshold, Budget budget) {
        this.budget = budget;
        this.threshold = threshold;
    }

    static GroupTable readTable(GroupThreshold threshold, Budget budget, ByteReader input) {
        var table = new GroupTable(threshold, budget);
        for (int count = input.readCount(); count > 0; count--) {
            Arrays.setAll(table.findOrAddRow(input.readCount()), _ -> input.readSigned());
        }
        return table;
    }

    void writeTable(ByteWriter output) {
        output.writeVarint(rowsByGroup.size());
        rowsByGroup.forEach((group, row) -> {
            output.writeVarint(group);
            for (long word : row) {
                output.writeSigned(word);
            }
        });
    }

    /** Copies the state of {@code parent}. A window of another length starts empty. */
    void inheritRows(GroupTable parent) {
        int wordCount =
                WINDOW + (parent.threshold.windowTicks() == threshold.windowTicks() ? threshold.windowTicks() : 0);
        parent.rowsByGroup.forEach((group, row) -> System.arraycopy(row, 0, findOrAddRow(group), 0, wordCount));
    }

    /** Advances the latches to {@code tick}, and returns the groups that are active in it. */
    BitSet beginTick(int tick) {
        return evaluateLatches(tick, row -> row);
    }

    /** Returns what {@link #beginTick} will. The latches stay as they are, since a fork may change the threshold. */
    BitSet predictTick(int tick) {
        return evaluateLatches(tick, row -> Arrays.copyOf(row, Latch.WORD_COUNT));
    }

    void addDelta(int group, GroupTrigger.Measure measure, long delta) {
        int index = switch (measure) {
            case EVENTS -> EVENTS;
            case GAUGE -> GAUGE;
            case POPULATION -> POPULATION;
        };
        findOrAddRow(group)[index] += delta;
    }

    void finishTick(int tick) {
        for (long[] row : rowsByGroup.values()) {
            row[WINDOW + tick % threshold.windowTicks()] = tick >= threshold.firstTick() ? row[EVENTS] + row[GAUGE] : 0;
            row[EVENTS] = 0;
        }
    }

    private BitSet evaluateLatches(int tick, UnaryOperator<long[]> selectLatch) {
        var activeGroups = new BitSet();
        rowsByGroup.forEach((group, row) -> {
            if (tick > threshold.firstTick() && row[POPULATION] > 0) {
                double level = threshold.computeLevel(
                        Arrays.stream(row, WINDOW, row.length).sum(), row[POPULATION]);
                activeGroups.set(
                        group,
                        Latch.advanceLatch(
                                threshold,
                                tick,
                                level >= threshold.onLevel(),
                                level < threshold.offLevel(),
                                selectLatch.apply(row),
                                0));
            }
        });
        return activeGroups;
    }

    private long[] findOrAddRow(int group) {
        return rowsByGroup.computeIfAbsent(group, _ -> budget.allocateRow(WINDOW + threshold.windowTicks()));
    }
}
