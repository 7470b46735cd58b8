package io.tickgraph.server.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;

/**
 * Answers one member's vote requests. Thread-safe.
 *
 * <p>Raft needs a member's vote even if that member has missed a membership change, or no leader could ever tell it.
 * Ratis votes only if its own configuration has both the member and the candidate, so this class casts the other votes.
 * Each of them durably raises the term, and no further vote is cast in a term that may have had one.
 */
final class VoteHandler {
    private final Member member;
    /** The last term in which this member may have cast a vote that Ratis has no record of. */
    private long closedTerm;

    VoteHandler(Member member) {
        this.member = member;
    }

    /** Called at the start, because the previous process may have voted in the stored term. */
    synchronized void closeCurrentTerm() {
        closedTerm = member.getTerm();
    }

    /** A candidate votes for itself, so this must precede its requests. */
    synchronized void checkCandidacy(long term) throws IOException {
        if (term <= closedTerm) {
            throw new IOException("Raft member " + member.getId() + " may have voted in term=" + term);
        }
    }

    /** Throws only if the term or the vote may not be durable. */
    synchronized RequestVoteReplyProto handleRequest(RequestVoteRequestProto request) throws IOException {
        if (!request.getPreVote() && request.getCandidateTerm() <= closedTerm) {
            return createReply(request, false);
        }
        RaftServer.Division division = member.getDivision();
        List<String> voterIds = MemberIds.fromPeers(division.getRaftConf().getCurrentPeers());
        boolean isVoter = voterIds.contains(member.getId());
        boolean isPassive = division.getInfo().getLifeCycleState() != LifeCycle.State.RUNNING;
        RequestVoteReplyProto reply;
        if (!isPassive
                && isVoter
                && voterIds.contains(request.getServerRequest().getRequestorId().toStringUtf8())) {
            reply = division.getRaftServer().requestVote(request);
        } else if (member.hasLeaderContact() || division.getInfo().isLeader()) {
            reply = createReply(request, false);
        } else if (isCandidateUpToDate(request)) {
            reply = createReply(request, request.getPreVote() || tryCastVote(request));
        } else {
            if (isPassive && isVoter) {
                // A new member restarts passive during a joint configuration, but may have the only log that can win.
                enterTerm(request.getServerRequest(), member.getTerm() + 1, true);
            }
            reply = createReply(request, false);
        }
        if (!request.getPreVote()) {
            member.syncVote();
        }
        return reply;
    }

    private boolean tryCastVote(RequestVoteRequestProto request) throws IOException {
        if (request.getCandidateTerm() <= member.getTerm()) {
            return false;
        }
        closedTerm = request.getCandidateTerm();
        if (!enterTerm(request.getServerRequest(), closedTerm, false)) {
            return false;
        }
        // An append that the previous term's leader has begun may still extend the log.
        return !member.isReplicating() && isCandidateUpToDate(request);
    }

    /** Raises and stores the term with an empty append, which Ratis accepts in every state. Returns false if it is stale. */
    private boolean enterTerm(RaftRpcRequestProto header, long term, boolean activatesMember) throws IOException {
        AppendEntriesRequestProto heartbeat = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .setInitializing(!activatesMember)
                .build();
        return member.getDivision().getRaftServer().appendEntries(heartbeat).getResult()
                == AppendEntriesReplyProto.AppendResult.SUCCESS;
    }

    /** An empty log may be a lost one, and does not vote. */
    private boolean isCandidateUpToDate(RequestVoteRequestProto request) {
        return findLastEntry()
                .filter(lastEntry -> lastEntry.compareTo(TermIndex.valueOf(request.getCandidateLastEntry())) <= 0)
                .isPresent();
    }

    private Optional<TermIndex> findLastEntry() {
        RaftServer.Division division = member.getDivision();
        return Stream.concat(
                        Stream.ofNullable(division.getRaftLog().getLastEntryTermIndex()),
                        Stream.ofNullable(division.getStateMachine().getLatestSnapshot())
                                .map(SnapshotInfo::getTermIndex))
                .max(TermIndex::compareTo);
    }

    private RequestVoteReplyProto createReply(RequestVoteRequestProto request, boolean isGranted) {
        RaftRpcRequestProto header = request.getServerRequest();
        RequestVoteReplyProto.Builder reply = RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId())
                        .setSuccess(isGranted))
                .setTerm(member.getTerm());
        findLastEntry().ifPresent(lastEntry -> reply.setLastEntry(lastEntry.toProto()));
        return reply.build();
    }
}
