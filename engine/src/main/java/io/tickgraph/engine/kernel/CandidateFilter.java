package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;
import static io.tickgraph.engine.kernel.BoundTables.HIGH_LEVEL;
import static io.tickgraph.engine.kernel.BoundTables.LEVELS_PER_OCTAVE;
import static io.tickgraph.engine.kernel.BoundTables.LOW_LEVEL;
import static io.tickgraph.engine.kernel.BoundTables.MAX_FACTOR_LEVEL;
import static io.tickgraph.engine.memory.NativeMemory.BYTE_ARRAY_OFFSET;
import static io.tickgraph.engine.memory.NativeMemory.LONG_ARRAY_OFFSET;
import static io.tickgraph.graph.EdgeSpans.MAX_ROW_COUNT;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.event.AttemptThresholds;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.LaneBits;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.EdgeSpans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Finds the <b>candidates</b>, the edges whose leading byte does not rule out an attempt. An edge's code gives the level of its
 * bound, the level gives the highest byte of an attempt, and eight bytes are compared at once. A candidate is numbered 8 times
 * its span plus its index in the span. One instance serves a thread.
 */
final class CandidateFilter {
    private static final long LOW_BITS = LaneBits.getLowestBits(0);
    private static final long HIGH_BITS = LOW_BITS << (Byte.SIZE - 1);
    private static final long GATHER_FACTOR = LaneBits.getGatherFactor(0);

    private static final long SHORT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(short[].class);

    // The range of the sum of the levels of a bound and a factor.
    private static final int MIN_LEVEL = LOW_LEVEL - 2 * MAX_FACTOR_LEVEL;
    private static final int LEVEL_COUNT = HIGH_LEVEL + 2 * MAX_FACTOR_LEVEL + 1 - MIN_LEVEL;

    /** By the length of a window and the level of a bound, the highest leading byte of an edge with an attempt. */
    private static final byte[] MAX_BYTES = tabulateMaxBytes();

    /** By row: the key of its window, and the byte offsets of its levels and of the entry of {@link #MAX_BYTES} for the level 0. */
    private final long[] rows = new long[3 * MAX_ROW_COUNT];

    // By span. A code has 16 bits, so a span has two words of them.
    private long[] codes = LongArrays.EMPTY_ARRAY;
    private long[] maxBytes = LongArrays.EMPTY_ARRAY;
    private long[] leadingBytes = LongArrays.EMPTY_ARRAY;
    private long[] nextBytes = LongArrays.EMPTY_ARRAY;
    private byte[] masks = ByteArrays.EMPTY_ARRAY;

    private final IndexList candidates = new IndexList();

    void setRow(int row, long key, int firstEntry, double factor, int tickCount) {
        int baseLevel =
                factor == 1 ? 0 : Math.clamp(BoundTables.computeLevel(factor), -MAX_FACTOR_LEVEL, MAX_FACTOR_LEVEL);
        rows[3 * row] = key;
        rows[3 * row + 1] = SHORT_ARRAY_OFFSET + (long) firstEntry * Short.BYTES;
        rows[3 * row + 2] =
                BYTE_ARRAY_OFFSET + (long) Math.clamp(tickCount, 0, WINDOW_TICKS) * LEVEL_COUNT + baseLevel - MIN_LEVEL;
    }

    /** Returns the candidates of all rows, in ascending order. */
    IndexList findCandidates(EdgeStrengths strengths, BoundTables tables, EdgeSpans spans) {
        int count = spans.getSpanCount();
        codes = LongArrays.grow(codes, 2 * count, 0);
        maxBytes = LongArrays.grow(maxBytes, count, 0);
        leadingBytes = LongArrays.grow(leadingBytes, count, 0);
        nextBytes = LongArrays.grow(nextBytes, count, 0);
        masks = ByteArrays.grow(masks, count + Long.BYTES, 0);
        strengths.readCodes(spans, codes);
        prepareSpans(spans.getLocations(), count, tables.getLevels(), tables.levelsVary());
        Draws.drawWithKeys(leadingBytes, -1, count, nextBytes);
        Draws.drawWithKeys(leadingBytes, 0, count, leadingBytes);
        joinBytes(spans.getLocations(), nextBytes, count, leadingBytes);
        compareBytes(leadingBytes, count, maxBytes);
        gatherMasks(maxBytes, spans.getLocations(), count, masks);
        Arrays.fill(masks, count, count + Long.BYTES, (byte) 0);
        candidates.resize(0);
        for (int span = 0; span < count; span += Long.BYTES) {
            candidates.appendBits(span * EdgeSpans.MAX_LENGTH, LaneBits.getBits(masks, span));
        }
        return candidates;
    }

    /** Returns the number of candidates in the spans {@code start..end-1}. */
    int countCandidates(int start, int end) {
        int count = 0;
        int span = start;
        for (; end - span >= Long.BYTES; span += Long.BYTES) {
            count += Long.bitCount(LaneBits.getBits(masks, span));
        }
        return count + Long.bitCount(LaneBits.getBits(masks, span) & ~(-1L << ((end - span) * Byte.SIZE)));
    }

    /** Returns the codes of the last spans, as 16-bit lanes. */
    long[] getCodes() {
        return codes;
    }

    /** Returns the leading bytes of the last spans, as 8-bit lanes. */
    long[] getLeadingBytes() {
        return leadingBytes;
    }

    /** Stores the highest bytes, and the seed of the draw that has the first leading byte. */
    private void prepareSpans(long[] locations, int count, short[] levels, boolean levelsVary) {
        long[] rowWords = rows;
        long[] spanCodes = codes;
        long[] output = maxBytes;
        long[] seeds = leadingBytes;
        for (int span = 0; span < count; span++) {
            long location = NativeMemory.getElement(locations, span);
            long row = 3L * EdgeSpans.decodeRow(location);
            NativeMemory.setElement(
                    seeds,
                    span,
                    NativeMemory.getElement(rowWords, row)
                            + ~((long) EdgeSpans.decodeRank(location) >>> 3) * Hashing.GAMMA);
            long levelOffset = NativeMemory.getElement(rowWords, row + 1);
            long byteOffset = NativeMemory.getElement(rowWords, row + 2);
            if (!levelsVary) {
                long maxByte = Byte.toUnsignedLong(
                        UnsafeApi.getByte(MAX_BYTES, byteOffset + UnsafeApi.getShort(levels, levelOffset)));
                NativeMemory.setElement(output, span, maxByte * LOW_BITS);
                continue;
            }
            for (int lane = 0; lane < EdgeSpans.MAX_LENGTH; lane++) {
                long code = UnsafeApi.getChar(spanCodes, LONG_ARRAY_OFFSET + 2L * Long.BYTES * span + 2L * lane);
                long level = UnsafeApi.getShort(levels, levelOffset + code * Short.BYTES);
                UnsafeApi.putByte(
                        output,
                        LONG_ARRAY_OFFSET + (long) Long.BYTES * span + lane,
                        UnsafeApi.getByte(MAX_BYTES, byteOffset + level));
            }
        }
    }

    /** A span may have its bytes in two draws. */
    private static void joinBytes(long[] locations, long[] highWords, int count, long[] lowWords) {
        for (int span = 0; span < count; span++) {
            int shift = (int) locations[span] * Byte.SIZE;
            lowWords[span] = (lowWords[span] >>> shift) | (highWords[span] << 1 << ~shift);
        }
    }

    /** Replaces each of the highest bytes with one whose sign tells whether the leading byte does not exceed it. */
    private static void compareBytes(long[] words, int count, long[] maxWords) {
        for (int span = 0; span < count; span++) {
            long lowDifferences = (maxWords[span] | HIGH_BITS) - (words[span] & ~HIGH_BITS);
            maxWords[span] =
                    (lowDifferences ^ ((lowDifferences ^ maxWords[span]) & (maxWords[span] ^ words[span]))) & HIGH_BITS;
        }
    }

    private static void gatherMasks(long[] signs, long[] locations, int count, byte[] output) {
        for (int span = 0; span < count; span++) {
            output[span] = (byte)
                    (LaneBits.gatherHighBits(signs[span], GATHER_FACTOR) & EdgeSpans.decodeMask(locations[span]));
        }
    }

    private static byte[] tabulateMaxBytes() {
        byte[] table = new byte[(WINDOW_TICKS + 1) * LEVEL_COUNT];
        for (int length = 0; length <= WINDOW_TICKS; length++) {
            Arrays.fill(table, length * LEVEL_COUNT + HIGH_LEVEL - MIN_LEVEL, (length + 1) * LEVEL_COUNT, (byte) -1);
        }
        for (int level = LOW_LEVEL; level < HIGH_LEVEL; level++) {
            double bound = StrictMath.pow(2, (double) level / LEVELS_PER_OCTAVE);
            for (int length = 1; length <= WINDOW_TICKS; length++) {
                // The summand covers the rounding.
                double probability = 1 - AttemptThresholds.boundExponential(bound * length) + 0x1p-30;
                table[length * LEVEL_COUNT + level - MIN_LEVEL] = (byte) Math.min(0xFF, (int) (probability * 0x100));
            }
        }
        return table;
    }
}
