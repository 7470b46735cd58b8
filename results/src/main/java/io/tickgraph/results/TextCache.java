package io.tickgraph.results;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of the encoded texts of one column. Not thread-safe. */
final class TextCache {
    private static final int CAPACITY = 1 << 12;

    private final ColumnFormat format;
    private final UnaryOperator<byte[]> encoder;
    private final Entry[] entries = new Entry[CAPACITY];

    static final class Entry {
        private final long value;
        private byte @Nullable [] text;

        private Entry(long value) {
            this.value = value;
        }

        /** Returns null for a missing value. */
        byte @Nullable [] getText() {
            return text;
        }
    }

    /** {@code encoder} converts the UTF-8 bytes of a text. */
    TextCache(ColumnFormat format, UnaryOperator<byte[]> encoder) {
        this.format = format;
        this.encoder = encoder;
    }

    /** Returns the entries of {@code count} values, {@code stride} apart. All cache misses are looked up at once. */
    Entry[] findEntries(long[] values, int start, int stride, int count) {
        var found = new Entry[count];
        var newEntries = new ArrayList<Entry>();
        var newValues = new LongArrayList();
        for (int row = 0; row < count; row++) {
            long value = values[start + row * stride];
            int index = (int) value & (CAPACITY - 1);
            if (entries[index] == null || entries[index].value != value) {
                entries[index] = new Entry(value);
                if (!format.isNullValue(value)) {
                    newEntries.add(entries[index]);
                    newValues.add(value);
                }
            }
            found[row] = entries[index];
        }
        byte[][] texts = format.texts().findTexts(newValues.toLongArray());
        for (int index = 0; index < texts.length; index++) {
            newEntries.get(index).text = texts[index] == null ? null : encoder.apply(texts[index]);
        }
        return found;
    }
}
