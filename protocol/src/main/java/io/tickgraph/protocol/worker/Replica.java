package io.tickgraph.protocol.worker;

import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The index of one shard's files on this worker: a checkpoint and the unbroken chain of records after it. */
final class Replica {
    final int shard;
    final TreeMap<Integer, LogEntry> entries = new TreeMap<>();

    /** {@link LogPosition#INITIAL} if there is no checkpoint file. */
    LogPosition checkpoint = LogPosition.INITIAL;

    CheckpointLayout layout = CheckpointLayout.EMPTY;

    /** Whether an installation has failed, after which the files may or may not have been replaced. */
    boolean isLayoutUncertain;

    long logBytes;

    /** Grows each time the replica is dropped, which invalidates operations in progress. */
    int dropCount;

    /** Grows each time the replica's history is discarded instead of truncated. */
    int resetCount;

    /** Renames and deletions of the checkpoint file; the first one is running. */
    final ArrayDeque<Runnable> fileOperations = new ArrayDeque<>();

    /** Spares each poll and append a search of {@link #entries}, from which only prefixes are removed. */
    private @Nullable LogEntry lastEntry;

    Replica(int shard) {
        this.shard = shard;
    }

    LogPosition getLastPosition() {
        return lastEntry == null || lastEntry.isRemoved ? checkpoint : lastEntry.header.position();
    }

    int getLastRecordBytes() {
        return lastEntry == null ? 0 : lastEntry.sizeBytes;
    }

    boolean hasBase(CheckpointLayout.Base base) {
        return checkpoint.tick() >= 0 && !isLayoutUncertain && layout.base().equals(base);
    }

    boolean isEmpty() {
        return getLastPosition().tick() < 0;
    }

    boolean contains(LogPosition position) {
        if (position.equals(getLastPosition())) {
            return true;
        }
        LogEntry entry = entries.get(position.tick());
        return position.equals(entry == null ? checkpoint : entry.header.position());
    }

    /** Returns whether this replica spans the tick of {@code position} with another history. */
    boolean contradicts(LogPosition position) {
        return checkpoint.tick() <= position.tick()
                && position.tick() <= getLastPosition().tick()
                && !contains(position);
    }

    LogPosition getDurablePosition(int maxTick) {
        for (LogEntry entry = lastEntry; entry != null && !entry.isRemoved; entry = entry.previous) {
            if (entry.segment != null && entry.header.position().tick() <= maxTick) {
                return entry.header.position();
            }
        }
        return checkpoint;
    }

    /** Returns the entries after {@code tick}, up to {@code maxCount} or the one that reaches {@code maxBytes}. */
    List<LogEntry> getEntriesAfter(int tick, long maxCount, long maxBytes) {
        var selected = new ArrayList<LogEntry>();
        long sizeBytes = 0;
        for (LogEntry entry : entries.tailMap(tick, false).values()) {
            if (selected.size() == maxCount || sizeBytes >= maxBytes) {
                break;
            }
            selected.add(entry);
            sizeBytes += entry.sizeBytes;
        }
        return selected;
    }

    void addEntry(LogEntry entry) {
        entries.put(entry.header.position().tick(), entry);
        logBytes += entry.sizeBytes;
        entry.previous = lastEntry;
        lastEntry = entry;
    }

    /** Drops the in-memory copies of the durable records up to {@code maxTick}. */
    void evictRecords(int maxTick) {
        for (LogEntry entry = lastEntry; entry != null && !entry.isRemoved; entry = entry.previous) {
            if (entry.record == null) {
                return;
            }
            if (entry.segment != null && entry.header.position().tick() <= maxTick) {
                entry.record = null;
            }
        }
    }
}
