package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.raft.PeerRequest.RatisCall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Sends one member's Ratis requests through a {@link PeerCaller}. Incoming requests go to {@link Member}. */
final class RatisRpc implements ServerFactory, RaftServerRpc {
    private static final Duration SILENT_LEADER_VOTE_TIMEOUT = Duration.ofMillis(30);

    private final Member member;
    private final PeerCaller caller;
    private final PeerDirectory peers;

    RatisRpc(Member member, PeerCaller caller, PeerDirectory peers) {
        this.member = member;
        this.caller = caller;
        this.peers = peers;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        String voterId = request.getServerRequest().getReplyId().toStringUtf8();
        member.prepareVoteRequest(request);
        // An undecided candidate blocks other elections until every voter has answered or the round times out. The
        // leader whose silence caused the election is unlikely to answer.
        Duration timeout = member.wasRecentLeader(voterId) ? SILENT_LEADER_VOTE_TIMEOUT : PeerCaller.IDLE_TIMEOUT;
        var call = new RatisCall(voterId, RatisCall.Method.REQUEST_VOTE, request.toByteArray());
        return RequestVoteReplyProto.parseFrom(sendCall(call, timeout, () -> {}));
    }

    byte[] sendCall(RatisCall call, Duration idleTimeout, Runnable onKeepalive) throws IOException {
        member.checkUsable();
        PeerReply reply = caller.sendRequest(peers.getAddress(call.memberId()), call, idleTimeout, onKeepalive);
        return ((PeerReply.RatisReply) reply).message();
    }

    Optional<LogPosition> fetchWitness(String memberId) {
        return peers.fetchWitness(memberId);
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        return new FollowerAppender(division, state, follower, member, this);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("Only FollowerAppender sends entries");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("Only FollowerAppender sends snapshots");
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request) {
        throw new UnsupportedOperationException("Leadership is never transferred");
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new RatisRpcType();
    }

    // The listener, the addresses and the connections belong to the process and outlive each member.

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}
}
