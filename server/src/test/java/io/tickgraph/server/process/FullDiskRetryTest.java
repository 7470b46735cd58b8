package io.tickgraph.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FullDiskRetryTest {
    private final AtomicInteger attemptCount = new AtomicInteger();

    @Test
    void repeatsTheOperationOnceThereIsSpace() throws Exception {
        var pollCount = new AtomicInteger();

        int attempt = FullDiskRetry.runOperation(
                Path.of("data"), () -> pollCount.incrementAndGet() < 3 ? 0 : 1L << 30, this::failFirstAttempt);

        assertEquals(2, attempt);
        assertEquals(3, pollCount.get());
    }

    @Test
    void reportsAFailureOnADiskWithSpace() {
        assertThrows(
                IOException.class,
                () -> FullDiskRetry.runOperation(Path.of("data"), () -> 1L << 30, this::failFirstAttempt));
    }

    private int failFirstAttempt() throws IOException {
        if (attemptCount.incrementAndGet() == 1) {
            throw new IOException("Injected write failure");
        }
        return attemptCount.get();
    }
}
