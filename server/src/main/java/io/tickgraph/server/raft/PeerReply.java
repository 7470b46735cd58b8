package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The answer to a {@link PeerRequest}. */
sealed interface PeerReply {
    record Accepted() implements PeerReply {}

    record Failure(String message) implements PeerReply {}

    record RatisReply(byte[] message) implements PeerReply {}

    /**
     * The state of one voter process.
     *
     * @param memberIds its running members
     * @param hasLog whether its disk holds log entries or a snapshot
     * @param isVoting whether a running member is in its own configuration
     * @param hasLeaderContact whether it leads or has just accepted a leader's request
     * @param leaderTerm the term in which it leads, if it does
     * @param leaderAddress the address of the leader that it presumes
     */
    record Status(
            String name,
            List<String> memberIds,
            boolean hasLog,
            boolean isVoting,
            boolean hasLeaderContact,
            OptionalLong leaderTerm,
            Optional<HostAndPort> leaderAddress)
            implements PeerReply {}

    /** The member ids of a committed configuration that is not a joint one. */
    record Voters(List<String> memberIds) implements PeerReply {}

    /** Committed data that continues the requester's state without a gap: a whole state, or command batches. */
    record Update(Optional<IndexedBytes> state, List<IndexedBytes> batches) implements PeerReply {}
}
