package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;

import io.tickgraph.api.RandomStream;
import io.tickgraph.engine.state.ColumnCache;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * The current windows of a block of contagious vertices. To bound the calendar, a <b>dense</b> window is scheduled in
 * <b>segments</b>, each of which enumerates the window again. No result depends on their lengths.
 */
final class Windows {
    static final int MAX_ROW_COUNT = ColumnCache.BATCH_SIZE;

    /** A window with more expected attempts is dense. */
    private static final double MAX_SPARSE_ATTEMPT_COUNT = 2;

    final int[] vertices = new int[MAX_ROW_COUNT];
    final long[] states = new long[MAX_ROW_COUNT];
    final long[] keys = new long[MAX_ROW_COUNT];
    final int[] firstTicks = new int[MAX_ROW_COUNT];
    final int[] tickCounts = new int[MAX_ROW_COUNT];

    /** For {@link #selectSegment}: the records of the vertices that must be scheduled again. */
    final long[] refillWords = new long[MAX_ROW_COUNT];

    int refillCount;

    /** The limit of all segments of this block. */
    int maxSegmentTicks;

    /** The attempts that still fit the calendar. Once it is negative, dense segments have one tick. */
    double spareAttemptCount;

    /** The tick after the last dense window of this block, or 0. */
    long denseEndTick;

    private final long[] ids = new long[MAX_ROW_COUNT];
    private final long[] exitTicks = new long[MAX_ROW_COUNT];
    private final long[] episodes = new long[MAX_ROW_COUNT];
    private final long[] values = new long[MAX_ROW_COUNT];

    /** Returns the segment length that holds about one attempt per edge, at a mean of {@code attemptRate} per edge and tick. */
    static int computeSegmentTicks(double attemptRate) {
        return (int) Math.clamp(1 / attemptRate, 1, WINDOW_TICKS);
    }

    /** Loads the windows that contain {@code tick} for the first {@code count} {@link #vertices}, which ascend. */
    void loadWindows(GraphShard graph, PersonColumns columns, RandomStream stream, int count, int tick) {
        graph.gatherVertexIds(vertices, count, ids, 0);
        columns.readStays(vertices, count, states, episodes, exitTicks);
        columns.contagiousSince().readValues(vertices, values, count);
        computeWindows(stream, count, tick);
    }

    /** Like {@link #loadWindows}, after writing that their periods begin. */
    void beginWindows(GraphShard graph, PersonColumns columns, RandomStream stream, int count, int tick) {
        graph.gatherVertexIds(vertices, count, ids, 0);
        columns.readStays(vertices, count, states, episodes, exitTicks);
        Arrays.fill(values, 0, count, tick);
        columns.contagiousSince().writeValues(vertices, ids, values, count);
        computeWindows(stream, count, tick);
    }

    /** {@link #values} has the first tick of each period. */
    private void computeWindows(RandomStream stream, int count, int tick) {
        refillCount = 0;
        denseEndTick = 0;
        Draws.drawForStays(stream, ids, episodes, states, 0, count, keys);
        for (int row = 0; row < count; row++) {
            int elapsedTicks = tick - (int) values[row];
            firstTicks[row] = tick - (elapsedTicks & (WINDOW_TICKS - 1));
            // The mask orders the exit tick 0 after all others.
            exitTicks[row] = ((exitTicks[row] - 1) & Long.MAX_VALUE >>> 1) + 1;
            tickCounts[row] = (int) Math.min(exitTicks[row] - firstTicks[row], WINDOW_TICKS);
            values[row] = elapsedTicks / WINDOW_TICKS;
        }
        Draws.drawWithKeys(keys, values, count);
    }

    /**
     * Returns a bit for each tick of the window from {@code tick} to the end of its segment, and lists the next segment.
     *
     * @param attemptRate the expected attempts of the sender per tick
     */
    int selectSegment(int row, int tick, double attemptRate, int segmentTicks) {
        int offset = tick - firstTicks[row];
        // Half of the windows may be dense, so a branch would not be predicted.
        long denseMask =
                Double.doubleToRawLongBits(MAX_SPARSE_ATTEMPT_COUNT - attemptRate * tickCounts[row]) >> (Long.SIZE - 1);
        int length = (spareAttemptCount < 0 ? 1 : Math.min(segmentTicks, maxSegmentTicks))
                | (WINDOW_TICKS & ~(int) denseMask);
        int end = Math.min(tickCounts[row], offset + length);
        spareAttemptCount -= attemptRate * (end - offset);
        denseEndTick = Math.max(denseEndTick, ((long) firstTicks[row] + tickCounts[row]) & denseMask);
        if ((long) firstTicks[row] + end < exitTicks[row]) {
            refillWords[refillCount++] = RecordCalendar.encodeTick((long) firstTicks[row] + end)
                    | RecordCalendar.encodeVertex(vertices[row]);
        }
        return (-1 >>> -end) & (-1 << offset);
    }
}
