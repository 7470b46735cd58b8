package io.tickgraph.server.raft;

import java.time.Duration;
import java.util.Optional;

/**
 * Chooses a member's maximum election timeout. A vote needs an fsync, so with a disk slower than the timeout every
 * election fails. The timeout grows after repeated failures and returns to its default after a stable minute.
 */
final class ElectionBackoff {
    private static final int FAILED_CANDIDACY_LIMIT = 3;
    private static final int GROWTH_FACTOR = 5;
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RESET_DELAY = Duration.ofMinutes(1);

    private final Duration currentTimeout;
    private long latestCandidacyTerm;
    private int candidacyCount;
    private Deadline resetDeadline = Deadline.after(RESET_DELAY);

    ElectionBackoff(Duration currentTimeout) {
        this.currentTimeout = currentTimeout;
    }

    /** A candidacy follows a successful pre-vote, so a partition causes none. */
    synchronized void recordCandidacy(long term) {
        if (term > latestCandidacyTerm) {
            latestCandidacyTerm = term;
            candidacyCount++;
        }
    }

    synchronized Optional<Duration> findBetterTimeout(boolean hasLeaderContact, boolean isLeader) {
        if (hasLeaderContact) {
            candidacyCount = 0;
            boolean shouldReset = !isLeader
                    && resetDeadline.isExpired()
                    && !currentTimeout.equals(RatisProperties.MAX_ELECTION_TIMEOUT);
            return shouldReset ? Optional.of(RatisProperties.MAX_ELECTION_TIMEOUT) : Optional.empty();
        }
        resetDeadline = Deadline.after(RESET_DELAY);
        boolean shouldGrow = candidacyCount > FAILED_CANDIDACY_LIMIT && currentTimeout.compareTo(MAX_TIMEOUT) < 0;
        return shouldGrow ? Optional.of(currentTimeout.multipliedBy(GROWTH_FACTOR)) : Optional.empty();
    }
}
