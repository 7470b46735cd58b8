package io.tickgraph.server.raft;

import java.time.Duration;

/**
 * Chooses a member's maximum election timeout. A vote needs an fsync, so with a disk slower than the timeout every
 * election fails. The timeout grows after repeated failures and returns to its default after a stable minute.
 */
final class ElectionBackoff {
    private static final int FAILED_TERM_LIMIT = 4;
    private static final int GROWTH_FACTOR = 5;
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RESET_DELAY = Duration.ofMinutes(1);

    private long baseTerm;
    private Deadline resetDeadline = Deadline.after(RESET_DELAY);

    ElectionBackoff(long term) {
        this.baseTerm = term;
    }

    Duration chooseTimeout(Duration currentTimeout, long term, boolean hasLeaderContact, boolean isLeader) {
        if (hasLeaderContact) {
            baseTerm = term;
            return !isLeader && resetDeadline.isExpired() ? RatisProperties.MAX_ELECTION_TIMEOUT : currentTimeout;
        }
        resetDeadline = Deadline.after(RESET_DELAY);
        // The pre-vote keeps the term constant while no majority is reachable.
        boolean shouldGrow = term - baseTerm >= FAILED_TERM_LIMIT && currentTimeout.compareTo(MAX_TIMEOUT) < 0;
        return shouldGrow ? currentTimeout.multipliedBy(GROWTH_FACTOR) : currentTimeout;
    }
}
