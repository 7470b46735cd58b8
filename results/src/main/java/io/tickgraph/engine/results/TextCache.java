package io.tickgraph.engine.results;

import io.tickgraph.api.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of the encoded texts of one column. Not thread-safe. */
final class TextCache<T> {
    private static final int CAPACITY = 1 << 12;

    private final ColumnFormat format;
    private final Function<String, T> encoder;
    private final long[] values = new long[CAPACITY];
    private final List<@Nullable T> encodedTexts = new ArrayList<>(Collections.nCopies(CAPACITY, null));

    TextCache(ColumnFormat format, Function<String, T> encoder) {
        this.format = format;
        this.encoder = encoder;
    }

    /** Returns null for a missing value. */
    @Nullable
    T encodeValue(long value) {
        int index = (int) value & (CAPACITY - 1);
        T encoded = encodedTexts.get(index);
        if (encoded == null || values[index] != value) {
            String text = value == Column.NULL && format.hasNullValue()
                    ? null
                    : format.texts().apply(value);
            encoded = text == null ? null : encoder.apply(text);
            values[index] = value;
            encodedTexts.set(index, encoded);
        }
        return encoded;
    }
}
