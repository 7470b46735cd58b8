package io.tickgraph.graph;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A reusable copy of the boundary entries of many vertices of a {@link GraphShard}. It is loaded as a {@link RowBatch}
 * is: batch by batch, after a loop that only touches the cache lines.
 */
public final class BoundaryRows {
    private static final int BATCH_LENGTH = 2048;
    private static final int BLOCK_LENGTH = 4;
    private static final int BLOCK_BYTES = BLOCK_LENGTH * GraphShard.BOUNDARY_ENTRY_BYTES;
    private static final long INT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);

    /** Values for {@link GraphShard#getDestinationShard} and {@link GraphShard#getBoundaryIndex}. */
    public int[] entries = new int[BLOCK_LENGTH];

    /** The tag of each entry's vertex. */
    public int[] entryTags = new int[BLOCK_LENGTH];

    public int entryCount;

    private final long[] addresses = new long[BATCH_LENGTH];
    private final int[] sizesBytes = new int[BATCH_LENGTH];
    private final int[] outDegrees = new int[BATCH_LENGTH];

    /** Returns a tag with a {@code weight} of -1, 0 or 1, and a {@code key} below 2^30. */
    public static int createTag(int key, int weight) {
        return (key << 2) | (weight & 3);
    }

    public static int getKey(int tag) {
        return tag >>> 2;
    }

    public static int getWeight(int tag) {
        return (tag << (Integer.SIZE - 2)) >> (Integer.SIZE - 2);
    }

    /**
     * Replaces the entries with those of the first {@code count} of the ascending {@code vertices}, each of which has an
     * element of {@code tags}. Returns the sum of their out-degrees times their weights.
     */
    public int loadEntries(GraphShard shard, int[] vertices, int[] tags, int count) {
        Prefetcher prefetcher = Prefetcher.getCurrent();
        entryCount = 0;
        int degreeSum = 0;
        for (int first = 0; first < count; first += BATCH_LENGTH) {
            int rowCount = Math.min(BATCH_LENGTH, count - first);
            boolean isScattered = vertices[first + rowCount - 1] - vertices[first] >= 2 * rowCount;
            shard.locateRecords(vertices, first, rowCount, addresses);
            prefetcher.touchShortRanges(addresses, isScattered ? rowCount : 0, GraphShard.RECORD_PAIR_BYTES);
            reserveEntries(locateEntries(shard.rows, rowCount));
            prefetcher.touchShortRanges(addresses, sizesBytes, isScattered ? rowCount : 0, BLOCK_BYTES);
            degreeSum += sumDegrees(tags, first, rowCount);
            entryCount = copyEntries(tags, first, rowCount);
        }
        return degreeSum;
    }

    /** Replaces the addresses of vertex records with those of their entries, and returns the number of entries. */
    private long locateEntries(Section rows, int rowCount) {
        long sizeSum = 0;
        long margins = 0;
        for (int row = 0; row < rowCount; row++) {
            long record = addresses[row];
            long nextRecord = record + GraphShard.VERTEX_RECORD_BYTES;
            int edgeEnd = UnsafeApi.getInt(nextRecord);
            int entryStart = UnsafeApi.getInt(record + GraphShard.ENTRY_START_OFFSET);
            outDegrees[row] = edgeEnd
                    - UnsafeApi.getInt(record)
                    + UnsafeApi.getInt(nextRecord + GraphShard.OUTGOING_START_OFFSET)
                    - UnsafeApi.getInt(record + GraphShard.OUTGOING_START_OFFSET);
            long sizeBytes = (long) (UnsafeApi.getInt(nextRecord + GraphShard.ENTRY_START_OFFSET) - entryStart)
                    * GraphShard.BOUNDARY_ENTRY_BYTES;
            // An empty row gets offset 0, which spares its cache miss.
            long offset = GraphShard.computeRowOffset(edgeEnd, entryStart) & (-sizeBytes >> (Long.SIZE - 1));
            margins |= offset | sizeBytes | (rows.maxOffset() - offset - sizeBytes);
            addresses[row] = rows.address() + offset;
            sizesBytes[row] = (int) sizeBytes;
            sizeSum += sizeBytes;
        }
        if (margins < 0) {
            throw new IndexOutOfBoundsException("The boundary entries of a vertex are outside the rows");
        }
        return sizeSum / GraphShard.BOUNDARY_ENTRY_BYTES;
    }

    private void reserveEntries(long addedCount) {
        // A vertex has at most one entry per shard, so the sizes of valid rows fit an int.
        Objects.checkIndex(addedCount, Integer.MAX_VALUE / GraphShard.BOUNDARY_ENTRY_BYTES);
        int count = (int) Objects.checkIndex(entryCount + addedCount, GraphShard.MAX_EDGE_COUNT + 1L);
        if (entries.length - BLOCK_LENGTH < count) {
            entries = Arrays.copyOf(entries, count + count / 2 + BLOCK_LENGTH);
            entryTags = Arrays.copyOf(entryTags, entries.length);
        }
    }

    private int sumDegrees(int[] tags, int first, int rowCount) {
        int sum = 0;
        for (int row = 0; row < rowCount; row++) {
            sum += getWeight(tags[first + row]) * outDegrees[row];
        }
        return sum;
    }

    /** Appends the located entries in whole blocks, of which the next row overwrites the surplus. Returns the new count. */
    private int copyEntries(int[] tags, int first, int rowCount) {
        int[] entryOutput = Objects.requireNonNull(entries);
        int[] tagOutput = Objects.requireNonNull(entryTags);
        long offset = INT_ARRAY_OFFSET + (long) entryCount * Integer.BYTES;
        for (int row = 0; row < rowCount; row++) {
            long source = addresses[row];
            long tagPair = Integer.toUnsignedLong(tags[first + row]) * 0x1_0000_0001L;
            long endOffset = offset + sizesBytes[row];
            do {
                UnsafeApi.putLong(entryOutput, offset, UnsafeApi.getLong(source));
                UnsafeApi.putLong(entryOutput, offset + Long.BYTES, UnsafeApi.getLong(source + Long.BYTES));
                UnsafeApi.putLong(tagOutput, offset, tagPair);
                UnsafeApi.putLong(tagOutput, offset + Long.BYTES, tagPair);
                source += BLOCK_BYTES;
                offset += BLOCK_BYTES;
            } while (RowBatch.isBefore(offset, endOffset));
            offset = endOffset;
        }
        return (int) ((offset - INT_ARRAY_OFFSET) / Integer.BYTES);
    }
}
