package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits for conditions. The timeout only ends a test that would never finish; it asserts no speed. */
final class Polling {
    static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("timeoutSeconds", 240));

    private static final Duration INTERVAL = Duration.ofMillis(40);

    private Polling() {}

    /** Returns the first value of {@code getter} that satisfies {@code condition}. */
    static <T> T waitUntil(String description, Callable<T> getter, Predicate<T> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (true) {
            T value = getter.call();
            if (condition.test(value)) {
                return value;
            }
            assertTrue(
                    System.nanoTime() - startNanos < TIMEOUT.toNanos(),
                    () -> "Timeout while waiting for " + description + "; last value: " + value);
            Thread.sleep(INTERVAL);
        }
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        waitUntil(description, condition, Boolean::booleanValue);
    }

    /** Asserts that {@code getter} returns {@code expected} throughout {@code duration}. */
    static <T> void assertConstant(Duration duration, T expected, Callable<T> getter) throws Exception {
        long startNanos = System.nanoTime();
        do {
            assertEquals(expected, getter.call());
            Thread.sleep(INTERVAL);
        } while (System.nanoTime() - startNanos < duration.toNanos());
    }
}
