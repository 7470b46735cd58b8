package io.tickgraph.engine.signal;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.engine.memory.NativeMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * The signals of a {@link PullInbox} on cut edges, as an unordered list. An <b>entry</b> has, from its highest bits, the
 * target, the incoming group and the level. A scan of the list replaces the cache misses with which a stop would read
 * the graph again, and an index by target (journal/pull-by-column.md).
 */
final class RemoteSignals implements CheckedState {
    private static final int LEVEL_BITS = 9;
    private static final int GROUP_BITS = 30;
    private static final int TARGET_SHIFT = GROUP_BITS + LEVEL_BITS;

    private final NativeBuffer entries;
    private final CheckedLong entryCount;

    /** The number of entries at the last {@link #applyRemovals}. {@link #removedGroups} applies only to those. */
    private final CheckedLong oldEntryCount;

    private final IndexSet removedGroups;
    private long checksum;

    RemoteSignals(int groupCount, NativeArena arena, CheckedParts parts) {
        entries = new NativeBuffer(arena);
        entryCount = parts.addPart(new CheckedLong());
        oldEntryCount = parts.addPart(new CheckedLong());
        removedGroups = parts.addPart(new IndexSet(groupCount));
    }

    static int getTarget(long entry) {
        return (int) (entry >>> TARGET_SHIFT);
    }

    static int getGroup(long entry) {
        return (int) (entry >>> LEVEL_BITS) & ((1 << GROUP_BITS) - 1);
    }

    /** Returns the number of {@code sortedEntries} whose target is at most {@code vertex}. */
    static int countEntries(LongArrayList sortedEntries, int vertex) {
        // No entry has all bits of its level set, so the search fails.
        long key = ((vertex + 1L) << TARGET_SHIFT) - 1;
        return ~Arrays.binarySearch(sortedEntries.elements(), 0, sortedEntries.size(), key);
    }

    /** Adds an entry for each edge of {@code batch}, with one of {@code levels}. */
    void addEdges(EdgeBatch batch, int[] levels) {
        int first = getVerified(entryCount);
        int count = batch.targetCount;
        long address = entries.reserveBytes(((long) first + count) * Long.BYTES) + (long) first * Long.BYTES;
        long sum = 0;
        for (int position = 0; position < count; position++) {
            long entry = ((long) batch.targets[position] << TARGET_SHIFT)
                    | ((long) batch.sources[batch.targetRows[position]] << LEVEL_BITS)
                    | levels[position];
            UnsafeApi.putLong(address + (long) position * Long.BYTES, entry);
            sum += Checksums.weighWord(first + position, entry);
        }
        checksum += sum;
        entryCount.add(count);
    }

    /** Makes {@link #applyRemovals} remove the entries of the first {@code count} of {@code groups}. */
    void markRemoved(int[] groups, int count) {
        for (int index = 0; index < count; index++) {
            removedGroups.add(groups[index]);
        }
    }

    /** Removes the marked entries, subtracts their levels from {@code counts} and returns their number. */
    int applyRemovals(SignalCounts counts, Workspace workspace) {
        int count = 0;
        if (!removedGroups.isEmpty()) {
            IndexList indexes = workspace.positions;
            listEntries(removedGroups, LEVEL_BITS, getVerified(oldEntryCount), indexes);
            count = indexes.getSize();
            int[] targets = workspace.sources.resize(count);
            removeEntries(indexes.getValues(), count, targets);
            if (count > 0) {
                counts.addToEach(targets, count, indexes.getValues());
            }
            removedGroups.clear();
            entries.shrinkCapacity(entryCount.get() * Long.BYTES);
        }
        finishAdditions();
        return count;
    }

    /** Makes the entries so far subject to {@link #markRemoved}. */
    void finishAdditions() {
        oldEntryCount.set(entryCount.get());
    }

    /** Replaces the content of {@code output} with the entries whose target is in {@code vertices}, ascending. */
    void selectEntries(IndexSet vertices, IndexList scratch, LongArrayList output) {
        listEntries(vertices, TARGET_SHIFT, getVerified(entryCount), scratch);
        output.size(scratch.getSize());
        long[] selected = output.elements();
        for (int index = 0; index < scratch.getSize(); index++) {
            selected[index] = UnsafeApi.getLong(getAddress(scratch.getValues()[index]));
        }
        Arrays.sort(selected, 0, output.size());
    }

    void clearEntries() {
        checksum -= sumEntries();
        entryCount.set(0);
        oldEntryCount.set(0);
        removedGroups.clear();
    }

    @Override
    public boolean isIntact() {
        return entryCount.isIntact() && checksum == sumEntries();
    }

    @Override
    public void flipBit(long bitIndex) {
        if (entryCount.get() > 0) {
            long address = getAddress((int) (bitIndex / Long.SIZE % entryCount.get()));
            UnsafeApi.putLong(address, UnsafeApi.getLong(address) ^ (1L << bitIndex));
        }
    }

    /** Lists the indexes below {@code end} of the entries whose field at {@code shift} is in {@code members}. */
    private void listEntries(IndexSet members, int shift, int end, IndexList output) {
        int[] indexes = output.resize(end);
        long[] words = members.getWords();
        long address = entries.getAddress();
        long count = 0;
        for (int index = 0; index < end; index++) {
            int field = (int) (UnsafeApi.getLong(address + (long) index * Long.BYTES) >>> shift);
            UnsafeApi.putInt(indexes, NativeMemory.INT_ARRAY_OFFSET + count * Integer.BYTES, index);
            count += (words[(field & ((1 << GROUP_BITS) - 1)) >>> IndexSet.WORD_SHIFT] >>> field) & 1;
        }
        output.resize((int) count);
    }

    /** Fills the gaps at the ascending {@code indexes} from the end, and replaces each with the negative level. */
    private void removeEntries(int[] indexes, int count, int[] targets) {
        int last = getVerified(entryCount);
        long sum = 0;
        for (int position = count - 1; position >= 0; position--) {
            long address = getAddress(indexes[position]);
            long entry = UnsafeApi.getLong(address);
            long movedEntry = UnsafeApi.getLong(getAddress(--last));
            UnsafeApi.putLong(address, movedEntry);
            sum += Checksums.weighWord(last, movedEntry) - Checksums.weighChange(indexes[position], entry, movedEntry);
            targets[position] = getTarget(entry);
            indexes[position] = -((int) entry & ((1 << LEVEL_BITS) - 1));
        }
        checksum -= sum;
        entryCount.add(-count);
    }

    /** Returns a count that bounds unchecked reads. */
    private static int getVerified(CheckedLong count) {
        if (!count.isIntact()) {
            throw new CorruptStateException("The number of signals on cut edges does not match its checksum");
        }
        return (int) count.get();
    }

    private long sumEntries() {
        return Checksums.weighMemory(0, entries.getAddress(), getVerified(entryCount));
    }

    private long getAddress(int index) {
        return entries.getAddress() + (long) index * Long.BYTES;
    }
}
