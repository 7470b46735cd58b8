package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Feeds one member's committed entries and snapshots to the {@link AppliedState}, and writes its snapshots. */
final class RatisStateMachine extends BaseStateMachine {
    private static final long MIN_SNAPSHOT_INTERVAL_BYTES = 32 << 20;

    /** A new JVM takes milliseconds to apply an entry, and applies all before it leads. See journal/restart-time.md. */
    private static final int MIN_SNAPSHOT_INTERVAL_ENTRIES = 256;

    private static final long SNAPSHOT_TIMEOUT_MILLIS = 30_000;

    private final AppliedState<?, ?> appliedState;
    private final long clusterId;
    private final Consumer<Throwable> onStorageFailure;
    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final Object snapshotDirectoryMonitor = new Object();
    private final Object progressMonitor = new Object();
    private volatile @Nullable Path logDirectory;
    private volatile @Nullable SnapshotInfo latestSnapshot;
    /** The last applied entry with voters. The first entry of every log is one. */
    private volatile @Nullable LogEntryProto configuration;
    /** Used by the log writer thread only. */
    private String @Nullable [] syncedLogFileNames;

    /** Used by the updater thread only, like the next two fields. */
    private long bytesSinceSnapshot;

    private int entriesSinceSnapshot;
    private long snapshotBytes;

    RatisStateMachine(AppliedState<?, ?> appliedState, long clusterId, Consumer<Throwable> onStorageFailure) {
        this.appliedState = appliedState;
        this.clusterId = clusterId;
        this.onStorageFailure = onStorageFailure;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        logDirectory = storage.getStorageDir().getCurrentDir().toPath();
        Files.createDirectories(storage.getStorageDir().getStateMachineDir().toPath());
        PrivateFiles.syncPath(storage.getStorageDir().getRoot().toPath());
        snapshots.init(storage);
        reinitialize();
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().transition(LifeCycle.State.STARTING);
        SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
        if (snapshot != null) {
            Path file = snapshot.getFile().getPath();
            SnapshotFile.syncWithDirectories(file);
            SnapshotFile content = SnapshotFile.readFrom(file, clusterId);
            appliedState.restoreState(content.state());
            configuration = content.configuration();
            latestSnapshot = snapshot;
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
        getLifeCycle().transition(LifeCycle.State.RUNNING);
        signalProgress();
    }

    @Override
    public void pause() {
        getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
        getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
    }

    /** Unlike the default, returns only a verified snapshot and lists no directory. */
    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latestSnapshot;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        LoggedBatch batch = LoggedBatch.fromEntry(entry);
        appliedState.applyBatch(batch);
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        bytesSinceSnapshot += batch.bytes().length;
        entriesSinceSnapshot++;
        if (bytesSinceSnapshot > 2 * snapshotBytes
                && (bytesSinceSnapshot > MIN_SNAPSHOT_INTERVAL_BYTES
                        || entriesSinceSnapshot >= MIN_SNAPSHOT_INTERVAL_ENTRIES)) {
            entriesSinceSnapshot = 0;
            bytesSinceSnapshot = 0;
            Thread.ofPlatform().name("raft-snapshot").daemon().start(this::requestSnapshot);
        }
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Ratis triggers snapshots without regard to their size. The request blocks until the updater thread serves it. */
    private void requestSnapshot() {
        try {
            getServer()
                    .join()
                    .snapshotManagement(SnapshotManagementRequest.newCreate(
                            ClientId.randomId(), getId(), getGroupId(), 0, SNAPSHOT_TIMEOUT_MILLIS, 1));
        } catch (IOException exception) {
            LoggerFactory.getLogger(RatisStateMachine.class).debug("The snapshot request failed", exception);
        }
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        signalProgress();
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
        configuration = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(voters)
                .build();
    }

    /** The state may be ahead of this member's applied index. It is committed, and replay skips what it includes. */
    @Override
    public long takeSnapshot() throws IOException {
        synchronized (snapshotDirectoryMonitor) {
            return writeSnapshot();
        }
    }

    /** Returns the monitor to hold while a received snapshot replaces the directory in which this member writes its own. */
    Object getSnapshotDirectoryMonitor() {
        return snapshotDirectoryMonitor;
    }

    private long writeSnapshot() throws IOException {
        TermIndex position = getLastAppliedTermIndex();
        Path file = snapshots
                .getSnapshotFile(position.getTerm(), position.getIndex())
                .toPath();
        try {
            new SnapshotFile(Objects.requireNonNull(configuration), appliedState.encodeState())
                    .writeTo(file, clusterId);
        } catch (IOException exception) {
            onStorageFailure.accept(exception);
            throw exception;
        }
        bytesSinceSnapshot = 0;
        entriesSinceSnapshot = 0;
        snapshotBytes = Files.size(file);
        latestSnapshot = snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, null), position));
        return position.getIndex();
    }

    /** Runs before each fsync of the log. Ratis does not sync the directory entry of a new segment. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        String[] fileNames = Objects.requireNonNull(logDirectory).toFile().list();
        if (fileNames == null || !Arrays.equals(fileNames, syncedLogFileNames)) {
            try {
                if (fileNames == null
                        || Arrays.stream(fileNames).noneMatch(name -> name.startsWith("log_inprogress"))) {
                    throw new IOException("The open log segment in " + logDirectory + " was deleted");
                }
                syncLogDirectory();
            } catch (IOException exception) {
                onStorageFailure.accept(exception);
                throw new UncheckedIOException(exception);
            }
            syncedLogFileNames = fileNames;
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        onStorageFailure.accept(cause);
    }

    /** Makes new segments, and the rename that stores the term and vote, durable. */
    void syncLogDirectory() throws IOException {
        PrivateFiles.syncPath(Objects.requireNonNull(logDirectory));
    }

    void waitUntilApplied(long index, Deadline deadline) throws IOException, InterruptedException {
        synchronized (progressMonitor) {
            if (!deadline.waitUntil(
                    progressMonitor, () -> getLastAppliedTermIndex().getIndex() >= index)) {
                throw new IOException("Timeout before index=" + index + " was applied");
            }
        }
    }

    private void signalProgress() {
        synchronized (progressMonitor) {
            progressMonitor.notifyAll();
        }
    }
}
