package io.tickgraph.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SealWaitTest {
    @Test
    void outlastsTimeoutWhileRunCommits() throws IOException {
        var committedTick = new AtomicInteger(10);
        assertEquals(
                13,
                SealWait.waitForOutputTick(
                        10, () -> committedTick.get() < 13 ? 5 : 13, committedTick::incrementAndGet, Duration.ZERO));
    }

    @Test
    void endsAfterTimeoutWithoutCommit() throws IOException {
        assertEquals(5, SealWait.waitForOutputTick(10, () -> 5, () -> 10, Duration.ZERO));
    }
}
