package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The parts of a commit log that only a voting coordinator runs: its Raft port and its members. */
final class Voter implements AutoCloseable {
    private final RaftContext context;
    private final LocalMembers members;
    private final Membership membership;
    private final LeaderService leaderService;
    private final PeerServer server;

    Voter(RaftContext context, PeerHandshake handshake, LeaderClient leaderClient) throws IOException {
        this.context = context;
        members = new LocalMembers(context);
        membership = new Membership(context, members, leaderClient);
        leaderService = new LeaderService(context);
        RaftSettings settings = context.settings();
        server = new PeerServer(
                handshake, settings.bindHost(), settings.findOwnAddress().orElseThrow(), this::handleRequest);
    }

    void reconcileMembership(boolean mayJoin) throws InterruptedException {
        membership.reconcile(mayJoin);
    }

    boolean hasLeaderContact() {
        return members.findMember(Member::hasLeaderContact).isPresent();
    }

    @Override
    public void close() {
        server.close();
        membership.close();
    }

    private PeerReply handleRequest(PeerRequest request) throws IOException, InterruptedException {
        return switch (request) {
            case PeerRequest.GetStatus(Map<String, HostAndPort> senderMembers) -> {
                senderMembers.forEach(context.peers()::addMember);
                yield members.getStatus();
            }
            case PeerRequest.Bootstrap(List<String> memberIds, List<String> replacedIds) -> {
                membership.bootstrap(memberIds, replacedIds);
                yield new PeerReply.Accepted();
            }
            case PeerRequest.GetLogUsage() -> members.readLogUsage();
            case PeerRequest.RatisCall call -> {
                Member target = members.findMember(member -> member.getId().equals(call.memberId()))
                        .orElseThrow(() -> new IOException("Raft member " + call.memberId() + " is not running"));
                yield new PeerReply.RatisReply(target.handleCall(call));
            }
            case PeerRequest.LeaderRequest leaderRequest -> {
                Member leader = members.findMember(Member::isLeader)
                        .orElseThrow(() -> new IOException(context.settings().name() + " is not the leader"));
                yield leaderService.handleRequest(leader, leaderRequest);
            }
        };
    }
}
