package io.tickgraph.protocol.message;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The globals of a setup round, as far as they differ from those of the previous one. A tick may have two rounds per sample.
 *
 * @param entries the index and the new value of each changed word; words beyond the previous length count as 0
 */
public record GlobalsChange(int length, long[] entries) {
    public static GlobalsChange compareGlobals(long[] previous, long[] globals) {
        return new GlobalsChange(
                globals.length,
                IntStream.range(0, globals.length)
                        .filter(index -> globals[index] != (index < previous.length ? previous[index] : 0))
                        .boxed()
                        .flatMapToLong(index -> LongStream.of(index, globals[index]))
                        .toArray());
    }

    long[] applyChange(long[] previous) {
        long[] globals = Arrays.copyOf(previous, length);
        for (int offset = 0; offset < entries.length; offset += 2) {
            globals[(int) entries[offset]] = entries[offset + 1];
        }
        return globals;
    }
}
