package io.tickgraph.server.raft;

import io.tickgraph.server.config.HostAndPort;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates the commit log of a new cluster. No process does this by itself, since empty disks may be lost disks. */
public final class CommitLogBootstrap {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Map<String, HostAndPort> voterAddresses;
    private final PeerCaller caller;
    private final Deadline deadline;
    private final Runnable onPoll;
    private String requestFailure = "";

    CommitLogBootstrap(Map<String, HostAndPort> voterAddresses, PeerCaller caller, Deadline deadline, Runnable onPoll) {
        this.voterAddresses = voterAddresses;
        this.caller = caller;
        this.deadline = deadline;
        this.onPoll = onPoll;
    }

    /**
     * Waits for all voters and, if none has a log, creates one and waits until each has stored it. The logs of an
     * interrupted call are replaced if they have no command and are too few for a quorum.
     *
     * @param onPoll runs before each retry, and may abort the wait by throwing
     * @return false if a commit log exists; nothing is changed then
     */
    public static boolean createCommitLog(
            Map<String, HostAndPort> voterAddresses, ClusterCredentials credentials, Duration timeout, Runnable onPoll)
            throws IOException, InterruptedException {
        try (var client = new PeerClient(new PeerHandshake(credentials))) {
            return new CommitLogBootstrap(voterAddresses, client, Deadline.after(timeout), onPoll).bootstrapVoters();
        }
    }

    boolean bootstrapVoters() throws IOException, InterruptedException {
        List<PeerReply.Status> statuses = fetchStatuses();
        if (hasMajority(statuses, CommitLogBootstrap::isReplicating) || isAnyUsed(fetchLogUsages())) {
            return false;
        }
        List<String> memberIds = List.of();
        var election = new ElectionWait();
        while (!statuses.stream().allMatch(CommitLogBootstrap::isReplicating)) {
            if (needsNewMembers(statuses, memberIds) && election.hasTimedOut(statuses)) {
                List<PeerReply.LogUsage> usages = fetchLogUsages();
                if (isAnyUsed(usages)) {
                    return false;
                }
                checkNoLogIsLost(statuses);
                memberIds = voterAddresses.keySet().stream()
                        .sorted()
                        .map(MemberIds::generateId)
                        .toList();
                List<String> replacedIds = usages.stream()
                        .flatMap(usage -> usage.memberIds().stream())
                        .toList();
                requestMembers(new PeerRequest.Bootstrap(memberIds, replacedIds));
            }
            waitBeforeRetry(
                    "The voters elected no leader; check that they can reach each other's Raft ports and write to their disks, and repeat this command"
                            + requestFailure);
            statuses = fetchStatuses();
        }
        return !memberIds.isEmpty();
    }

    /** A failed request is not repeated, since it would replace the members that another call has created since. */
    private void requestMembers(PeerRequest.Bootstrap request) throws InterruptedException {
        try {
            callVotersOnce(request, PeerReply.Accepted.class);
            requestFailure = "";
        } catch (ExecutionException exception) {
            requestFailure = ". " + describeFailure(exception);
        }
    }

    private static boolean isReplicating(PeerReply.Status status) {
        return status.hasLog() && status.hasLeaderContact();
    }

    private static boolean isAnyUsed(List<PeerReply.LogUsage> usages) {
        return usages.stream()
                .anyMatch(usage -> usage.isUsed() && !usage.memberIds().isEmpty());
    }

    private List<PeerReply.LogUsage> fetchLogUsages() throws IOException, InterruptedException {
        return callAllVoters(new PeerRequest.GetLogUsage(), PeerReply.LogUsage.class);
    }

    /** A member that stops before it has a log is deleted with its vote, so its id must not be used again. */
    private static boolean needsNewMembers(List<PeerReply.Status> statuses, List<String> memberIds) {
        return !hasMajority(statuses, PeerReply.Status::hasLog)
                && !hasMajority(statuses, status -> !Collections.disjoint(status.memberIds(), memberIds));
    }

    private static boolean hasMajority(List<PeerReply.Status> statuses, Predicate<PeerReply.Status> condition) {
        return 2 * statuses.stream().filter(condition).count() > statuses.size();
    }

    private static void checkNoLogIsLost(List<PeerReply.Status> statuses) throws IOException {
        Optional<String> lostLog = statuses.stream()
                .flatMap(status -> status.findLostLog().stream())
                .findFirst();
        if (lostLog.isPresent()) {
            throw new IOException("This cluster is not new, so nothing was changed: " + lostLog.get());
        }
    }

    private List<PeerReply.Status> fetchStatuses() throws IOException, InterruptedException {
        return callAllVoters(new PeerRequest.GetStatus(Map.of()), PeerReply.Status.class);
    }

    private <R extends PeerReply> List<R> callAllVoters(PeerRequest request, Class<R> replyType)
            throws IOException, InterruptedException {
        while (true) {
            try {
                return callVotersOnce(request, replyType);
            } catch (ExecutionException exception) {
                waitBeforeRetry(describeFailure(exception));
            }
        }
    }

    private static @Nullable String describeFailure(ExecutionException exception) {
        return Objects.requireNonNullElse(exception.getCause(), exception).getMessage();
    }

    private <R extends PeerReply> List<R> callVotersOnce(PeerRequest request, Class<R> replyType)
            throws ExecutionException, InterruptedException {
        var calls = new ArrayList<Callable<R>>();
        voterAddresses.forEach((name, address) -> calls.add(() -> {
            try {
                return caller.call(address, request, replyType);
            } catch (IOException exception) {
                throw new IOException("Coordinator " + name + " at " + address + ": " + exception, exception);
            }
        }));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var replies = new ArrayList<R>();
            for (Future<R> call : executor.invokeAll(calls)) {
                replies.add(call.get());
            }
            return replies;
        }
    }

    private void waitBeforeRetry(@Nullable String failure) throws IOException, InterruptedException {
        onPoll.run();
        if (deadline.isExpired()) {
            throw new IOException("Cannot create the commit log. " + failure);
        }
        Thread.sleep(POLL_INTERVAL);
    }
}
