package io.tickgraph.graph;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.agrona.UnsafeApi;

/**
 * A substitute for the prefetch instruction, which Java lacks: minimal loops that load each cache line once, so that many
 * misses overlap. All addresses must be readable native memory.
 */
public final class Prefetcher {
    private static final int LINE_SHIFT = 6;
    private static final int LINE_BYTES = 1 << LINE_SHIFT;
    private static final int UNROLLED_LINE_COUNT = 4;

    /** The hardware prefetcher continues a longer range. */
    private static final int MAX_RANGE_LINE_COUNT = 32;

    private static final ThreadLocal<Prefetcher> CURRENT = ThreadLocal.withInitial(Prefetcher::new);

    /**
     * Storing this sum of the loaded words keeps the compiler from removing the loads. More misses overlap in a floating-point
     * sum than in an integer sum or a copy (journal/edge-visits.md).
     */
    double checksum;

    private long[] lines = LongArrays.EMPTY_ARRAY;

    private Prefetcher() {}

    /** Returns the instance of the calling thread. */
    public static Prefetcher getCurrent() {
        return CURRENT.get();
    }

    /** Loads 8 bytes at each of the elements {@code indexes[start..end)} of the array at {@code address}. */
    public void touchElements(long address, long strideBytes, int[] indexes, int start, int end) {
        double sum = 0;
        for (int index = start; index < end; index++) {
            sum += UnsafeApi.getDouble(address + indexes[index] * strideBytes);
        }
        checksum = sum;
    }

    /** Loads the lines of {@code sizeBytes} from {@code address}, which is a multiple of 8. */
    public void touchRange(long address, int sizeBytes) {
        double sum = 0;
        for (int line = 0; line < sizeBytes / LINE_BYTES; line++) {
            sum += UnsafeApi.getDouble(address + (long) line * LINE_BYTES);
        }
        checksum = sum;
    }

    /** Loads 8 bytes, which may span two lines, at each of {@code addresses[0..count)}. */
    void touchWords(long[] addresses, int count) {
        double sum = 0;
        for (int index = 0; index < count; index++) {
            sum += UnsafeApi.getDouble(addresses[index]);
        }
        checksum = sum;
    }

    /** Loads the one or two lines of {@code sizeBytes}, at most 64, from each of {@code addresses[0..count)}. */
    void touchShortRanges(long[] addresses, int count, int sizeBytes) {
        long[] output = reserveLines(count);
        for (int index = 0; index < count; index++) {
            output[index] = findSpanningWord(addresses[index], sizeBytes);
        }
        touchWords(output, count);
    }

    /** Like the overload, for the first two lines of ranges of {@code sizesBytes}, rounded up to {@code blockBytes}. */
    void touchShortRanges(long[] addresses, int[] sizesBytes, int count, int blockBytes) {
        long[] output = reserveLines(count);
        for (int index = 0; index < count; index++) {
            output[index] =
                    findSpanningWord(addresses[index], (Math.max(1, sizesBytes[index]) + blockBytes - 1) & -blockBytes);
        }
        touchWords(output, count);
    }

    /** Like {@link #touchElements}, for the first two lines of elements of at least 8 bytes. */
    public void touchRecords(long address, long strideBytes, int[] indexes, int start, int end) {
        long[] output = reserveLines(end - start);
        for (int index = start; index < end; index++) {
            output[index - start] = findSpanningWord(address + indexes[index] * strideBytes, strideBytes);
        }
        touchWords(output, end - start);
    }

    /**
     * Loads {@code count} rows of 24-bit targets, and {@code surplusBytes} after each, up to four lines; the hardware
     * prefetcher does the rest. A load that spans two lines costs little more than one that does not.
     */
    void touchRows(long[] addresses, int[] rowStarts, int count, int surplusBytes) {
        long[] output = reserveLines(2 * count);
        int wordCount = 0;
        for (int row = 0; row < count; row++) {
            long sizeBytes = (long) (rowStarts[row + 1] - rowStarts[row]) * GraphShard.TARGET_BYTES + surplusBytes;
            long lastWord = addresses[row] + sizeBytes - Long.BYTES;
            long spanningWord = addresses[row] | (LINE_BYTES - 1);
            output[wordCount] = Math.min(spanningWord, lastWord);
            output[wordCount + 1] = Math.min(spanningWord + 2 * LINE_BYTES, lastWord);
            long reachesThirdLine = (spanningWord + LINE_BYTES - (lastWord + Long.BYTES - 1)) >>> (Long.SIZE - 1);
            wordCount += 1 + (int) reachesThirdLine;
        }
        touchWords(output, wordCount);
    }

    /**
     * Loads {@code count} ranges of packed values in {@code section}, up to {@link #MAX_RANGE_LINE_COUNT} lines of each. A range has
     * {@code lengths} values of {@code bitWidth} from the bit {@code bitOffsets}, and then {@code surplusBytes}.
     */
    void touchRanges(Section section, long[] bitOffsets, int[] lengths, int bitWidth, int surplusBytes, int count) {
        long[] output = reserveLines(count * MAX_RANGE_LINE_COUNT);
        int lineCount = 0;
        for (int range = 0; range < count; range++) {
            long endBit = bitOffsets[range] + Integer.toUnsignedLong(lengths[range]) * bitWidth;
            // A section need not start at a line, and a whole line is readable if one of its bytes is.
            long address = section.getAddress(Math.min(section.maxOffset(), bitOffsets[range] >>> 3)) & -LINE_BYTES;
            long last = section.address() + Math.min(section.maxOffset(), (endBit >>> 3) + surplusBytes);
            long maxLineCount = MAX_RANGE_LINE_COUNT & -Integer.signum(lengths[range]);
            int end = lineCount + (int) Math.min(maxLineCount, ((last - address) >>> LINE_SHIFT) + 1);
            // The surplus addresses make the trip count predictable, and the next range overwrites them.
            do {
                for (int step = 0; step < UNROLLED_LINE_COUNT; step++) {
                    output[lineCount + step] = address + (long) step * LINE_BYTES;
                }
                address += UNROLLED_LINE_COUNT * LINE_BYTES;
                lineCount += UNROLLED_LINE_COUNT;
            } while (Integer.compareUnsigned(lineCount, end) < 0);
            lineCount = end;
        }
        touchWords(output, lineCount);
    }

    /** Returns a scratch array of at least {@code count} elements, which is valid until the next call. */
    long[] reserveLines(int count) {
        lines = LongArrays.grow(lines, count, 0);
        return lines;
    }

    /** Returns the address of 8 bytes that overlap both of the first two lines of a range, or its only line. */
    private static long findSpanningWord(long address, long sizeBytes) {
        return address + Math.min(~(int) address & (LINE_BYTES - 1), (int) sizeBytes - Long.BYTES);
    }
}
