package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

class ThrottledLoggerTest {
    @Test
    void logsOncePerIntervalAndCountsOmittedWarnings() {
        var events = new ArrayDeque<SubstituteLoggingEvent>();
        var nowNanos = new AtomicLong(Long.MAX_VALUE - 1);
        var logger = new ThrottledLogger(new SubstituteLogger("test", events, false), nowNanos::get);
        for (int attempt = 0; attempt <= 1000; attempt++) {
            logger.logWarning("attempt={}", attempt);
            nowNanos.addAndGet(10 * MILLISECOND_NANOS);
        }
        assertEquals(
                List.of(
                        "attempt=0",
                        "attempt=500 (499 similar warnings omitted)",
                        "attempt=1000 (499 similar warnings omitted)"),
                events.stream()
                        .map(event -> MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray()))
                        .toList());
    }
}
