package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.config.HostAndPort;
import java.util.List;
import java.util.Map;

/** A request to a voter's Raft port. Every request may be repeated. */
sealed interface PeerRequest {
    /** Answered by {@link PeerReply.Status}. A voter passes its own members, so that it is found at a new address. */
    record GetStatus(Map<String, HostAndPort> senderMembers) implements PeerRequest {}

    /** Creates the first configuration. Refused by a process that has a log, except an unused one of {@code replacedIds}. */
    record Bootstrap(List<String> memberIds, List<String> replacedIds) implements PeerRequest {}

    /** Answered by {@link PeerReply.LogUsage}. */
    record GetLogUsage() implements PeerRequest {}

    /** A protobuf request between two Ratis servers, answered by {@link PeerReply.RatisReply}. */
    record RatisCall(String memberId, Method method, byte[] message) implements PeerRequest {
        enum Method {
            REQUEST_VOTE,
            APPEND_ENTRIES,
            INSTALL_SNAPSHOT
        }
    }

    /** A request that only the leader answers. {@code appliedIndex} is the position of the sender's state. */
    sealed interface LeaderRequest extends PeerRequest {
        /** Returns the latest position that the sender knows to be committed. A leader that lacks it halts. */
        LogPosition witness();
    }

    /** Appends an encoded {@link AppliedState.CommandBatch}. The {@link PeerReply.Update} includes it. */
    record Write(LogPosition witness, long appliedIndex, byte[] batch) implements LeaderRequest {}

    /** The {@link PeerReply.Update} includes all entries that were committed before this request. */
    record Read(LogPosition witness, long appliedIndex) implements LeaderRequest {}

    /** A long poll for a {@link PeerReply.Update}, by a coordinator that receives no Raft log. */
    record Fetch(LogPosition witness, long appliedIndex) implements LeaderRequest {}

    /** Answered by {@link PeerReply.State}. The leader serves one at a time, since a state may have hundreds of MiB. */
    record GetState(LogPosition witness) implements LeaderRequest {}

    /** A linearizable read of the configuration, answered by {@link PeerReply.Voters}. */
    record GetVoters(LogPosition witness) implements LeaderRequest {}

    /** Starts replacing the voter that has the process name of {@code memberId}. See {@link RaftSettings#configRevision}. */
    record ReplaceVoter(LogPosition witness, String memberId, HostAndPort address, int configRevision)
            implements LeaderRequest {}
}
