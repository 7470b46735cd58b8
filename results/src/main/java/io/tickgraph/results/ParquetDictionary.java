package io.tickgraph.results;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The distinct values of a Parquet column chunk, in the order of their first rows. Not thread-safe. */
final class ParquetDictionary {
    /** The index of a missing value. */
    static final int MISSING = -1;

    /** Enough for the labels of 3,000 counties, while a column of ids wastes little time before it exceeds it. */
    private static final int MAX_SIZE = 1 << 13;

    private static final int UNKNOWN = -2;

    private final ColumnFormat format;

    /** Sparse, so that a lookup rarely takes the unpredictable branch of a collision. */
    private final Long2IntOpenHashMap indexesByValue = new Long2IntOpenHashMap(128, 0.25f);

    /** Several values may have one text, such as the ticks of a date. */
    private final Map<ByteBuffer, Integer> indexesByText = new HashMap<>();

    private final LongArrayList entries = new LongArrayList();

    ParquetDictionary(ColumnFormat format) {
        this.format = format;
        indexesByValue.defaultReturnValue(UNKNOWN);
    }

    int getSize() {
        return entries.size();
    }

    /** Returns an array that starts with the entries. */
    long[] getEntries() {
        return entries.elements();
    }

    /** Stores the index of each of {@code values[0..count)}, adding new ones. Returns false if they are too many. */
    boolean findIndexes(long[] values, int count, int[] indexes) {
        for (int row = 0; row < count; row++) {
            int index = indexesByValue.get(values[row]);
            if (index == UNKNOWN) {
                if (indexesByValue.size() == MAX_SIZE) {
                    return false;
                }
                index = addValue(values[row]);
                indexesByValue.put(values[row], index);
            }
            indexes[row] = index;
        }
        return true;
    }

    private int addValue(long value) {
        if (format.column().type() == TableColumn.SqlType.VARCHAR) {
            byte[] text = format.findText(value);
            if (text == null) {
                return MISSING;
            }
            Integer knownIndex = indexesByText.putIfAbsent(ByteBuffer.wrap(text), entries.size());
            if (knownIndex != null) {
                return knownIndex;
            }
        } else if (format.isNullValue(value)) {
            return MISSING;
        }
        entries.add(value);
        return entries.size() - 1;
    }
}
