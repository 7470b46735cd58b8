package io.tickgraph.server.raft;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.raft.PeerRequest.RatisCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the leader's log to one follower, one request at a time, on its own thread.
 *
 * <p>It replaces Ratis's {@code LogAppenderDefault}, which takes a follower's log length in a heartbeat reply as its
 * match index although that log may end in another leader's entries.
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final Duration MAX_FOLLOWER_DELAY = Duration.ofSeconds(30);

    private final Member member;
    private final RatisRpc rpc;
    private final String followerId;
    private final Semaphore wakeUps = new Semaphore(0);
    private final AtomicBoolean isHeartbeatRequested = new AtomicBoolean();
    private long sentCommitIndex = -1;
    private boolean hasWarned;

    FollowerAppender(
            RaftServer.Division division, LeaderState state, FollowerInfo follower, Member member, RatisRpc rpc) {
        super(division, state, follower);
        this.member = member;
        this.rpc = rpc;
        this.followerId = follower.getId().toString();
    }

    @Override
    public void run() throws InterruptedException {
        // Ratis requires this flag before a new member may vote; the match index already implies it.
        getFollower().setAttemptedToInstallSnapshot();
        member.getQuorumTracker().addAppender(this);
        try {
            boolean isReachable = false;
            while (isRunning()) {
                // A leader that cannot write stops its heartbeats, so that the others elect a new one. The status
                // request avoids reading entries or a snapshot for a follower that is down.
                isReachable = !member.isLogStalled() && (isReachable || mayReplicate()) && tryReplicate();
                if (isReachable) {
                    waitForWork();
                } else {
                    Thread.sleep(RatisProperties.HEARTBEAT_INTERVAL);
                }
                if (isRunning() && getLeaderState().isFollowerBootstrapping(getFollower())) {
                    // This makes Ratis check a new member's progress. A busy leader would otherwise never give up on
                    // it.
                    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
                }
            }
        } finally {
            member.getQuorumTracker().removeAppender(this);
        }
    }

    /** A leader that steps down waits for the result while it holds a monitor that this thread may need to finish. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        var _ = super.stopAsync();
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSING);
    }

    @Override
    public void notifyLogAppender() {
        if (wakeUps.availablePermits() == 0) {
            wakeUps.release();
        }
    }

    @Override
    public void triggerHeartbeat() {
        isHeartbeatRequested.set(true);
        notifyLogAppender();
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    private void waitForWork() throws InterruptedException {
        Deadline heartbeat = Deadline.after(RatisProperties.HEARTBEAT_INTERVAL);
        while (!heartbeat.isExpired()
                && !isHeartbeatRequested.get()
                && !hasAppendEntries()
                && getRaftLog().getLastCommittedIndex() == sentCommitIndex) {
            if (!wakeUps.tryAcquire(heartbeat.nanos() - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                return;
            }
        }
    }

    /** Returns whether the follower runs, and knows of no commit that this leader lacks and would overwrite. */
    private boolean mayReplicate() {
        LogPosition witness = rpc.fetchWitness(followerId).orElse(null);
        try {
            if (witness == null || member.containsPosition(witness)) {
                return witness != null;
            }
        } catch (IOException | RuntimeException exception) {
            LOGGER.debug("Cannot read the log up to {}", witness, exception);
            return false;
        }
        member.recordMissingWitness(witness);
        if (!hasWarned) {
            hasWarned = true;
            LOGGER.warn(
                    "Not replicating to {}, which has applied {} that this log lacks. Either another leader has replaced this one, or: {}",
                    followerId,
                    witness,
                    CommitLog.ROLLBACK_ADVICE);
        }
        return false;
    }

    private boolean tryReplicate() {
        try {
            long nextIndex = getFollower().getNextIndex();
            SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
            TermIndex previous = snapshot != null && snapshot.getIndex() == nextIndex - 1
                    ? snapshot.getTermIndex()
                    : getRaftLog().getTermIndex(nextIndex - 1);
            if (previous == null && snapshot != null) {
                sendSnapshot(snapshot);
            } else {

                sendEntries(previous, nextIndex);
            }
            return true;
        } catch (IOException | RuntimeException exception) {
            // Ratis throws unchecked exceptions when the term changes or a snapshot is deleted during the call.
            LOGGER.debug("Cannot replicate to {}", followerId, exception);
            return false;
        }
    }

    private void sendEntries(@Nullable TermIndex previous, long nextIndex) throws IOException {
        isHeartbeatRequested.set(false);
        long sendNanos = System.nanoTime();
        sentCommitIndex = getRaftLog().getLastCommittedIndex();
        List<LogEntryProto> entries = readEntries(nextIndex);
        // This call fails if the term has changed, so the entries read above are this leader's.
        AppendEntriesRequestProto request = getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
        var reply = AppendEntriesReplyProto.parseFrom(sendCall(RatisCall.Method.APPEND_ENTRIES, request.toByteArray()));
        switch (reply.getResult()) {
            case SUCCESS -> {
                long lastIndex = nextIndex + entries.size() - 1;
                getFollower().updateNextIndex(lastIndex + 1);
                // A heartbeat shows that the logs match, but not that uncommitted entries are on the follower's disk.
                long matchIndex = entries.isEmpty() ? Math.min(lastIndex, reply.getFollowerCommit()) : lastIndex;
                if (getFollower().updateMatchIndex(matchIndex)) {
                    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
                }
                member.getQuorumTracker().recordAcknowledgement(followerId, request.getLeaderTerm(), sendNanos);
            }
            case INCONSISTENCY -> {
                long proposedIndex = reply.getNextIndex();
                if (proposedIndex == nextIndex || proposedIndex > getRaftLog().getNextIndex()) {
                    throw new IOException("The follower rejected index=" + nextIndex + " and expects " + proposedIndex);
                }
                getFollower().setNextIndex(proposedIndex);
            }
            default -> throw handleRejection(reply.getTerm());
        }
    }

    /**
     * A member that is being replaced votes but cannot be elected. If it alone had the longest log when the leader's disk
     * is lost, it would refuse every candidate.
     */
    private long findEndIndex() {
        RaftConfiguration configuration = getServer().getRaftConf();
        boolean isBeingReplaced =
                MemberIds.fromPeers(configuration.getPreviousPeers()).contains(followerId)
                        && !MemberIds.fromPeers(configuration.getCurrentPeers()).contains(followerId);
        return isBeingReplaced
                ? member.getQuorumTracker().findHighestMatchIndex(this) + 1
                : getRaftLog().getNextIndex();
    }

    private List<LogEntryProto> readEntries(long firstIndex) throws IOException {
        var entries = new ArrayList<LogEntryProto>();
        long sizeBytes = 0;
        long endIndex = findEndIndex();
        for (long index = firstIndex; index < endIndex && sizeBytes < MAX_REQUEST_BYTES; index++) {
            try {
                LogEntryProto entry = getRaftLog().get(index);
                if (entry == null) {
                    throw new IOException("The entry at index=" + index + " was purged or truncated");
                }
                entries.add(entry);
                sizeBytes += entry.getSerializedSize();
            } catch (RaftLogIOException exception) {
                if (isRunning() && index >= getRaftLog().getStartIndex()) {
                    member.recordFailure(exception);
                }
                throw exception;
            }
        }
        return entries;
    }

    private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
        // Ratis would send the leader's current configuration, which may be uncommitted.
        LogEntryProto configuration = member.readSnapshotConfiguration(snapshot);
        for (InstallSnapshotRequestProto chunk :
                newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
            // A chunk carries the current term, which a former leader must not use.
            if (!isRunning()) {
                return;
            }
            InstallSnapshotRequestProto request = chunk.toBuilder()
                    .setLastRaftConfigurationLogEntryProto(configuration)
                    .build();
            var reply = InstallSnapshotReplyProto.parseFrom(
                    sendCall(RatisCall.Method.INSTALL_SNAPSHOT, request.toByteArray()));
            switch (reply.getResult()) {
                case SUCCESS, ALREADY_INSTALLED -> {}
                default -> throw handleRejection(reply.getTerm());
            }
        }
        getFollower().setSnapshotIndex(snapshot.getIndex());
        LOGGER.info("Sent the snapshot at index={} to {}", snapshot.getIndex(), followerId);
    }

    private IOException handleRejection(long followerTerm) {
        onFollowerTerm(followerTerm);
        return new IOException("The follower rejected the request in term=" + followerTerm);
    }

    private byte[] sendCall(RatisCall.Method method, byte[] message) throws IOException {
        // A keepalive counts as a response, so that slow follower disks do not make the leader step down.
        Deadline keepaliveDeadline = Deadline.after(MAX_FOLLOWER_DELAY);
        byte[] reply = rpc.sendCall(new RatisCall(followerId, method, message), PeerCaller.IDLE_TIMEOUT, () -> {
            if (!keepaliveDeadline.isExpired()) {
                getFollower().updateLastRpcResponseTime();
            }
        });
        getFollower().updateLastRpcResponseTime();
        return reply;
    }
}
