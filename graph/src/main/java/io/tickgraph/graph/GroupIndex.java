package io.tickgraph.graph;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;

/**
 * Finds the edges of a shard's incoming groups in an eighth of the memory that their starts take in the file, which
 * spares each scattered group a cache miss (journal/remote-edge-visits.md). Not thread-safe.
 *
 * <p>An entry describes 16 groups. From the lowest bit, it has a bitmap of the edges at which they start and the last
 * one ends, the first edge, and a parity bit. The groups of an entry with odd parity are looked up in the file: they
 * have too many edges, or the entry is corrupt.
 */
public final class GroupIndex {
    private static final int ENTRY_SHIFT = 4;
    private static final int GROUPS_PER_ENTRY = 1 << ENTRY_SHIFT;
    private static final int BITMAP_LENGTH = 33;
    private static final long ENTRY_WITH_ODD_PARITY = 1;
    private static final int ENTRIES_PER_CACHE_LINE = 8;

    private final GraphShard shard;
    private long[] entries = LongArrays.EMPTY_ARRAY;

    /** The number of groups that were located before the entries were built. */
    private long lookupCount;

    /** The sum of the prefetched entries. Storing it keeps the compiler from removing the loads. */
    long prefetchChecksum;

    public GroupIndex(GraphShard shard) {
        this.shard = shard;
    }

    /** Builds the entries once they would have saved more time than that takes, so never just after a restore. */
    public void buildIfProfitable() {
        if (entries.length == 0 && lookupCount > shard.getGroupCount()) {
            long[] built = new long[Math.ceilDiv(shard.getGroupCount(), GROUPS_PER_ENTRY)];
            for (int index = 0; index < built.length; index++) {
                built[index] = encodeEntry(index << ENTRY_SHIFT);
            }
            entries = built;
        }
    }

    /** Prefetches all entries if {@code groupCount} scattered groups would read most of their cache lines anyway. */
    public void prefetchIfDense(int groupCount) {
        if (groupCount > entries.length / ENTRIES_PER_CACHE_LINE) {
            long sum = 0;
            for (int index = 0; index < entries.length; index += ENTRIES_PER_CACHE_LINE) {
                sum += entries[index];
            }
            prefetchChecksum = sum;
        }
    }

    /** Fault injection: inverts the bit at the non-negative {@code bitIndex}, modulo the size. */
    public void flipBit(long bitIndex) {
        if (entries.length > 0) {
            entries[(int) (bitIndex / Long.SIZE % entries.length)] ^= 1L << bitIndex;
        }
    }

    /** Sets the first edges and row starts of {@code batch}, and returns its edge count, which may overflow an int. */
    long locateGroups(RowBatch batch) {
        lookupCount += batch.rowCount;
        long[] words = entries;
        int[] groups = batch.sources;
        int[] firstEdges = batch.firstEdges;
        int[] rowStarts = batch.rowStarts;
        int groupCount = shard.getGroupCount();
        int localEdgeCount = shard.getLocalEdgeCount();
        long position = 0;
        for (int row = 0, rowCount = batch.rowCount; row < rowCount; row++) {
            int group = Objects.checkIndex(groups[row], groupCount);
            long entry = words.length == 0 ? ENTRY_WITH_ODD_PARITY : words[group >>> ENTRY_SHIFT];
            int firstEdge;
            if ((Long.bitCount(entry) & 1) == 0) {
                long bounds = Long.expand(3L << (group & (GROUPS_PER_ENTRY - 1)), entry);
                int offset = Long.numberOfTrailingZeros(bounds);
                firstEdge = (int) (entry << 1 >>> (BITMAP_LENGTH + 1)) + offset;
                position += Long.numberOfTrailingZeros(bounds & (bounds - 1)) - offset;
            } else {
                long bounds = shard.groupEdgeStarts.getLong((long) group * Integer.BYTES);
                firstEdge = (int) bounds;
                position += Integer.toUnsignedLong((int) (bounds >>> Integer.SIZE) - firstEdge);
            }
            firstEdges[row] = localEdgeCount + firstEdge;
            rowStarts[row + 1] = (int) position;
        }
        return position;
    }

    private long encodeEntry(int firstGroup) {
        int firstEdge = shard.groupEdgeStarts.getIntAtIndex(firstGroup);
        if (firstEdge < 0 || firstEdge > GraphShard.MAX_EDGE_COUNT) {
            return ENTRY_WITH_ODD_PARITY;
        }
        long entry = ((long) firstEdge << BITMAP_LENGTH) | 1;
        int endGroup = Math.min(shard.getGroupCount(), firstGroup + GROUPS_PER_ENTRY);
        long previousOffset = 0;
        for (int group = firstGroup + 1; group <= endGroup; group++) {
            long offset = (long) shard.groupEdgeStarts.getIntAtIndex(group) - firstEdge;
            if (offset <= previousOffset || offset >= BITMAP_LENGTH) {
                return ENTRY_WITH_ODD_PARITY;
            }
            entry |= 1L << offset;
            previousOffset = offset;
        }
        return entry | ((long) Long.bitCount(entry) << (Long.SIZE - 1));
    }
}
