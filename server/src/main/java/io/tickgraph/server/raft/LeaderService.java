package io.tickgraph.server.raft;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests that only the leader serves. Runs on connection threads. */
final class LeaderService {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderService.class);
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(500);

    private final RaftContext context;
    private final ClientId clientId = LeaderIds.generateClientId();

    LeaderService(RaftContext context) {
        this.context = context;
    }

    PeerReply handleRequest(Member leader, PeerRequest.LeaderRequest request) throws IOException, InterruptedException {
        AppliedState<?, ?> state = context.appliedState();
        for (LogPosition witness : List.of(request.witness(), state.getWitness(), leader.getMissingWitness())) {
            checkHistory(leader, witness);
        }
        return switch (request) {
            case PeerRequest.Write(LogPosition _, long appliedIndex, byte[] batch) -> {
                appendBatch(leader, batch);
                yield state.createUpdateAfter(appliedIndex);
            }
            case PeerRequest.Read(LogPosition _, long appliedIndex) -> {
                applyCommittedEntries(leader);
                yield state.createUpdateAfter(appliedIndex);
            }
            case PeerRequest.Fetch(LogPosition _, long appliedIndex) -> {
                state.waitForIndexAbove(appliedIndex, Deadline.after(FETCH_TIMEOUT));
                yield state.createUpdateAfter(appliedIndex);
            }
            case PeerRequest.GetState _ -> new PeerReply.State(state.startTransfer());
            case PeerRequest.GetVoters _ -> new PeerReply.Voters(readVoterIds(leader));
            case PeerRequest.ReplaceVoter(LogPosition _, String memberId, HostAndPort address, int configRevision) -> {
                checkNotReplaced(MemberIds.getProcessName(memberId), address, configRevision);
                startReplacement(leader, memberId, address);
                yield new PeerReply.Accepted();
            }
        };
    }

    /** Returns an index at or above every index that was committed before this call. */
    private static long confirmCommitIndex(Member leader) throws IOException, InterruptedException {
        long term = leader.getTerm();
        boolean isLeader = leader.isLeader();
        RaftServer.Division division = leader.getDivision();
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        BooleanSupplier isStillLeader = () -> leader.isLeader() && leader.getTerm() == term;
        if (!isLeader
                || !leader.getQuorumTracker()
                        .confirmLeadership(
                                leader.getId(),
                                term,
                                division.getRaftConf(),
                                isStillLeader,
                                Deadline.after(QUORUM_TIMEOUT))) {
            throw new IOException(leader.getId() + " has no quorum in term=" + term);
        }
        return commitIndex;
    }

    private static void applyCommittedEntries(Member leader) throws IOException, InterruptedException {
        leader.waitUntilApplied(confirmCommitIndex(leader), Deadline.after(QUORUM_TIMEOUT));
    }

    /** Halts a confirmed leader that lacks an entry which a coordinator has applied: several disks were rolled back. */
    private void checkHistory(Member leader, LogPosition witness) throws IOException, InterruptedException {
        AppliedState<?, ?> state = context.appliedState();
        if (state.getLineage().containsPosition(witness)) {
            return;
        }
        if (witness.index() <= leader.getDivision().getRaftLog().getLastCommittedIndex()) {
            leader.waitUntilApplied(witness.index(), Deadline.after(QUORUM_TIMEOUT));
        } else {
            applyCommittedEntries(leader);
        }
        if (!state.getLineage().containsPosition(witness)) {
            String reason = "The commit log ends at index=" + state.getIndex() + " and lacks " + witness
                    + ", which a coordinator has applied. " + CommitLog.ROLLBACK_ADVICE;
            context.halt().accept(reason);
            throw new IOException(reason);
        }
    }

    private void appendBatch(Member leader, byte[] batch) throws IOException, InterruptedException {
        RaftServer.Division division = leader.getDivision();
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(ByteString.copyFrom(batch)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            RaftClientReply reply = division.getRaftServer()
                    .submitClientRequestAsync(request)
                    .get(QUORUM_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            if (!reply.isSuccess()) {
                throw new IOException("The entry was not committed: " + reply.getException());
            }
        } catch (ExecutionException | TimeoutException exception) {
            throw new IOException("The entry may not be committed: " + exception, exception);
        }
    }

    private static List<String> readVoterIds(Member leader) throws IOException, InterruptedException {
        long commitIndex = confirmCommitIndex(leader);
        RaftConfiguration configuration = leader.getDivision().getRaftConf();
        if (!configuration.getPreviousPeers().isEmpty() || configuration.getLogEntryIndex() > commitIndex) {
            throw new IOException("A membership change is in progress");
        }
        return MemberIds.fromPeers(configuration.getCurrentPeers());
    }

    /** The former machine of a voter must not take the vote while its replacement restarts. */
    private void checkNotReplaced(String name, HostAndPort address, int configRevision) throws IOException {
        HostAndPort configuredAddress = context.settings().voterAddresses().get(name);
        if (configRevision < context.settings().configRevision() && !address.equals(configuredAddress)) {
            throw new IOException(
                    name + " at " + address + " has been replaced by the one at " + configuredAddress + " in revision="
                            + context.settings().configRevision() + " of the configuration. Stop this process");
        }
    }

    /** Ratis copies the log to the new member first, then swaps the ids in one joint-consensus change. */
    private void startReplacement(Member leader, String newId, HostAndPort address)
            throws IOException, InterruptedException {
        List<String> voterIds = readVoterIds(leader);
        String name = MemberIds.getProcessName(newId);
        String oldId = MemberIds.getVoterId(voterIds, name);
        HostAndPort oldAddress = context.peers().getAddress(oldId);
        if (!oldAddress.equals(address) && context.peers().isMemberRunning(oldId)) {
            throw new IOException("Another coordinator named " + name + " is running at " + oldAddress);
        }
        context.peers().addMember(newId, address);
        List<String> newVoterIds = voterIds.stream()
                .map(voterId -> voterId.equals(oldId) ? newId : voterId)
                .toList();
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(MemberIds.toPeers(voterIds))
                .setServersInNewConf(MemberIds.toPeers(newVoterIds))
                .build();
        RaftServer.Division division = leader.getDivision();
        var request = new SetConfigurationRequest(
                clientId, division.getId(), division.getMemberId().getGroupId(), CallId.getAndIncrement(), arguments);
        // The requester polls the configuration and repeats the request, so the outcome is only logged.
        var _ = division.getRaftServer()
                .setConfigurationAsync(request)
                .whenComplete((reply, failure) -> LOGGER.debug("Replacing {} by {}: {}", oldId, newId, reply, failure));
    }
}
