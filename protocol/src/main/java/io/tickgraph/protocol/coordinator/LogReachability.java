package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import java.util.OptionalLong;

/** Whether a coordinator's requests reach the commit log. Its heartbeats may arrive although they do not. */
final class LogReachability {
    /** Longer than an election. */
    private static final long FAILURE_TIMEOUT_NANOS = 4 * SECOND_NANOS;

    private OptionalLong firstFailureNanos = OptionalLong.empty();
    private boolean isReachable = true;

    void recordOutcome(boolean isSuccessful, long nowNanos) {
        firstFailureNanos = isSuccessful ? OptionalLong.empty() : OptionalLong.of(firstFailureNanos.orElse(nowNanos));
        isReachable = nowNanos - firstFailureNanos.orElse(nowNanos) < FAILURE_TIMEOUT_NANOS;
    }

    boolean hasLastRequestFailed() {
        return firstFailureNanos.isPresent();
    }

    boolean isReachable() {
        return isReachable;
    }
}
