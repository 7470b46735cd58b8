package io.tickgraph.protocol.worker.replica;

import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The index of one shard's files on this worker: a checkpoint and the unbroken chain of records after it. Only this
 * package changes it.
 */
public final class Replica {
    public final int shard;

    /** In the order of their ticks. */
    final List<LogEntry> entries = new ArrayList<>();

    /** Renames and deletions of the checkpoint file; the first one is running. */
    final ArrayDeque<Runnable> fileOperations = new ArrayDeque<>();

    LogPosition checkpoint = LogPosition.INITIAL;
    CheckpointLayout layout = CheckpointLayout.EMPTY;
    Optional<BlobRef> linkedSnapshot = Optional.empty();

    /** Whether an installation has failed, after which the files may or may not have been replaced. */
    boolean isLayoutUncertain;

    long logBytes;
    int resetCount;

    Replica(int shard) {
        this.shard = shard;
    }

    /** Returns {@link LogPosition#INITIAL} if there is no checkpoint file. */
    public LogPosition getCheckpoint() {
        return checkpoint;
    }

    public CheckpointLayout getLayout() {
        return layout;
    }

    /** Returns the blob to which this process has linked the checkpoint, if any. */
    public Optional<BlobRef> getLinkedSnapshot() {
        return linkedSnapshot;
    }

    /** Returns how often the history was discarded instead of truncated, which invalidates operations in progress. */
    public int getResetCount() {
        return resetCount;
    }

    public LogPosition getLastPosition() {
        return getPositionBefore(entries.size());
    }

    /** Returns 0 if the log is empty. */
    public int getLastRecordBytes() {
        return entries.isEmpty() ? 0 : entries.getLast().sizeBytes;
    }

    /** Returns whether the checkpoint is at {@code position} and not being replaced, so that a read error is damage. */
    public boolean hasStableCheckpoint(LogPosition position) {
        return checkpoint.equals(position) && fileOperations.isEmpty();
    }

    public boolean hasLayout(CheckpointLayout expected) {
        return checkpoint.tick() >= 0 && !isLayoutUncertain && layout.equals(expected);
    }

    public boolean contains(LogPosition position) {
        return position.equals(getPositionBefore(countEntriesThrough(position.tick())));
    }

    /** Returns whether this replica spans the tick of {@code position} with another history. */
    public boolean contradicts(LogPosition position) {
        return checkpoint.tick() <= position.tick()
                && position.tick() <= getLastPosition().tick()
                && !contains(position);
    }

    /** Returns the records after {@code tick}, up to the one that reaches {@code maxBytes}, if they are in memory. */
    public List<LogRecord> getResidentRecords(int tick, long maxBytes) {
        var records = new ArrayList<LogRecord>();
        for (LogEntry entry : getEntriesAfter(tick, Integer.MAX_VALUE, maxBytes)) {
            if (entry.record == null) {
                break;
            }
            records.add(entry.record);
        }
        return records;
    }

    LogPosition getDurablePosition(int maxTick) {
        return getPositionBefore(countDurableEntries(maxTick));
    }

    List<LogEntry> getEntriesAfter(int tick, int maxCount, long maxBytes) {
        int startIndex = countEntriesThrough(tick);
        int endIndex = startIndex;
        for (long sizeBytes = 0;
                endIndex < entries.size() && endIndex - startIndex < maxCount && sizeBytes < maxBytes;
                endIndex++) {
            sizeBytes += entries.get(endIndex).sizeBytes;
        }
        return entries.subList(startIndex, endIndex);
    }

    void addEntry(LogEntry entry) {
        entries.add(entry);
        logBytes += entry.sizeBytes;
    }

    long countResidentBytes() {
        long sizeBytes = 0;
        for (int index = entries.size() - 1; index >= 0 && entries.get(index).record != null; index--) {
            sizeBytes += entries.get(index).sizeBytes;
        }
        return sizeBytes;
    }

    /** Drops the in-memory copies of the durable records up to {@code maxTick}. */
    void evictRecords(int maxTick) {
        for (int index = countDurableEntries(maxTick) - 1; index >= 0 && entries.get(index).record != null; index--) {
            entries.get(index).record = null;
        }
    }

    /** The binary search starts at the last entry, which most callers ask for. */
    int countEntriesThrough(int tick) {
        int low = 0;
        int high = entries.size();
        for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
            if (entries.get(probe).header.position().tick() <= tick) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }

    private int countDurableEntries(int maxTick) {
        int count = countEntriesThrough(maxTick);
        while (count > 0 && entries.get(count - 1).segment == null) {
            count--;
        }
        return count;
    }

    private LogPosition getPositionBefore(int index) {
        return index == 0 ? checkpoint : entries.get(index - 1).header.position();
    }
}
