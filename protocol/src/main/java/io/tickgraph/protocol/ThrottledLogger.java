package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import java.util.function.LongSupplier;
import org.slf4j.Logger;

/** Logs at most one warning every five seconds, for failures that every retry repeats. Used by one thread. */
public final class ThrottledLogger {
    private static final long INTERVAL_NANOS = 5 * SECOND_NANOS;

    private final Logger logger;
    private final LongSupplier nanoClock;
    private long nextWarningNanos;
    private long omittedCount;

    public ThrottledLogger(Logger logger, LongSupplier nanoClock) {
        this.logger = logger;
        this.nanoClock = nanoClock;
        nextWarningNanos = nanoClock.getAsLong();
    }

    /** Like {@link Logger#warn(String, Object...)}. The message also counts the warnings omitted since the last one. */
    public void logWarning(String pattern, Object... arguments) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - nextWarningNanos < 0) {
            omittedCount++;
            return;
        }
        logger.warn(
                omittedCount == 0 ? pattern : pattern + " (" + omittedCount + " similar warnings omitted)", arguments);
        nextWarningNanos = nowNanos + INTERVAL_NANOS;
        omittedCount = 0;
    }
}
