package io.tickgraph.server.raft;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Gives the members of another bootstrap time to elect a leader. The timeout is random and doubles, so that one of
 * several concurrent calls replaces them and the others see its members and wait again.
 */
final class ElectionWait {
    private static final int INITIAL_POLL_COUNT = 40;
    private static final int MAX_POLL_COUNT = 320;

    private int minPollCount = INITIAL_POLL_COUNT;
    private int remainingPollCount;
    private Set<String> observedIds = Set.of();

    /** Called once per poll. Returns whether no member runs, or the same ones have run for the timeout. */
    boolean hasTimedOut(List<PeerReply.Status> statuses) {
        Set<String> memberIds =
                statuses.stream().flatMap(status -> status.memberIds().stream()).collect(Collectors.toSet());
        if (!observedIds.containsAll(memberIds)) {
            observedIds = memberIds;
            remainingPollCount = ThreadLocalRandom.current().nextInt(minPollCount, 2 * minPollCount);
        }
        if (!memberIds.isEmpty() && --remainingPollCount > 0) {
            return false;
        }
        minPollCount = memberIds.isEmpty() ? minPollCount : Math.min(MAX_POLL_COUNT, 2 * minPollCount);
        return true;
    }
}
