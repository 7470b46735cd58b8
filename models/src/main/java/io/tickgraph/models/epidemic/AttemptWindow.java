package io.tickgraph.models.epidemic;

import static io.tickgraph.api.event.AttemptProcess.POISSON_LIMIT;
import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.event.AttemptProcess;
import io.tickgraph.api.event.AttemptThresholds;

/**
 * The definition of one sender's thresholds in one tick, as docs/transmission-methods.md states it.
 *
 * @param offset the index of the tick among the {@code tickCount} of its window
 */
record AttemptWindow(long key, int tickCount, int offset) {
    static AttemptWindow findWindow(Vertex sender, PersonFields fields, AttemptProcess process) {
        int elapsedTicks = sender.getTick() - sender.getInt(process.contagiousSince());
        int offset = elapsedTicks % WINDOW_TICKS;
        int exitTick = sender.getTimer(fields.exitTick());
        return new AttemptWindow(
                process.computeWindowKey(
                        sender.getId(),
                        sender.getInt(process.episode()),
                        sender.getInt(fields.state()),
                        elapsedTicks / WINDOW_TICKS),
                exitTick == 0 ? WINDOW_TICKS : Math.clamp(exitTick - (sender.getTick() - offset), 1, WINDOW_TICKS),
                offset);
    }

    /**
     * Returns a bit for each of the edges from {@code firstIndex}, a multiple of 8, whose leading byte allows an attempt under
     * {@code bound}. It covers at most 8 edges, all below {@code degree}.
     */
    int findCandidates(int firstIndex, int degree, double bound) {
        long leadingBytes = drawLeadingBytes(firstIndex);
        double minSurvival = bound > POISSON_LIMIT ? 0 : AttemptThresholds.computeMinSurvival(bound, tickCount);
        int byteLimit = 0x100 - (int) (minSurvival * 0x100);
        int mask = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            mask |= ((((int) (leadingBytes >>> (index * Byte.SIZE)) & 0xFF) - byteLimit) >>> 31) << index;
        }
        return mask & ((1 << Math.min(degree - firstIndex, Long.BYTES)) - 1);
    }

    /** Returns the encoded threshold of an edge if it is an attempt under {@code bound}; otherwise {@link AttemptThresholds#NONE}. */
    long findAttempt(int edgeIndex, double bound) {
        long edgeKey = RandomStream.drawWithKey(key, edgeIndex);
        long leadingByte = drawLeadingBytes(edgeIndex) >>> (edgeIndex % 8 * 8);
        double survival = 1 - RandomStream.toUnitInterval((leadingByte << 56) | (edgeKey >>> 8));
        double minSurvival = AttemptThresholds.computeMinSurvival(bound, tickCount);
        for (int index = 1; survival > minSurvival; index++) {
            long bits = RandomStream.drawWithKey(edgeKey, index);
            if (((bits & 0xFFFF_FFFFL) * tickCount) >>> 32 == offset) {
                return AttemptThresholds.encodePoint(survival, tickCount);
            }
            survival *= 1 - ((double) (bits >>> 32) + 0.5) * 0x1p-32;
        }
        if (bound <= POISSON_LIMIT) {
            return AttemptThresholds.NONE;
        }
        double highSurvival = 1 - RandomStream.toUnitInterval(RandomStream.drawWithKey(edgeKey, -1 - offset));
        return highSurvival > AttemptThresholds.computeMinHighSurvival(bound)
                ? AttemptThresholds.encodeHigh(highSurvival)
                : AttemptThresholds.NONE;
    }

    /** Eight edges share a draw for their leading bytes, which rule out most of them. */
    private long drawLeadingBytes(int edgeIndex) {
        return RandomStream.drawWithKey(key, -1 - edgeIndex / 8);
    }
}
