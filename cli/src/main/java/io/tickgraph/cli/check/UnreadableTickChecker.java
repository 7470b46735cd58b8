package io.tickgraph.cli.check;

import io.tickgraph.protocol.state.RunState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Checks that the ticks that were committed before a response with status 424 or 500 are read eventually (P3). */
final class UnreadableTickChecker {
    /** A running run's newest ticks are unread for up to one poll. */
    private static final Duration MIN_FAILURE_DURATION = Duration.ofSeconds(2);

    private record DataFailure(Operation operation, int committedTickCount) {}

    private final Violations violations;

    /** The earliest failure whose committed ticks were not all read when the last one occurred. */
    private @Nullable DataFailure firstFailure;

    private @Nullable DataFailure lastFailure;

    UnreadableTickChecker(Violations violations) {
        this.violations = violations;
    }

    void recordFailure(Operation operation, int committedTick, int readTickCount) {
        lastFailure = new DataFailure(operation, committedTick + 1);
        if (firstFailure == null || firstFailure.committedTickCount() <= readTickCount) {
            firstFailure = lastFailure;
        }
    }

    void checkTicksRead(RunState lastState, int readTickCount) {
        if (firstFailure == null || lastFailure == null) {
            return;
        }
        long failureNanos = lastFailure.operation().responseNanos()
                - firstFailure.operation().responseNanos();
        if (lastState == RunState.RUNNING
                && (firstFailure.committedTickCount() <= readTickCount
                        || failureNanos < MIN_FAILURE_DURATION.toNanos())) {
            return;
        }
        int unreadCount = lastFailure.committedTickCount() - readTickCount;
        if (unreadCount > 0) {
            violations.addViolation(
                    Promise.P3,
                    lastFailure.operation(),
                    unreadCount + " committed ticks could not be read: "
                            + lastFailure.operation().response());
        }
    }
}
