package io.tickgraph.protocol.worker.common;

import io.tickgraph.protocol.Environment;
import java.util.ArrayDeque;

/**
 * Holds log records and checkpoint chunks until this worker has passed on the frames of a tick, so that no frame waits
 * behind them in the network. See journal/background-traffic.md.
 */
public final class DeferredSends {
    /** Anything beyond this is sent at once. */
    public static final long MAX_DEFERRED_BYTES = 4L << 20;

    /** A flush starts no further chunk after this size. */
    private static final long FLUSH_BYTES = 256L << 10;

    private final Environment environment;
    private final ArrayDeque<Send> sends = new ArrayDeque<>();
    private long deferredBytes;
    private long flushCount;

    private record Send(int chunkBytes, Runnable action) {}

    public DeferredSends(Environment environment) {
        this.environment = environment;
    }

    /** Runs {@code send} at the next flush. */
    public void deferRecords(Runnable send) {
        sends.addFirst(new Send(0, send));
        if (sends.size() == 1) {
            setTimer();
        }
    }

    /** Runs {@code send} at one of the next flushes. */
    public void deferChunk(int sizeBytes, Runnable send) {
        sends.addLast(new Send(sizeBytes, send));
        deferredBytes += sizeBytes;
        if (deferredBytes > MAX_DEFERRED_BYTES) {
            flushSends();
        } else if (sends.size() == 1) {
            setTimer();
        }
    }

    public void flushSends() {
        flushCount++;
        for (long minBytes = deferredBytes - FLUSH_BYTES; !sends.isEmpty() && deferredBytes > minBytes; ) {
            Send send = sends.removeFirst();
            deferredBytes -= send.chunkBytes();
            send.action().run();
        }
        if (!sends.isEmpty()) {
            setTimer();
        }
    }

    /** Forces a flush if ticks are slow or have stopped. */
    private void setTimer() {
        long expectedFlushCount = flushCount;
        environment.schedule(environment.getSettings().worker().maxDeferralNanos(), () -> {
            if (flushCount == expectedFlushCount) {
                flushSends();
            }
        });
    }
}
