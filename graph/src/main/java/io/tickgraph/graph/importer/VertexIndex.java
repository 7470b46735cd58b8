package io.tickgraph.graph.importer;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.InputChecks;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Assigns dense provisional indexes to sparse 64-bit ids, in the order in which concurrent threads present them. */
final class VertexIndex {
    private static final int MAX_VERTEX_COUNT = 2_000_000_000;
    private static final int STRIPE_COUNT = 1024;

    /**
     * The final numbering, which does not depend on row order.
     *
     * @param ids all ids, ascending; a vertex is an index into this array
     * @param vertices the vertex of each provisional index
     */
    record Numbering(long[] ids, int[] vertices) {
        long getId(int provisionalIndex) {
            return ids[vertices[provisionalIndex]];
        }
    }

    private final Long2IntOpenHashMap[] stripes = new Long2IntOpenHashMap[STRIPE_COUNT];
    private final AtomicInteger vertexCount = new AtomicInteger();

    VertexIndex() {
        clearStripes();
    }

    int getVertexCount() {
        return vertexCount.get();
    }

    /** Returns the provisional index of each id. Thread-safe; locks each stripe once per call. */
    int[] assignIndexes(LongArrayList ids) {
        int[] starts = new int[STRIPE_COUNT + 1];
        ids.forEach(id -> starts[getStripe(id)]++);
        for (int stripe = 1; stripe <= STRIPE_COUNT; stripe++) {
            starts[stripe] += starts[stripe - 1];
        }
        int[] offsets = new int[ids.size()];
        long[] groupedIds = new long[ids.size()];
        for (int offset = 0; offset < offsets.length; offset++) {
            int entry = --starts[getStripe(ids.getLong(offset))];
            offsets[entry] = offset;
            groupedIds[entry] = ids.getLong(offset);
        }
        int[] indexes = new int[ids.size()];
        int firstStripe = getStripe(Thread.currentThread().threadId());
        for (int step = 0; step < STRIPE_COUNT; step++) {
            int stripe = (firstStripe + step) % STRIPE_COUNT;
            Long2IntOpenHashMap map = stripes[stripe];
            synchronized (map) {
                for (int entry = starts[stripe]; entry < starts[stripe + 1]; entry++) {
                    indexes[offsets[entry]] = assignIndex(map, groupedIds[entry]);
                }
            }
        }
        return indexes;
    }

    private int assignIndex(Long2IntOpenHashMap map, long id) {
        int index = map.getOrDefault(id, -1);
        if (index < 0) {
            index = vertexCount.getAndIncrement();
            InputChecks.checkRange("The vertex count", index + 1L, 1, MAX_VERTEX_COUNT);
            map.put(id, index);
        }
        return index;
    }

    /** Sorts the ids and releases the hash tables. */
    Numbering finishNumbering() {
        long[] ids = new long[getVertexCount()];
        int count = 0;
        for (Long2IntOpenHashMap stripe : stripes) {
            long[] stripeIds = stripe.keySet().toLongArray();
            System.arraycopy(stripeIds, 0, ids, count, stripeIds.length);
            count += stripeIds.length;
        }
        LongArrays.parallelQuickSort(ids);
        int[] vertices = new int[ids.length];
        IntStream.range(0, ids.length)
                .parallel()
                .forEach(vertex -> vertices[stripes[getStripe(ids[vertex])].get(ids[vertex])] = vertex);
        clearStripes();
        return new Numbering(ids, vertices);
    }

    private void clearStripes() {
        Arrays.setAll(stripes, _ -> new Long2IntOpenHashMap());
    }

    private static int getStripe(long id) {
        return (int) Hashing.mix64(id) & (STRIPE_COUNT - 1);
    }
}
