package io.tickgraph.engine.shard;

import io.tickgraph.engine.state.ColumnCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The columns and blocks that a model obtains during one call. All executors on a thread share them. */
final class BlockScratch {
    private static final ThreadLocal<BlockScratch> CURRENT = ThreadLocal.withInitial(BlockScratch::new);

    /** Hands out objects in one order after each reset, so that they stay in the core's cache. */
    private static final class Pool<T> {
        /** Further objects are left to the garbage collector. */
        private static final int MAX_SIZE = 256;

        private final Supplier<T> factory;
        private final List<T> objects = new ArrayList<>();
        private int usedCount;

        Pool(Supplier<T> factory) {
            this.factory = factory;
        }

        T takeObject() {
            if (usedCount < objects.size()) {
                return objects.get(usedCount++);
            }
            T object = factory.get();
            if (usedCount < MAX_SIZE) {
                objects.add(object);
                usedCount++;
            }
            return object;
        }
    }

    private final Pool<long[]> longColumns = new Pool<>(() -> new long[ColumnCache.BATCH_SIZE]);
    private final Pool<double[]> doubleColumns = new Pool<>(() -> new double[ColumnCache.BATCH_SIZE]);
    private final Pool<BlockRows> blockRows = new Pool<>(BlockRows::new);

    private BlockScratch() {}

    static BlockScratch getCurrent() {
        return CURRENT.get();
    }

    /** Ends the use of all objects that were taken. */
    void releaseAll() {
        longColumns.usedCount = 0;
        doubleColumns.usedCount = 0;
        blockRows.usedCount = 0;
    }

    /** The content is undefined. */
    long[] takeLongs() {
        return longColumns.takeObject();
    }

    double[] takeDoubles() {
        return doubleColumns.takeObject();
    }

    BlockRows takeRows() {
        return blockRows.takeObject();
    }
}
