package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogLineage;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.raft.PeerRequest.RatisCall;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Ratis server: a member id with its log, from start to close. Thread-safe. */
final class Member implements AutoCloseable {
    private static final Duration LEADER_CONTACT_TIMEOUT = Duration.ofMillis(600);
    private static final Duration RECENT_LEADER_TIMEOUT = Duration.ofMillis(1200);
    private static final Duration LOG_STALL_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);
    private static final Logger LOGGER = LoggerFactory.getLogger(Member.class);

    private final RaftContext context;
    private final String id;
    private final ElectionBackoff electionBackoff;
    private final RatisStateMachine stateMachine;
    private final VoteFile voteFile;
    private final TruncationMarker truncationMarker;
    private final VoteHandler votes = new VoteHandler(this);
    /** A candidate sends requests at least this often, unless a failed write has ended its election thread. */
    private final ObservedTimeout candidacyTimeout;

    private final QuorumTracker quorumTracker = new QuorumTracker();
    /** Serializes appends and snapshot chunks: a retry must not overtake a request that still waits for the disk. */
    private final ReentrantLock replicationLock = new ReentrantLock();

    private final RaftServer server;
    private final RaftServer.Division division;

    private volatile boolean isStarted;
    private volatile LogPosition missingWitness = LogPosition.NONE;
    private volatile @Nullable Throwable failure;
    private volatile @Nullable LeaderContact leaderContact;
    /** The term and call id of the latest append. Guarded by {@link #replicationLock}, like {@link #syncedTerm}. */
    private TermIndex latestRequestOrder = TermIndex.valueOf(0, 0);

    private long syncedTerm = -1;
    private long observedFlushIndex = Long.MIN_VALUE;
    private Deadline stallDeadline = Deadline.after(LOG_STALL_TIMEOUT);

    private record LeaderContact(String leaderId, long nanos) {
        boolean isWithin(Duration maxAge) {
            return System.nanoTime() - nanos < maxAge.toNanos();
        }
    }

    /** Creates a member with an empty log. Without {@code voterIds}, it is passive until a leader adds it. */
    static Member create(RaftContext context, String id, List<String> voterIds) throws IOException {
        return new Member(
                context, id, voterIds, RaftStorage.StartupOption.FORMAT, RatisProperties.MAX_ELECTION_TIMEOUT);
    }

    /** Starts a stored member. Fails if its log is empty, corrupt or does not continue its snapshot. */
    static Member recover(RaftContext context, String id) throws IOException {
        return new Member(
                context, id, List.of(), RaftStorage.StartupOption.RECOVER, RatisProperties.MAX_ELECTION_TIMEOUT);
    }

    /** Starts this closed member again. Before the first election its log is empty and it keeps the initial voters. */
    Member reopen(Duration newMaxElectionTimeout) throws IOException {
        List<String> voterIds = hasLog()
                ? List.of()
                : MemberIds.fromPeers(division.getRaftConf().getCurrentPeers());
        return new Member(context, id, voterIds, RaftStorage.StartupOption.RECOVER, newMaxElectionTimeout);
    }

    private Member(
            RaftContext context,
            String id,
            List<String> voterIds,
            RaftStorage.StartupOption option,
            Duration maxElectionTimeout)
            throws IOException {
        this.context = context;
        this.id = id;
        this.electionBackoff = new ElectionBackoff(maxElectionTimeout);
        candidacyTimeout = new ObservedTimeout(maxElectionTimeout.plus(LOG_STALL_TIMEOUT), System::nanoTime);
        RaftSettings settings = context.settings();
        long clusterId = settings.credentials().clusterId();
        Path directory = settings.directory().resolve(id);
        PrivateFiles.createDirectory(directory);
        var groupId = RaftGroupId.valueOf(new UUID(0, clusterId));
        Path groupDirectory = directory.resolve(groupId.getUuid().toString());
        try {
            StorageRepair.repairDirectory(groupDirectory, clusterId);
        } catch (IOException exception) {
            throw createStartFailure(id, exception);
        }
        voteFile = new VoteFile(groupDirectory);
        truncationMarker = new TruncationMarker(groupDirectory.resolve("current"));
        stateMachine = new RatisStateMachine(context.appliedState(), clusterId, this::recordFailure);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(id))
                .setGroup(RaftGroup.valueOf(groupId, MemberIds.toPeers(voterIds)))
                .setOption(option)
                .setThreadGroup(new ThreadGroup(id) {
                    @Override
                    public void uncaughtException(Thread thread, Throwable cause) {
                        LOGGER.warn("Thread {} failed", thread.getName(), cause);
                        recordFailure(cause);
                    }
                })
                .setStateMachine(stateMachine)
                .setProperties(RatisProperties.createProperties(
                        directory, settings.snapshotIntervalEntries(), maxElectionTimeout))
                .setParameters(RatisRpcType.createParameters(new RatisRpc(this, context.caller(), context.peers())))
                .build();
        try {
            server.start();
            division = server.getDivision(groupId);
            PrivateFiles.syncPath(directory);
            if (option == RaftStorage.StartupOption.RECOVER && voterIds.isEmpty()) {
                checkLogIsComplete(division.getRaftLog(), stateMachine.getLatestSnapshot());
            }
        } catch (IOException | RuntimeException exception) {
            close();
            throw createStartFailure(id, exception);
        }
        votes.closeCurrentTerm();
        isStarted = true;
    }

    String getId() {
        return id;
    }

    RaftServer.Division getDivision() {
        return division;
    }

    QuorumTracker getQuorumTracker() {
        return quorumTracker;
    }

    long getTerm() {
        return division.getInfo().getCurrentTerm();
    }

    /** Returns whether this member leads and has applied an entry of its term. */
    boolean isLeader() {
        return failure == null && division.getInfo().isLeaderReady();
    }

    /** The first entry of every log is a configuration. */
    boolean hasLog() {
        return division.getRaftConf().getLogEntryIndex() >= 0;
    }

    boolean isVoting() {
        return division.getRaftConf().getPeer(division.getId()) != null;
    }

    boolean hasLeaderContact() {
        LeaderContact contact = leaderContact;
        return isLeader() || (contact != null && contact.isWithin(LEADER_CONTACT_TIMEOUT));
    }

    /** Returns whether the applied state and the log that continues it have {@code position}. */
    boolean containsPosition(LogPosition position) throws IOException {
        RaftLog log = division.getRaftLog();
        LogLineage lineage = context.appliedState().getLineage();
        long endIndex = Math.min(position.index() + 1, log.getNextIndex());
        for (long index = Math.max(lineage.lastIndex() + 1, log.getStartIndex()); index < endIndex; index++) {
            LogEntryProto entry = log.get(index);
            if (entry != null && entry.hasStateMachineLogEntry()) {
                lineage = lineage.appendEntry(index, LeaderIds.computeLeaderId(entry));
            }
        }
        return lineage.containsPosition(position);
    }

    /** Records a follower's witness that this log lacks, which {@link LeaderService} checks before it answers. */
    void recordMissingWitness(LogPosition witness) {
        missingWitness = witness;
    }

    LogPosition getMissingWitness() {
        return missingWitness;
    }

    boolean isReplicating() {
        return replicationLock.isLocked();
    }

    /** Must succeed before this member sends {@code request}. */
    void prepareVoteRequest(RequestVoteRequestProto request) throws IOException {
        candidacyTimeout.restartTimer();
        if (!request.getPreVote()) {
            votes.checkCandidacy(request.getCandidateTerm());
            electionBackoff.recordCandidacy(request.getCandidateTerm());
            syncVote();
        }
    }

    /** Returns the maximum election timeout with which this member should restart, if any. Called periodically. */
    Optional<Duration> findBetterElectionTimeout() {
        return electionBackoff.findBetterTimeout(hasLeaderContact(), isLeader());
    }

    boolean wasRecentLeader(String memberId) {
        LeaderContact contact = leaderContact;
        return contact != null && contact.leaderId().equals(memberId) && contact.isWithin(RECENT_LEADER_TIMEOUT);
    }

    /** Returns whether entries have waited for the disk, without progress, for {@link #LOG_STALL_TIMEOUT}. */
    synchronized boolean isLogStalled() {
        RaftLog log = division.getRaftLog();
        long flushIndex = log.getFlushIndex();
        if (flushIndex >= log.getNextIndex() - 1) {
            return false;
        }
        if (flushIndex != observedFlushIndex) {
            observedFlushIndex = flushIndex;
            stallDeadline = Deadline.after(LOG_STALL_TIMEOUT);
        }
        return stallDeadline.isExpired();
    }

    /** Takes this member out of service: it no longer sends or answers requests. */
    void recordFailure(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    Optional<String> findFailure() {
        if (failure == null && !division.getInfo().isAlive()) {
            return Optional.of("Ratis closed the server");
        }
        if (!division.getInfo().isCandidate()) {
            candidacyTimeout.restartTimer();
        } else if (failure == null && candidacyTimeout.pollExpiry()) {
            return Optional.of("Its election has made no progress for "
                    + candidacyTimeout.getTimeout().toMillis() + " ms");
        }
        return Optional.ofNullable(failure).map(Throwable::toString);
    }

    void checkUsable() throws IOException {
        if (!isStarted || failure != null) {
            throw new IOException("Raft member " + id + " is out of service", failure);
        }
    }

    void waitUntilApplied(long index, Deadline deadline) throws IOException, InterruptedException {
        stateMachine.waitUntilApplied(index, deadline);
    }

    /** Fails this member if its latest snapshot is corrupt, instead of sending that snapshot to others. */
    LogEntryProto readSnapshotConfiguration(SnapshotInfo snapshot) throws IOException {
        try {
            return readSnapshotFile(snapshot.getFiles().getFirst().getPath()).configuration();
        } catch (IOException exception) {
            if (!Thread.currentThread().isInterrupted() && snapshot.equals(stateMachine.getLatestSnapshot())) {
                recordFailure(exception);
            }
            throw exception;
        }
    }

    /** Throws if {@code file} is corrupt or belongs to another cluster. */
    SnapshotFile readSnapshotFile(Path file) throws IOException {
        return SnapshotFile.readFrom(file, context.settings().credentials().clusterId());
    }

    /** Makes the term and vote durable. Ratis renames their file without syncing the directory. */
    void syncVote() throws IOException {
        voteFile.createBackup();
        stateMachine.syncLogDirectory();
    }

    byte[] handleCall(RatisCall call) throws IOException, InterruptedException {
        checkUsable();
        if (call.method() == RatisCall.Method.REQUEST_VOTE) {
            var request = RequestVoteRequestProto.parseFrom(call.message());
            try {
                return votes.handleRequest(request).toByteArray();
            } catch (IOException | RuntimeException exception) {
                // The term in memory may now be ahead of the disk.
                recordFailure(exception);
                throw exception;
            }
        }
        if (!replicationLock.tryLock(1, TimeUnit.SECONDS)) {
            throw new IOException("Raft member " + id + " is still writing an earlier request");
        }
        try {
            checkUsable();
            if (call.method() == RatisCall.Method.INSTALL_SNAPSHOT) {
                return SnapshotReceiver.installChunk(
                                this,
                                stateMachine.getSnapshotDirectoryMonitor(),
                                InstallSnapshotRequestProto.parseFrom(call.message()))
                        .toByteArray();
            }
            var request = AppendEntriesRequestProto.parseFrom(call.message());
            TermIndex requestOrder = TermIndex.valueOf(
                    request.getLeaderTerm(), request.getServerRequest().getCallId());
            // A delayed request would make Ratis forget the configurations that later requests appended.
            if (requestOrder.getTerm() < getTerm() || requestOrder.compareTo(latestRequestOrder) > 0) {
                latestRequestOrder = Collections.max(List.of(latestRequestOrder, requestOrder));
                return appendEntries(request);
            }
        } catch (IOException | RuntimeException exception) {
            // The log in memory may now be ahead of the disk.
            recordFailure(exception);
            throw exception;
        } finally {
            replicationLock.unlock();
        }
        throw new IOException("Raft member " + id + " has handled a later request");
    }

    @Override
    public void close() {
        boolean wasStarted = isStarted;
        isStarted = false;
        Thread thread = Thread.ofPlatform().name("raft-close").daemon().start(() -> {
            replicationLock.lock(); // Ratis does not stop cleanly during an append.
            try {
                server.close();
            } catch (IOException | RuntimeException exception) {
                LOGGER.warn("Cannot close Raft member {}", id, exception);
            } finally {
                replicationLock.unlock();
            }
        });
        try {
            var timeout = new ObservedTimeout(CLOSE_TIMEOUT, System::nanoTime);
            while (!thread.join(RatisProperties.MAX_ELECTION_TIMEOUT)) {
                // A process without a voter still serves through the leader, and a restart would wait for the same
                // disk.
                if (DiskWaits.isAnyRatisThreadWaiting()) {
                    timeout.skipInterval();
                } else if (timeout.pollExpiry()) {
                    context.halt().accept("Raft member " + id + " did not stop in " + CLOSE_TIMEOUT.toSeconds() + " s");
                    return;
                }
                if (wasStarted) {
                    UpdaterStopper.stopIfFailed(division);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private byte[] appendEntries(AppendEntriesRequestProto request) throws IOException, InterruptedException {
        RaftLog log = division.getRaftLog();
        List<LogEntryProto> entries = request.getEntriesList();
        boolean mayTruncate = !entries.isEmpty() && entries.getFirst().getIndex() < log.getNextIndex();
        OptionalLong conflictIndex = mayTruncate ? findConflictIndex(log, entries) : OptionalLong.empty();
        if (conflictIndex.isPresent()) {
            truncationMarker.createMarker(conflictIndex.getAsLong());
        }
        if (mayTruncate) {
            // Ratis 3.2.2 forgets the configurations of a request that truncates the log. Repeating it restores them.
            submitAppend(request.toBuilder()
                    .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                    .build());
        }
        AppendEntriesReplyProto reply = submitAppend(request);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER
                && reply.getTerm() == request.getLeaderTerm()) {
            // Ratis takes the candidate for which VoteHandler has raised the term as that term's only leader.
            throw new IOException("Another candidate has won term=" + reply.getTerm());
        }
        if (reply.getTerm() != syncedTerm) {
            syncVote();
            syncedTerm = reply.getTerm();
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            // Ratis 3.2.2 acknowledges index 0 before it is on disk.
            while (log.getFlushIndex() < reply.getMatchIndex()) {
                checkUsable();
                Thread.sleep(1);
            }
            if (mayTruncate) {
                // A segment that is deleted and created again keeps its name, so RatisStateMachine.flush sees no
                // change.
                stateMachine.syncLogDirectory();
            }
            String leaderId = request.getServerRequest().getRequestorId().toStringUtf8();
            leaderContact = new LeaderContact(leaderId, System.nanoTime());
        }
        if (conflictIndex.isPresent()) {
            truncationMarker.deleteMarker();
        }
        return reply.toByteArray();
    }

    private static OptionalLong findConflictIndex(RaftLog log, List<LogEntryProto> entries) {
        return entries.stream()
                .filter(entry -> {
                    TermIndex stored = log.getTermIndex(entry.getIndex());
                    return stored != null && stored.getTerm() != entry.getTerm();
                })
                .mapToLong(LogEntryProto::getIndex)
                .findFirst();
    }

    /** Ratis never completes an append whose log writer has failed, and the leader would wait for it forever. */
    private AppendEntriesReplyProto submitAppend(AppendEntriesRequestProto request)
            throws IOException, InterruptedException {
        Future<AppendEntriesReplyProto> reply = server.appendEntriesAsync(request);
        while (true) {
            try {
                return reply.get(1, TimeUnit.SECONDS);
            } catch (TimeoutException exception) {
                checkUsable();
            } catch (ExecutionException exception) {
                throw new IOException("Cannot append to the log: " + exception.getCause(), exception);
            }
        }
    }

    private static IOException createStartFailure(String id, Exception cause) {
        return new IOException("Cannot start Raft member " + id + ": " + cause, cause);
    }

    private static void checkLogIsComplete(RaftLog log, @Nullable SnapshotInfo snapshot) throws IOException {
        long snapshotIndex = snapshot == null ? -1 : snapshot.getIndex();
        if (snapshot == null && log.getLastEntryTermIndex() == null) {
            throw new IOException("The log is empty");
        }
        if (log.getStartIndex() > snapshotIndex + 1) {
            throw new IOException(
                    "The log starts at index=" + log.getStartIndex() + ", but the snapshot ends at " + snapshotIndex);
        }
    }
}
