package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Regression tests for the corrections that {@link Member} applies to a Ratis follower. */
class MemberTest {
    private static final String FOLLOWER_ID = "A_0000000000000001";

    @TempDir
    Path directory;

    @Test
    void keepsTheConfigurationOfARequestThatTruncatesTheLog() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            appendConfiguration(member, 1, 2, 1, "uncommitted");
            appendConfiguration(member, 2, 1, 1, "replacement");
            assertEquals(List.of("replacement"), getVoterIds(member));
        }
    }

    @Test
    void rejectsADelayedRequest() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 2, 0, "first");
            appendConfiguration(member, 1, 3, 1, "second");
            assertThrows(IOException.class, () -> appendConfiguration(member, 1, 1, 0, "first"));
            assertEquals(List.of("second"), getVoterIds(member));
            assertEquals(Optional.empty(), member.findFailure());
        }
    }

    @Test
    void acknowledgesTheFirstEntryAfterItsFlush() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            assertEquals(0, member.getDivision().getRaftLog().getFlushIndex());
        }
    }

    private Member createPassiveMember() throws IOException {
        var settings =
                new RaftSettings("A", "127.0.0.1", Map.of(), directory, ClusterCredentials.generate(List.of()), 32);
        PeerCaller caller = (_, _, _, _) -> {
            throw new IOException("This test has no peers");
        };
        Consumer<String> halt = Assertions::fail;
        var state = new AppliedState<>(new ValueListMachine(), () -> {}, halt);
        var peers = new PeerDirectory(settings, caller, Runnable::run);
        return Member.create(new RaftContext(settings, state, caller, peers, halt), FOLLOWER_ID, List.of());
    }

    private static List<String> getVoterIds(Member member) {
        return MemberIds.fromPeers(member.getDivision().getRaftConf().getCurrentPeers());
    }

    /** Sends one configuration entry, whose predecessor has term 1. */
    private static void appendConfiguration(Member member, long term, long callId, long index, String voterId)
            throws Exception {
        ByteString groupId = member.getDivision().getMemberId().getGroupId().toByteString();
        RaftPeer voter = RaftPeer.newBuilder().setId(voterId).build();
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("leader-" + term))
                        .setReplyId(ByteString.copyFromUtf8(FOLLOWER_ID))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId))
                        .setCallId(callId))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .setInitializing(true)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setConfigurationEntry(
                                RaftConfigurationProto.newBuilder().addPeers(voter.getRaftPeerProto())));
        if (index > 0) {
            request.setPreviousLog(TermIndex.valueOf(1, index - 1).toProto());
        }
        member.handleCall(new PeerRequest.RatisCall(
                FOLLOWER_ID,
                PeerRequest.RatisCall.Method.APPEND_ENTRIES,
                request.build().toByteArray()));
    }
}
