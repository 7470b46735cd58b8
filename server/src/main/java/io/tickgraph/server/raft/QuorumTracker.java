package io.tickgraph.server.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Confirms leadership for linearizable reads (Raft dissertation, section 6.4).
 *
 * <p>Ratis 3.2.2 confirms each commit index only once, so its own read would let a leader that resumes after a pause
 * answer from a stale state.
 */
final class QuorumTracker {
    private final List<LogAppender> appenders = new CopyOnWriteArrayList<>();
    private final Map<String, Acknowledgement> acknowledgements = new HashMap<>();

    private record Acknowledgement(long term, long sendNanos) {}

    void addAppender(LogAppender appender) {
        appenders.add(appender);
    }

    synchronized void removeAppender(LogAppender appender) {
        appenders.remove(appender);
        acknowledgements.remove(appender.getFollowerId().toString());
        notifyAll();
    }

    synchronized void recordAcknowledgement(String followerId, long term, long sendNanos) {
        acknowledgements.put(followerId, new Acknowledgement(term, sendNanos));
        notifyAll();
    }

    /** Returns the highest index that a follower other than {@code excluded}'s has stored, or -1. */
    long findHighestMatchIndex(LogAppender excluded) {
        return appenders.stream()
                .filter(appender -> !appender.equals(excluded))
                .mapToLong(appender -> appender.getFollower().getMatchIndex())
                .max()
                .orElse(-1);
    }

    /** Returns whether a majority acknowledged, before {@code deadline}, a request sent after this call began. */
    synchronized boolean confirmLeadership(
            String leaderId, long term, RaftConfiguration configuration, BooleanSupplier isLeader, Deadline deadline)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        appenders.forEach(LogAppender::triggerHeartbeat);
        Predicate<String> hasAcknowledged = memberId -> {
            Acknowledgement latest = acknowledgements.get(memberId);
            return memberId.equals(leaderId)
                    || (latest != null && latest.term() == term && latest.sendNanos() - startNanos > 0);
        };
        List<String> currentIds = MemberIds.fromPeers(configuration.getCurrentPeers());
        List<String> previousIds = MemberIds.fromPeers(configuration.getPreviousPeers());
        BooleanSupplier hasQuorum = () -> hasMajority(currentIds, hasAcknowledged)
                && (previousIds.isEmpty() || hasMajority(previousIds, hasAcknowledged));
        deadline.waitUntil(this, () -> hasQuorum.getAsBoolean() || !isLeader.getAsBoolean());
        return hasQuorum.getAsBoolean() && isLeader.getAsBoolean();
    }

    private static boolean hasMajority(List<String> memberIds, Predicate<String> hasAcknowledged) {
        return memberIds.stream().filter(hasAcknowledged).count() > memberIds.size() / 2;
    }
}
