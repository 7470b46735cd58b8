package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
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
     * @param witness the latest position that it knows to be committed
     * @param foreignIds the members of other process names whose logs are on its disk
     */
    record Status(
            String name,
            List<String> memberIds,
            boolean hasLog,
            boolean isVoting,
            boolean hasLeaderContact,
            OptionalLong leaderTerm,
            Optional<HostAndPort> leaderAddress,
            LogPosition witness,
            List<String> foreignIds)
            implements PeerReply {
        /** Describes the evidence that this cluster has a commit log although this process has none of its own. */
        Optional<String> findLostLog() {
            if (hasLog || (foreignIds.isEmpty() && witness.index() < 0)) {
                return Optional.empty();
            }
            return Optional.of(
                    foreignIds.isEmpty()
                            ? name + " has applied the commit log up to index=" + witness.index()
                                    + ", but its copy is missing"
                            : name + " has the data directory of " + MemberIds.getProcessName(foreignIds.getFirst())
                                    + ". Start each coordinator with its own data directory");
        }
    }

    /**
     * The logs of one voter process.
     *
     * @param memberIds its members, running or not
     * @param isUsed whether one of them may have a command; an interrupted bootstrap leaves only configurations
     */
    record LogUsage(List<String> memberIds, boolean isUsed) implements PeerReply {}

    /** The member ids of a committed configuration that is not a joint one. */
    record Voters(List<String> memberIds) implements PeerReply {}

    /**
     * Committed batches that continue the requester's state without a gap.
     *
     * @param index the leader's applied index. A requester that the batches leave below it needs the whole state
     */
    record Update(long index, List<LoggedBatch> batches) implements PeerReply {}

    record State(EncodedState state) implements PeerReply {}
}
