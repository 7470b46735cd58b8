package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The paced chunks that one peer's event loop has not read yet, and the round-trip time of an empty path to it. */
final class UnacknowledgedChunks {
    private static final long UNKNOWN_NANOS = Long.MAX_VALUE;
    private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

    /** After this many consecutive delays above the target, the least of them may become part of the base. */
    private static final int PERSISTENT_DELAY_SAMPLE_COUNT = 16;

    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private int lastSequenceNumber;
    private long sizeBytes;
    private long progressNanos;
    private long baseRoundTripNanos = UNKNOWN_NANOS;
    private int delayedSampleCount;
    private long minDelayedRoundTripNanos;

    private record Chunk(int sequenceNumber, int sizeBytes, long sendNanos) {}

    /** An acknowledged chunk, whose round trip exceeded the base by {@code queueDelayNanos}. */
    record Sample(int sizeBytes, long queueDelayNanos) {}

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns 0 before the first acknowledgement. */
    long getBaseRoundTripNanos() {
        return baseRoundTripNanos == UNKNOWN_NANOS ? 0 : baseRoundTripNanos;
    }

    /** Returns for how long the next acknowledgement has been outstanding. */
    long computeWaitNanos(long nowNanos) {
        return chunks.isEmpty() ? 0 : nowNanos - progressNanos;
    }

    /** Returns whether the peer has stopped acknowledging, as a paused or unreachable one does. */
    boolean isStalled(long nowNanos) {
        return computeWaitNanos(nowNanos) > getBaseRoundTripNanos() + STALL_TIMEOUT_NANOS;
    }

    /** Returns the sequence number of the new chunk. */
    int addChunk(int chunkBytes, long nowNanos) {
        if (chunks.isEmpty()) {
            progressNanos = nowNanos;
        }
        lastSequenceNumber = (lastSequenceNumber + 1) & Frames.MAX_ARGUMENT;
        chunks.add(new Chunk(lastSequenceNumber, chunkBytes, nowNanos));
        sizeBytes += chunkBytes;
        return lastSequenceNumber;
    }

    /**
     * Removes the chunks up to {@code sequenceNumber}, and returns null if there is no such chunk. The first round trip
     * is assumed to include {@code expectedDelayNanos}, which other peers have measured.
     */
    @Nullable
    Sample acknowledgeChunk(int sequenceNumber, long nowNanos, long expectedDelayNanos) {
        progressNanos = nowNanos;
        for (Chunk chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            sizeBytes -= chunk.sizeBytes();
            if (chunk.sequenceNumber() == sequenceNumber) {
                long roundTripNanos = nowNanos - chunk.sendNanos();
                if (baseRoundTripNanos == UNKNOWN_NANOS) {
                    baseRoundTripNanos = Math.max(0, roundTripNanos - expectedDelayNanos);
                }
                return new Sample(chunk.sizeBytes(), recordRoundTrip(roundTripNanos));
            }
        }
        return null;
    }

    /** Attributes a persistent delay to the path, as after a change of route. Requires the minimum window. */
    void acceptPersistentDelay() {
        if (delayedSampleCount >= PERSISTENT_DELAY_SAMPLE_COUNT) {
            baseRoundTripNanos = minDelayedRoundTripNanos;
            delayedSampleCount = 0;
        }
    }

    void clear() {
        chunks.clear();
        sizeBytes = 0;
        baseRoundTripNanos = UNKNOWN_NANOS;
        delayedSampleCount = 0;
    }

    private long recordRoundTrip(long roundTripNanos) {
        baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
        long queueDelayNanos = roundTripNanos - baseRoundTripNanos;
        minDelayedRoundTripNanos =
                delayedSampleCount == 0 ? roundTripNanos : Math.min(minDelayedRoundTripNanos, roundTripNanos);
        delayedSampleCount = queueDelayNanos > Pacer.TARGET_DELAY_NANOS ? delayedSampleCount + 1 : 0;
        return queueDelayNanos;
    }
}
