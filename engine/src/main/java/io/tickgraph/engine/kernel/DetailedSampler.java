package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.POISSON_LIMIT;
import static io.tickgraph.engine.kernel.PointRounds.BOUNDS;
import static io.tickgraph.engine.kernel.PointRounds.HEADERS;
import static io.tickgraph.engine.kernel.PointRounds.KEYS;
import static io.tickgraph.engine.kernel.PointRounds.MAX_CANDIDATE_COUNT;
import static io.tickgraph.engine.kernel.PointRounds.SEGMENTS;
import static io.tickgraph.engine.memory.NativeMemory.LONG_ARRAY_OFFSET;
import static io.tickgraph.graph.EdgeSpans.MAX_ROW_COUNT;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.event.AttemptBounds;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.EdgeSpans;
import io.tickgraph.graph.GraphShard;
import java.util.function.IntConsumer;
import org.agrona.UnsafeApi;

/**
 * Draws the attempts of a block of senders whose edges have their own bounds. A calendar record has the sender, the edge's
 * {@linkplain EdgeStrengths reference}, and then the encoded threshold. One instance serves a thread.
 */
final class DetailedSampler {
    static final int RECORD_BYTES = 2 * Long.BYTES;

    private static final long DOUBLE_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(double[].class);
    private static final long LIMIT_BITS = Double.doubleToRawLongBits(POISSON_LIMIT);

    // The words of a row. See PointRounds for the first three.
    private static final int KEY = 0;
    private static final int SEGMENT = 1;
    private static final int HEADER = 2;
    private static final int FACTOR_BITS = 3;
    private static final int FIRST_ENTRY = 4;
    private static final int STATE = 5;
    private static final int TARGET_BASE = 6;
    private static final int ROW_LENGTH = 8;

    /** The graph and the destination of one shard's attempts. {@code weightCheck} throws for a sender with an invalid weight. */
    record Shard(EdgeStrengths strengths, AttemptBounds bounds, RecordCalendar calendar, IntConsumer weightCheck) {}

    private final EdgeSpans spans = new EdgeSpans();
    private final BoundTables tables = new BoundTables();
    private final CandidateFilter filter = new CandidateFilter();
    private final PointRounds rounds = new PointRounds();

    private final long[] rows = new long[MAX_ROW_COUNT * ROW_LENGTH];
    private final double[] maxBounds = new double[MAX_ROW_COUNT];

    // By candidate.
    private final int[] edges = new int[MAX_CANDIDATE_COUNT];
    private final long[] packedLayers = new long[MAX_CANDIDATE_COUNT];
    private final long[] packedWeights = new long[MAX_CANDIDATE_COUNT];
    private final int[] highCandidates = new int[MAX_CANDIDATE_COUNT];

    /** Adds the attempts of the segments that contain {@code tick}, from that tick. {@code factors} is by row of {@code windows}. */
    void sampleAttempts(Shard shard, Windows windows, double[] factors, int count, int tick, int segmentTicks) {
        rounds.wordCount = 0; // A failure on another shard may have left records.
        tables.resetTables(shard.strengths, shard.bounds);
        for (int first = 0; first < count; first += MAX_ROW_COUNT) {
            int rowCount = Math.min(MAX_ROW_COUNT, count - first);
            spans.loadSpans(shard.strengths.graph(), windows.vertices, first, rowCount);
            prepareRows(shard, windows, factors, first, rowCount);
            IndexList candidates = filter.findCandidates(shard.strengths, tables, spans);
            long startBytes = shard.calendar.getSizeBytes();
            double spareCount = windows.spareAttemptCount;
            selectSegments(windows, first, rowCount, tick, segmentTicks);
            spans.touchTargets(shard.strengths.graph());
            for (int start = 0; start < candidates.getSize(); start += MAX_CANDIDATE_COUNT) {
                sampleCandidates(
                        shard,
                        candidates.getValues(),
                        start,
                        Math.min(MAX_CANDIDATE_COUNT, candidates.getSize() - start));
            }
            // The estimates of the rates are several times too high.
            windows.spareAttemptCount =
                    spareCount - (double) (shard.calendar.getSizeBytes() - startBytes) / RECORD_BYTES;
        }
    }

    private void prepareRows(Shard shard, Windows windows, double[] factors, int first, int rowCount) {
        int codeBits = shard.strengths.getCodeBits();
        for (int row = 0; row < rowCount; row++) {
            int index = first + row;
            int slot = tables.findSlot(shard.strengths, shard.bounds, (int) windows.states[index]);
            maxBounds[row] = tables.getMaxBound(slot) * factors[index];
            filter.setRow(row, windows.keys[index], slot << codeBits, factors[index], windows.tickCounts[index]);
            setWord(row, KEY, windows.keys[index]);
            setWord(
                    row,
                    HEADER,
                    RecordCalendar.encodeTick(windows.firstTicks[index])
                            | RecordCalendar.encodeVertex(windows.vertices[index]));
            setWord(row, FACTOR_BITS, Double.doubleToRawLongBits(factors[index]));
            setWord(row, FIRST_ENTRY, (long) slot << codeBits);
            setWord(row, TARGET_BASE, spans.getTargetBase(row));
            setWord(row, STATE, windows.states[index]);
        }
    }

    private void selectSegments(Windows windows, int first, int rowCount, int tick, int segmentTicks) {
        for (int row = 0; row < rowCount; row++) {
            int start = spans.getSpanStart(row);
            int end = spans.getSpanStart(row + 1);
            if (start < end) {
                int tickCount = windows.tickCounts[first + row];
                // A candidate has one attempt, and further ones at the rate of its bound.
                double attemptRate = filter.countCandidates(start, end) * Math.min(1, 1.0 / tickCount + maxBounds[row]);
                int mask = windows.selectSegment(first + row, tick, attemptRate, segmentTicks);
                setWord(row, SEGMENT, ((long) tickCount << PointRounds.LENGTH_SHIFT) | Integer.toUnsignedLong(mask));
            }
        }
    }

    private void sampleCandidates(Shard shard, int[] candidates, int start, int count) {
        boolean hasHighBounds = loadCandidates(shard.strengths, candidates, start, count);
        if (!shard.strengths.hasExactCodes()) {
            readAttributes(shard, candidates, start, count);
        }
        for (int index = 0, highCount = hasHighBounds ? listHighCandidates(count) : 0; index < highCount; index++) {
            int candidate = highCandidates[index];
            if (Double.isNaN(Double.longBitsToDouble(rounds.columns[BOUNDS + candidate]))) {
                shard.weightCheck.accept(RecordCalendar.decodeVertex(rounds.columns[HEADERS + candidate]));
            }
            rounds.drawHighAttempts(candidate, shard.calendar);
        }
        rounds.drawAttempts(count, shard.calendar);
    }

    /**
     * Fills the columns of the rounds, as if the codes were exact, and returns whether a bound exceeds the limit of the process. One
     * loop without bounds checks has two thirds of the instructions of several.
     */
    private boolean loadCandidates(EdgeStrengths strengths, int[] candidates, int start, int count) {
        long[] locations = spans.getLocations();
        int[] spanEdges = spans.getEdges();
        long[] codes = filter.getCodes();
        long[] leadingBytes = filter.getLeadingBytes();
        double[] bounds = tables.getBounds();
        long[] rowWords = rows;
        long[] output = rounds.columns;
        long lastLocalEdge = strengths.graph().getLocalEdgeCount() - 1L;
        long targetAddress = strengths.graph().getRows().address();
        long maxOffset = strengths.graph().getRows().byteSize() - Integer.BYTES;
        int targetBits = strengths.targetBits();
        long targetMask = (1L << Math.min(targetBits, GraphShard.TARGET_BYTES * Byte.SIZE)) - 1;
        long signs = 0;
        for (int index = 0; index < count; index++) {
            long candidate = NativeMemory.getElement(candidates, (long) start + index);
            long lane = candidate & (EdgeSpans.MAX_LENGTH - 1);
            long location = NativeMemory.getElement(locations, candidate >>> 3) + lane;
            long edge = NativeMemory.getElement(spanEdges, candidate >>> 3) + lane;
            long row = (long) EdgeSpans.decodeRow(location) * ROW_LENGTH;
            long code = UnsafeApi.getChar(codes, LONG_ARRAY_OFFSET + candidate * Character.BYTES);
            long leadingByte = UnsafeApi.getByte(leadingBytes, LONG_ARRAY_OFFSET + candidate);
            long cutMask = (lastLocalEdge - edge) >> (Long.SIZE - 1);
            long offset =
                    (NativeMemory.getElement(rowWords, row + TARGET_BASE) + edge * GraphShard.TARGET_BYTES) & ~cutMask;
            long target = UnsafeApi.getInt(targetAddress + Math.min(maxOffset, offset & Long.MAX_VALUE)) & targetMask;
            long reference = (((code << targetBits) | target) & ~cutMask) | (~edge & cutMask);
            long bound = Double.doubleToRawLongBits(UnsafeApi.getDouble(
                            bounds,
                            DOUBLE_ARRAY_OFFSET
                                    + (NativeMemory.getElement(rowWords, row + FIRST_ENTRY) + code) * Double.BYTES)
                    * Double.longBitsToDouble(NativeMemory.getElement(rowWords, row + FACTOR_BITS)));
            signs |= bound | (LIMIT_BITS - bound);
            NativeMemory.setElement(output, (long) index + BOUNDS, bound);
            NativeMemory.setElement(
                    output,
                    (long) index + HEADERS,
                    NativeMemory.getElement(rowWords, row + HEADER) | Integer.toUnsignedLong((int) reference));
            NativeMemory.setElement(
                    output,
                    (long) index + KEYS,
                    NativeMemory.getElement(rowWords, row + KEY) + EdgeSpans.decodeRank(location) * Hashing.GAMMA);
            NativeMemory.setElement(
                    output,
                    (long) index + SEGMENTS,
                    NativeMemory.getElement(rowWords, row + SEGMENT) | (leadingByte << PointRounds.LEADING_BYTE_SHIFT));
        }
        return signs < 0;
    }

    /** Lowers the bounds to the exact ones, and replaces the references of local edges. */
    private void readAttributes(Shard shard, int[] candidates, int start, int count) {
        EdgeStrengths strengths = shard.strengths;
        long[] locations = spans.getLocations();
        int[] spanEdges = spans.getEdges();
        long[] columns = rounds.columns;
        for (int index = 0; index < count; index++) {
            int candidate = candidates[start + index];
            edges[index] = spanEdges[candidate >>> 3] + (candidate & (EdgeSpans.MAX_LENGTH - 1));
        }
        strengths.gatherPacked(edges, count, packedLayers, packedWeights);
        int lastLocalEdge = strengths.graph().getLocalEdgeCount() - 1;
        for (int index = 0; index < count; index++) {
            long header = columns[HEADERS + index];
            int localMask = ~((lastLocalEdge - edges[index]) >> (Integer.SIZE - 1));
            int row = EdgeSpans.decodeRow(locations[candidates[start + index] >>> 3]);
            int reference = strengths.encodeReference(
                    (edges[index] - spans.getLocalEdgeStart(row)) & localMask,
                    (int) header & ((1 << strengths.targetBits()) - 1),
                    packedLayers[index],
                    packedWeights[index]);
            columns[HEADERS + index] = header ^ Integer.toUnsignedLong(((int) header ^ reference) & localMask);
            double bound = shard.bounds.computeBound(
                    (int) getWord(row, STATE),
                    strengths.unpackLayer(packedLayers[index]),
                    strengths.unpackWeight(packedWeights[index]));
            columns[BOUNDS + index] =
                    Double.doubleToRawLongBits(bound * Double.longBitsToDouble(getWord(row, FACTOR_BITS)));
        }
    }

    /** Lists the candidates whose bound exceeds the limit of the process or is NaN. */
    private int listHighCandidates(int count) {
        long[] columns = rounds.columns;
        long highCount = 0;
        for (int index = 0; index < count; index++) {
            NativeMemory.setElement(highCandidates, highCount, index);
            highCount += (LIMIT_BITS - (columns[BOUNDS + index] & Long.MAX_VALUE)) >>> (Long.SIZE - 1);
        }
        return (int) highCount;
    }

    private long getWord(long row, int wordIndex) {
        return NativeMemory.getElement(rows, row * ROW_LENGTH + wordIndex);
    }

    private void setWord(long row, int wordIndex, long value) {
        NativeMemory.setElement(rows, row * ROW_LENGTH + wordIndex, value);
    }
}
