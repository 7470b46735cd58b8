package io.tickgraph.server.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides under which member id a voter process takes part. Nothing distinguishes an outdated disk from a current one,
 * so every stored member is suspect after a restart or a storage failure:
 *
 * <ul>
 *   <li>If the others have a leader, a new member copies the log and replaces the stored one in the configuration.
 *   <li>If they cannot form a quorum without this process, the stored member runs again, unless its log is empty or
 *       corrupt. With an even voter count, two majorities share two members, so one outdated log is harmless.
 *   <li>A directory is deleted only when a committed configuration excludes its member, and the leader has all
 *       that this process knows to be committed.
 *   <li>Only {@link #bootstrap} creates a configuration.
 * </ul>
 */
final class Membership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ELECTION_GRACE_PERIOD = Duration.ofSeconds(3);
    private static final Duration STORAGE_RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(15);

    private final RaftContext context;
    private final LocalMembers members;
    private final LeaderClient leaderClient;

    private @Nullable String joiningId;
    private Deadline graceDeadline = Deadline.after(ELECTION_GRACE_PERIOD);
    private Deadline nextCreation = Deadline.after(Duration.ZERO);
    private Deadline nextRecovery = Deadline.after(Duration.ZERO);
    private Deadline nextWarning = Deadline.after(WARNING_INTERVAL);
    private boolean isClosed;

    Membership(RaftContext context, LocalMembers members, LeaderClient leaderClient) {
        this.context = context;
        this.members = members;
        this.leaderClient = leaderClient;
    }

    /** Takes the next step toward one running member that is a voter. Called periodically; may block. */
    synchronized void reconcile(boolean mayJoin) throws InterruptedException {
        if (isClosed) {
            return;
        }
        try {
            for (Member member : members.getRunningMembers()) {
                superviseMember(member);
            }
            if (isSettled()) {
                graceDeadline = Deadline.after(ELECTION_GRACE_PERIOD);
                nextWarning = Deadline.after(WARNING_INTERVAL);
                return;
            }
            context.peers().startProbes();
            if (context.peers().findLeader().isPresent()) {
                graceDeadline = Deadline.after(ELECTION_GRACE_PERIOD);
                joinConfiguration(mayJoin);
            } else {
                recoverIfNeededForQuorum();
            }
        } catch (IOException exception) {
            logWaitReason(String.valueOf(exception.getMessage()));
        }
    }

    synchronized void bootstrap(List<String> voterIds, List<String> replacedIds) throws IOException {
        String name = context.settings().name();
        String ownId = MemberIds.getVoterId(voterIds, name);
        if (isRunning(ownId)) {
            return;
        }
        checkReplaceable(replacedIds);
        for (Member member : members.getRunningMembers()) {
            members.stopMember(member);
        }
        checkReplaceable(replacedIds); // A running member may have received a command since.
        for (String memberId : members.getStoppedIds()) {
            members.deleteMember(memberId);
        }
        members.createMember(ownId, voterIds);
        LOGGER.info("Created the commit log with voters {}", voterIds);
    }

    synchronized void close() {
        isClosed = true;
        members.getRunningMembers().forEach(Member::close);
    }

    private void checkReplaceable(List<String> replacedIds) throws IOException {
        PeerReply.Status status = members.getStatus();
        PeerReply.LogUsage usage = members.readLogUsage();
        if (isClosed
                || status.findLostLog().isPresent()
                || usage.isUsed()
                || (status.hasLog() && !replacedIds.containsAll(usage.memberIds()))) {
            throw new IOException(status.name() + " already has a commit log");
        }
    }

    private void superviseMember(Member member) throws IOException {

        Optional<String> failure = member.findFailure();
        if (failure.isPresent()) {
            LOGGER.warn("Stopping Raft member {}: {}", member.getId(), failure.get());
            nextCreation = Deadline.after(STORAGE_RETRY_DELAY);
            members.stopMember(member);
            return;
        }
        Duration timeout = member.findBetterElectionTimeout().orElse(null);
        if (timeout != null) {
            LOGGER.info(
                    "Restarting Raft member {} with election timeouts up to {} ms", member.getId(), timeout.toMillis());
            members.restartMember(member, timeout);
        }
    }

    private boolean isSettled() {
        List<Member> running = members.getRunningMembers();
        if (running.size() != 1 || joiningId != null || !members.getStoppedIds().isEmpty()) {
            return false;
        }
        Member member = running.getFirst();
        return member.isVoting()
                && member.hasLeaderContact()
                && context.peers()
                        .findLeader()
                        .filter(leader -> leader.term() == member.getTerm())
                        .isPresent();
    }

    private void joinConfiguration(boolean mayJoin) throws IOException, InterruptedException {
        List<String> voterIds = leaderClient
                .call(
                        () -> new PeerRequest.GetVoters(context.appliedState().getWitness()),
                        PeerReply.Voters.class,
                        CALL_TIMEOUT,
                        (_, _) -> {})
                .memberIds();
        boolean isVoter = voterIds.stream().anyMatch(this::isRunning);
        if (isVoter && joiningId != null) {
            LOGGER.info("Joined the voters {}", voterIds);
            joiningId = null;
        }
        deleteMembersOutside(voterIds);
        if (isVoter) {
            return;
        }
        if (!mayJoin) {
            logWaitReason("this coordinator is still copying the stored histories");
            return;
        }
        if (joiningId == null || !isRunning(joiningId)) {
            if (!nextCreation.isExpired()) {
                return;
            }
            nextCreation = Deadline.after(STORAGE_RETRY_DELAY);
            joiningId = MemberIds.generateId(context.settings().name());
            members.createMember(joiningId, List.of());
            LOGGER.info("Copying the commit log as the new Raft member {}", joiningId);
        }
        var request = new PeerRequest.ReplaceVoter(
                context.appliedState().getWitness(),
                joiningId,
                context.settings().findOwnAddress().orElseThrow(),
                context.settings().configRevision());
        leaderClient.call(() -> request, PeerReply.Accepted.class, CALL_TIMEOUT, (_, _) -> {});
        logWaitReason("the leader has not yet made " + joiningId + " a voter");
    }

    private void deleteMembersOutside(List<String> voterIds) throws IOException {
        for (Member member : members.getRunningMembers()) {
            if (!voterIds.contains(member.getId()) && !member.getId().equals(joiningId)) {
                members.stopMember(member);
            }
        }
        for (String memberId : members.getStoppedIds()) {
            // The leader may be about to make a joining member a voter, although it has just failed.
            if (!voterIds.contains(memberId) && !memberId.equals(joiningId)) {
                members.deleteMember(memberId);
            }
        }
    }

    private void recoverIfNeededForQuorum() {
        Optional<List<PeerReply.Status>> statuses = context.peers().findOtherStatuses();
        List<PeerReply.Status> others = statuses.orElse(List.of());
        int majority = context.settings().voterAddresses().size() / 2 + 1;
        List<PeerReply.Status> reachable =
                Stream.concat(others.stream(), Stream.of(members.getStatus())).toList();
        long logCount = reachable.stream().filter(PeerReply.Status::hasLog).count();
        String reason = logCount == 0
                ? "no reachable voter has a commit log. For a new cluster, run `tickgraph cluster bootstrap`"
                : "no leader; " + logCount + " reachable voters have a commit log, and a quorum is " + majority;
        logWaitReason(reachable.stream()
                .filter(_ -> logCount < majority)
                .flatMap(status -> status.findLostLog().stream())
                .findFirst()
                .orElse(reason));
        if (statuses.isEmpty() || logCount < majority || others.stream().anyMatch(PeerReply.Status::hasLeaderContact)) {
            graceDeadline = Deadline.after(ELECTION_GRACE_PERIOD);
            return;
        }
        boolean canOthersElect =
                others.stream().filter(PeerReply.Status::isVoting).count() >= majority;
        if ((canOthersElect && !graceDeadline.isExpired()) || !nextRecovery.isExpired()) {
            return;
        }
        for (String memberId : members.getStoppedIds()) {
            LOGGER.info("No quorum exists without this coordinator; starting the stored Raft member {}", memberId);
            try {
                members.recoverMember(memberId);
            } catch (IOException exception) {
                LOGGER.error("{}", exception.getMessage());
            }
            nextRecovery = Deadline.after(STORAGE_RETRY_DELAY);
        }
    }

    private boolean isRunning(String memberId) {
        return members.findMember(member -> member.getId().equals(memberId)).isPresent();
    }

    private void logWaitReason(String waitReason) {
        if (nextWarning.isExpired()) {
            nextWarning = Deadline.after(WARNING_INTERVAL);
            LOGGER.warn("This coordinator is not replicating the commit log: {}", waitReason);
        }
    }
}
