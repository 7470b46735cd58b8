package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.worker.heap.Outbox;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outboxes and reports of an executor's last ticks. */
public final class RetainedTicks {
    private final List<Entry> entries = new ArrayList<>();

    /** That of the first entry, which most calls of {@link #dropTicksBefore} then need not load. */
    private int firstTick = Integer.MAX_VALUE;

    /** {@code report} is null for the tick of a checkpoint. */
    public record Entry(int tick, Outbox outbox, Report.@Nullable ShardReport report) {}

    /** {@code entry} must follow all others. */
    void addEntry(Entry entry) {
        entries.add(entry);
        firstTick = Math.min(firstTick, entry.tick());
    }

    @Nullable
    Entry findEntry(int tick) {
        int index = countEntriesThrough(tick) - 1;
        return index >= 0 && entries.get(index).tick() == tick ? entries.get(index) : null;
    }

    /** Returns a view of the entries of {@code startTick..lastTick}, in the order of their ticks. */
    List<Entry> getEntries(int startTick, int lastTick) {
        return entries.subList(countEntriesThrough(startTick - 1L), countEntriesThrough(lastTick));
    }

    List<Entry> getEntries() {
        return entries;
    }

    void dropTicksBefore(int tick) {
        if (firstTick < tick) {
            entries.subList(0, countEntriesThrough(tick - 1L)).clear();
            firstTick =
                    entries.isEmpty() ? Integer.MAX_VALUE : entries.getFirst().tick();
        }
    }

    /** The binary search starts at the last entry, which most callers ask for. */
    private int countEntriesThrough(long tick) {
        int low = 0;
        int high = entries.size();
        for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
            if (entries.get(probe).tick() <= tick) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }
}
