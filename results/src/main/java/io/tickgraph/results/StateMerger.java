package io.tickgraph.results;

import java.io.IOException;
import java.util.List;

/** Merges the rows of cursors whose vertices are disjoint. Single use. */
final class StateMerger {
    /** Small, since the batches of all shards should stay in the cache when their ids are interleaved. */
    private static final int BATCH_VALUE_COUNT = 512;

    /** The key of an exhausted cursor. Keys are compared as unsigned, which makes it the largest. */
    private static final long END = -1;

    private final int rowLength;

    // A binary min-heap, whose keys are the next vertex ids of the batches.
    private final Batch[] batches;
    private final long[] keys;

    /** Receives the rows in {@code values[start..end)}. */
    interface RowConsumer {
        void acceptRows(long[] values, int start, int end) throws IOException;
    }

    private static final class Batch {
        final StateCursor cursor;
        final long[] values;
        int start;
        int end;

        Batch(StateCursor cursor, int rowLength) {
            this.cursor = cursor;
            values = new long[Math.max(rowLength, BATCH_VALUE_COUNT)];
        }
    }

    /** {@code cursors} must not be empty. */
    StateMerger(List<StateCursor> cursors, int rowLength) {
        this.rowLength = rowLength;
        batches = cursors.stream().map(cursor -> new Batch(cursor, rowLength)).toArray(Batch[]::new);
        keys = new long[batches.length];
    }

    void mergeRows(RowConsumer consumer) throws IOException {
        for (int index = batches.length - 1; index >= 0; index--) {
            updateKey(index);
        }
        long previousId = -1;
        while (keys[0] != END) {
            Batch batch = batches[0];
            long limitId = batches.length > 1 ? keys[findSmallerChild(0)] : END;
            int end = batch.start;
            do {
                long id = batch.values[end];
                if (id <= previousId) {
                    throw new IOException("Cannot export the state: vertex id " + id + " is repeated or out of order");
                }
                previousId = id;
                end += rowLength;
            } while (end < batch.end && Long.compareUnsigned(batch.values[end], limitId) < 0);
            consumer.acceptRows(batch.values, batch.start, end);
            batch.start = end;
            updateKey(0);
        }
    }

    /** Refills the batch at {@code index} if it is empty, and sifts it down. */
    private void updateKey(int index) throws IOException {
        Batch batch = batches[index];
        if (batch.start == batch.end) {
            batch.start = 0;
            batch.end = batch.cursor.readRows(batch.values) * rowLength;
        }
        long key = batch.end == 0 ? END : batch.values[batch.start];
        int parent = index;
        while (2 * parent + 1 < batches.length) {
            int child = findSmallerChild(parent);
            if (Long.compareUnsigned(key, keys[child]) <= 0) {
                break;
            }
            batches[parent] = batches[child];
            keys[parent] = keys[child];
            parent = child;
        }
        batches[parent] = batch;
        keys[parent] = key;
    }

    private int findSmallerChild(int parent) {
        int left = 2 * parent + 1;
        return left + 1 < keys.length
                ? left + (Long.compareUnsigned(keys[left + 1], keys[left]) >>> (Integer.SIZE - 1))
                : left;
    }
}
