package io.tickgraph.engine.kernel;

import io.tickgraph.api.Counter;
import io.tickgraph.api.event.EventTables;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tabulated changes of the current tick, by {@linkplain KernelTables cause}. */
final class ChangeCounts implements CheckedState {
    private final KernelTables tables;
    private final int[] counts;
    private long checksum;

    ChangeCounts(KernelTables tables) {
        this.tables = tables;
        counts = new int[tables.targets().length];
    }

    /** Returns the counts, which the caller may modify until {@link #endUpdate}. */
    int[] beginUpdate() {
        checksum -= Checksums.weighInts(counts);
        return counts;
    }

    void endUpdate() {
        checksum += Checksums.weighInts(counts);
    }

    /** Adds the changes since the last call to {@code contributions}, or discards them if that is null. */
    void drainCounts(long @Nullable [] contributions) {
        EventTables events = tables.program().getTables();
        for (int cause = 0; contributions != null && cause < counts.length; cause++) {
            if (counts[cause] != 0 && tables.targets()[cause] >= 0) {
                int target = (int) tables.targets()[cause];
                addToCounters(events.occupancyCounters(), cause / 2, -counts[cause], contributions);
                addToCounters(events.occupancyCounters(), target, counts[cause], contributions);
                addToCounters(events.entryCounters(), target, counts[cause], contributions);
            }
        }
        Arrays.fill(beginUpdate(), 0);
    }

    @Override
    public boolean isIntact() {
        return checksum == Checksums.weighInts(counts);
    }

    @Override
    public void flipBit(long bitIndex) {
        counts[(int) (bitIndex / Integer.SIZE % counts.length)] ^= 1 << bitIndex;
    }

    private static void addToCounters(List<@Nullable Counter[]> tables, int state, long delta, long[] contributions) {
        for (@Nullable Counter[] counters : tables) {
            Counter counter = counters[state];
            if (counter != null) {
                contributions[counter.index()] += delta;
            }
        }
    }
}
