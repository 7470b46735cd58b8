package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogLineage;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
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

    private final ClusterCredentials credentials = ClusterCredentials.generate(List.of());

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
    void syncsTheDirectoryAfterRecreatingASegment() throws Exception {
        Path recordingFile = directory.resolve("fsyncs.jfr");
        try (Member member = createPassiveMember();
                var recording = new Recording()) {
            appendConfiguration(member, 1, 1, 0, "first");
            // This request is rejected, but stores term 2, which syncs the directory by itself.
            appendConfiguration(member, 2, 1, 5, "gap");
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            appendConfiguration(member, 2, 2, 0, "replacement");
            recording.dump(recordingFile);
        }
        List<String> syncedNames = RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(directory))
                .map(path -> path.getFileName().toString())
                .toList();
        assertTrue(syncedNames.containsAll(List.of("log_inprogress_0", "current")), "syncedNames=" + syncedNames);
    }

    @Test
    void deletesInterruptedSnapshotTransfers() throws Exception {
        File transferDirectory;
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            for (int callId = 2; callId <= 4; callId++) {
                sendFirstSnapshotChunk(member, callId);
            }
            transferDirectory =
                    member.getDivision().getRaftStorage().getStorageDir().getTmpDir();
            assertArrayEquals(new String[] {"snapshot-4"}, transferDirectory.list());
        }
        Member.recover(createContext(), FOLLOWER_ID).close();
        assertArrayEquals(new String[0], transferDirectory.list());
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

    @Test
    void votesOncePerTermWithoutKnowingThatItIsAVoter() throws Exception {
        try (Member member = createPassiveMember()) {
            assertFalse(requestVote(member, "first", 1, 0), "an empty log voted");
            appendConfiguration(member, 1, 1, 0, "first");
            appendConfiguration(member, 1, 2, 1, "first");

            assertFalse(requestVote(member, "outdated", 2, 0));
            assertTrue(requestVote(member, "unknown", 2, 1));
            assertFalse(requestVote(member, "first", 2, 1));
        }
        try (Member member = Member.recover(createContext(), FOLLOWER_ID)) {
            assertEquals(2, member.getTerm());
            assertFalse(requestVote(member, "first", 2, 1));
            assertTrue(requestVote(member, "first", 3, 1));
        }
    }

    @Test
    void rejectsThePreviousLeaderAfterAVote() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            assertTrue(requestVote(member, "unknown", 2, 0));

            appendConfiguration(member, 1, 2, 1, "second");

            assertEquals(List.of("first"), getVoterIds(member));
        }
    }

    @Test
    void failsIfItCannotStoreItsCandidacy() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            appendConfiguration(member, 1, 2, 1, FOLLOWER_ID);
            // The monitor delays the election that the outdated candidate's request enables.
            synchronized (member.getDivision()) {
                assertFalse(requestVote(member, "outdated", 2, 0));
                Path logDirectory = member.getDivision()
                        .getRaftStorage()
                        .getStorageDir()
                        .getCurrentDir()
                        .toPath();
                Files.createDirectory(logDirectory.resolve("raft-meta.tmp"));
            }

            TestCluster.waitUntil("the member fails", () -> member.findFailure().isPresent());

            assertTrue(member.findFailure().orElseThrow().contains("election"));
        }
    }

    @Test
    void stopsIfItsLogFailsWhileCommittedEntriesAreUnapplied() throws Exception {
        RaftContext context = createContext();
        Member member = Member.create(context, FOLLOWER_ID, List.of());
        appendConfiguration(member, 1, 1, 0, "first");
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(member, "leader-1").setCallId(2))
                .setLeaderTerm(1)
                .setLeaderCommit(2)
                .setInitializing(true)
                .setPreviousLog(TermIndex.valueOf(1, 0).toProto());
        ByteString batch =
                ByteString.copyFrom(AppliedState.BATCH_CODEC.encode(new AppliedState.CommandBatch(List.of())));
        for (int index = 1; index <= 2; index++) {
            request.addEntriesBuilder()
                    .setTerm(1)
                    .setIndex(index)
                    .getStateMachineLogEntryBuilder()
                    .setLogData(batch)
                    .setClientId(ClientId.randomId().toByteString());
        }
        Thread closer;
        // The monitor holds the updater in the first entry until the closing server waits for it.
        synchronized (context.appliedState()) {
            member.handleCall(new PeerRequest.RatisCall(
                    FOLLOWER_ID,
                    PeerRequest.RatisCall.Method.APPEND_ENTRIES,
                    request.build().toByteArray()));
            closer = Thread.ofPlatform().daemon().start(member::close);
            assertFalse(closer.join(Duration.ofSeconds(1)));
            member.getDivision().getRaftLog().close();
        }

        assertTrue(closer.join(Duration.ofSeconds(30)), "the member did not stop");
    }

    @Test
    void marksATruncationUntilItIsComplete() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            appendConfiguration(member, 1, 2, 1, "uncommitted");
            var marker = new TruncationMarker(member.getDivision()
                    .getRaftStorage()
                    .getStorageDir()
                    .getCurrentDir()
                    .toPath());
            var append = new FutureTask<>(() -> {
                appendConfiguration(member, 2, 1, 1, "replacement");
                return true;
            });
            // The monitor holds Ratis before the truncation.
            synchronized (member.getDivision()) {
                Thread.ofPlatform().daemon().start(append);
                TestCluster.waitUntil(
                        "the marker exists", () -> marker.findIndex().orElse(-1) == 1);
            }

            assertTrue(append.get());
            assertTrue(marker.findIndex().isEmpty());
        }
    }

    @Test
    void discardsALogThatContradictsAReceivedSnapshot() throws Exception {
        try (Member member = createPassiveMember()) {
            for (int index = 0; index <= 4; index++) {
                appendConfiguration(member, 1, index + 1, index, "first");
            }

            assertThrows(IOException.class, () -> sendSnapshot(member, 2, 3));
        }
        try (Member member = Member.recover(createContext(), FOLLOWER_ID)) {
            assertEquals(4, member.getDivision().getRaftLog().getNextIndex());
        }
    }

    @Test
    void installsNoSnapshotWhileItWritesItsOwn() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");
            var installation = new FutureTask<>(() -> {
                sendSnapshot(member, 1, 9);
                return true;
            });
            synchronized (((RatisStateMachine) member.getDivision().getStateMachine()).getSnapshotDirectoryMonitor()) {
                assertFalse(Thread.ofPlatform().daemon().start(installation).join(Duration.ofSeconds(1)));
            }

            assertTrue(installation.get());
            assertEquals(10, member.getDivision().getRaftLog().getNextIndex());
        }
    }

    /** The digest matches the corrupt bytes, as it does if a disk corrupts them after Ratis has hashed them. */
    @Test
    void keepsItsLogIfAReceivedSnapshotIsCorrupt() throws Exception {
        try (Member member = createPassiveMember()) {
            appendConfiguration(member, 1, 1, 0, "first");

            String failure = assertThrows(
                            IOException.class, () -> sendSnapshot(member, 1, 9, content -> content[20] ^= 1))
                    .toString();

            assertTrue(failure.contains("truncated or corrupt"), failure);
        }
        try (Member member = Member.recover(createContext(), FOLLOWER_ID)) {
            assertEquals(1, member.getDivision().getRaftLog().getNextIndex());
        }
    }

    private void sendSnapshot(Member member, long term, long index) throws Exception {
        sendSnapshot(member, term, index, _ -> {});
    }

    private void sendSnapshot(Member member, long term, long index, Consumer<byte[]> changeContent) throws Exception {
        LogEntryProto configuration = member.getDivision().getRaftLog().get(0);
        Path file = directory.resolve("sent-snapshot");
        new SnapshotFile(configuration, new EncodedState(LogLineage.EMPTY, new byte[0]))
                .writeTo(file, credentials.clusterId());
        byte[] content = Files.readAllBytes(file);
        changeContent.accept(content);
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader(member, "leader-" + term).setCallId(100))
                .setLeaderTerm(term)
                .setLastRaftConfigurationLogEntryProto(configuration);
        request.getSnapshotChunkBuilder()
                .setRequestId("whole")
                .setTermIndex(TermIndex.valueOf(term, index).toProto())
                .setDone(true)
                .addFileChunksBuilder()
                .setFilename("sm/snapshot." + term + "_" + index)
                .setData(ByteString.copyFrom(content))
                .setFileDigest(
                        ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(content)))
                .setDone(true);
        member.handleCall(new PeerRequest.RatisCall(
                FOLLOWER_ID,
                PeerRequest.RatisCall.Method.INSTALL_SNAPSHOT,
                request.build().toByteArray()));
    }

    private static void sendFirstSnapshotChunk(Member member, int callId) throws Exception {
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader(member, "leader-1").setCallId(callId))
                .setLeaderTerm(1);
        request.getSnapshotChunkBuilder()
                .setRequestId(Integer.toString(callId))
                .setTermIndex(TermIndex.valueOf(1, 9).toProto())
                .addFileChunksBuilder()
                .setFilename("sm/snapshot.1_9")
                .setData(ByteString.copyFromUtf8("partial"));
        member.handleCall(new PeerRequest.RatisCall(
                FOLLOWER_ID,
                PeerRequest.RatisCall.Method.INSTALL_SNAPSHOT,
                request.build().toByteArray()));
    }

    private static boolean requestVote(Member member, String candidateId, long term, long lastIndex) throws Exception {
        TestCluster.waitUntil("the leader is silent", () -> !member.hasLeaderContact());
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(member, candidateId))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(1, lastIndex).toProto())
                .build();
        byte[] reply = member.handleCall(new PeerRequest.RatisCall(
                FOLLOWER_ID, PeerRequest.RatisCall.Method.REQUEST_VOTE, request.toByteArray()));
        return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
    }

    static RaftRpcRequestProto.Builder createHeader(Member member, String senderId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(senderId))
                .setReplyId(ByteString.copyFromUtf8(FOLLOWER_ID))
                .setRaftGroupId(RaftGroupIdProto.newBuilder()
                        .setId(member.getDivision().getMemberId().getGroupId().toByteString()));
    }

    private Member createPassiveMember() throws IOException {
        return Member.create(createContext(), FOLLOWER_ID, List.of());
    }

    private RaftContext createContext() {
        return createContext(directory, credentials);
    }

    static RaftContext createContext(Path directory, ClusterCredentials credentials) {
        var settings = new RaftSettings("A", "127.0.0.1", Map.of(), 0, directory, credentials, 32);
        PeerCaller caller = (_, _, _, _) -> {
            throw new IOException("This test has no peers");
        };
        Consumer<String> halt = Assertions::fail;
        var state = new AppliedState<>(new ValueListMachine(), LogPosition.NONE, () -> {}, halt);
        var peers = new PeerDirectory(settings, caller, Runnable::run);
        return new RaftContext(settings, state, caller, peers, halt);
    }

    private static List<String> getVoterIds(Member member) {
        return MemberIds.fromPeers(member.getDivision().getRaftConf().getCurrentPeers());
    }

    /** Sends one configuration entry, whose predecessor has term 1. */
    private static void appendConfiguration(Member member, long term, long callId, long index, String voterId)
            throws Exception {
        RaftPeer voter = RaftPeer.newBuilder().setId(voterId).build();
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(member, "leader-" + term).setCallId(callId))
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
