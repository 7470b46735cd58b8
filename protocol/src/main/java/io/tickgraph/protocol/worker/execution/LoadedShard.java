package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.IsolatedExecutor;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.PinnedHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.ResidentBlobs;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An executor, and the results that peers, the coordinator or a checkpoint may still ask of it. */
public final class LoadedShard implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadedShard.class);

    final ShardExecutor executor;
    final SetupRepeater setupRepeater;
    private final PinnedHeap.Reservation heap;

    /** Closed at once if the executor has a copy of its own. */
    private final ResidentBlobs.Copy topology;

    private final int loadedTick;

    /** From the committed tick on, and always the last one. */
    private final RetainedTicks retainedTicks = new RetainedTicks();

    private final ArrayDeque<RetainedRows> unsealedRows = new ArrayDeque<>();

    /** The records of executed ticks, which enter the log once the state has been verified. */
    private final ArrayDeque<LogRecord> unverifiedRecords = new ArrayDeque<>();

    private LogPosition position;
    private LogPosition verifiedPosition;
    private long digest;
    private boolean hasExecutedLastTick;

    /** The duration of the next tick's early work, or -1 before that work. */
    private long earlyNanos = -1;

    private long lastTickNanos;
    private long lastTickBytes;
    private long busyNanosSinceCheckpoint;
    private long rowGrowthBytes;
    private boolean isAwaitingCapture;

    /** The argument of the last {@link #flipStateBit}, or null. */
    private volatile @Nullable Long flippedBitIndex;

    private volatile @Nullable StateCapture capture;

    /** Keeps the spill files of the open capture, whose outbox and rows may become obsolete before they are written. */
    private volatile @Nullable CapturedResults capturedResults;

    LoadedShard(
            ShardExecutor executor,
            SetupRepeater setupRepeater,
            ResidentBlobs.Copy topology,
            PinnedHeap.Reservation heap,
            CheckpointFile.Header header) {
        this.heap = heap;
        header.outputs().forEach(chunk -> unsealedRows.add(new RetainedRows(chunk.tick(), chunk.rows())));
        this.executor = executor;
        this.setupRepeater = setupRepeater;
        this.topology = topology;
        if (executor instanceof IsolatedExecutor) {
            topology.close();
        }
        position = header.position();
        verifiedPosition = position;
        loadedTick = position.tick();
        digest = header.digest();
        lastTickBytes = header.outbox().data().length
                + header.outputs().stream()
                        .mapToLong(chunk -> chunk.rows().length)
                        .sum();
        retainedTicks.addEntry(new RetainedTicks.Entry(position.tick(), new Outbox(header.outbox()), null));
    }

    public LogPosition getPosition() {
        return position;
    }

    public void visitBuffers(Consumer<SpillableBytes> visitor) {
        retainedTicks
                .getEntries()
                .reversed()
                .forEach(entry -> visitor.accept(entry.outbox().data()));
        unsealedRows.forEach(rows -> visitor.accept(rows.data()));
        CapturedResults captured = capturedResults;
        if (captured != null) {
            captured.visitBuffers(visitor);
        }
    }

    public boolean hasUnreadableBuffer() {
        return retainedTicks.getEntries().stream()
                        .anyMatch(entry -> entry.outbox().data().isUnreadable())
                || unsealedRows.stream().anyMatch(rows -> rows.data().isUnreadable());
    }

    public long countUnverifiedBytes() {
        return unverifiedRecords.stream()
                .mapToLong(record -> record.bytes().length)
                .sum();
    }

    /** Returns the heap that the signals and rows of the last tick, or of the checkpoint, took. */
    long getLastTickBytes() {
        return lastTickBytes;
    }

    public List<RetainedTicks.Entry> getRetainedTicks(int firstTick, int lastTick) {
        return retainedTicks.getEntries(firstTick, lastTick);
    }

    public @Nullable Outbox findOutbox(int tick) {
        RetainedTicks.Entry entry = retainedTicks.findEntry(tick);
        return entry == null ? null : entry.outbox();
    }

    public Report.@Nullable ShardReport findReport(int tick) {
        RetainedTicks.Entry entry = retainedTicks.findEntry(tick);
        return entry == null ? null : entry.report();
    }

    public boolean hasUnverifiedRecords() {
        return !unverifiedRecords.isEmpty();
    }

    public Report.ExecutorStatus getStatus() {
        return new Report.ExecutorStatus(loadedTick, position.tick());
    }

    LogPosition getVerifiedPosition() {
        return verifiedPosition;
    }

    /** Returns false if the last tick was restored or replayed. */
    boolean hasExecutedLastTick() {
        return hasExecutedLastTick;
    }

    long getDigest() {
        return digest;
    }

    List<RetainedRows> getUnsealedRows() {
        return List.copyOf(unsealedRows);
    }

    long countUnsealedRowBytes() {
        return RetainedRows.countBytes(unsealedRows);
    }

    long getLastTickNanos() {
        return lastTickNanos;
    }

    /** Returns by how much the unsealed rows exceed those in the last checkpoint; negative after a seal. */
    long getRowGrowthBytes() {
        return rowGrowthBytes;
    }

    long getBusyNanosSinceCheckpoint() {
        return busyNanosSinceCheckpoint;
    }

    /** Returns whether the next tick waits for the write of the open capture, whose old values would take too much memory. */
    boolean isAwaitingCapture() {
        return isAwaitingCapture;
    }

    void setAwaitingCapture(boolean value) {
        isAwaitingCapture = value;
    }

    boolean needsPreparation() {
        return earlyNanos < 0 && position.tick() >= 0;
    }

    long getEarlyNanos() {
        return Math.max(0, earlyNanos);
    }

    void recordPreparation(long durationNanos) {
        earlyNanos = durationNanos;
    }

    /** A replayed tick is verified by its record. */
    void addTick(ExecutedTick executed, boolean isReplayed) {
        Report.ShardReport report = executed.report();
        position = executed.getPosition();
        hasExecutedLastTick = !isReplayed;
        if (isReplayed) {
            verifiedPosition = position;
        } else {
            unverifiedRecords.add(executed.record());
        }
        digest = report.result().digest();
        retainedTicks.addEntry(new RetainedTicks.Entry(position.tick(), new Outbox(executed.outbox()), report));
        lastTickBytes = executed.getHeapBytes();

        if (report.outputBytes() > 0) {
            unsealedRows.add(executed.output());
            rowGrowthBytes += report.outputBytes();
        }
        earlyNanos = -1;
        lastTickNanos = executed.getBusyNanos();
        busyNanosSinceCheckpoint += lastTickNanos;
    }

    List<LogRecord> getUnverifiedRecords() {
        return List.copyOf(unverifiedRecords);
    }

    /** Removes the oldest unverified record, which the caller appends to the log. */
    LogRecord takeVerifiedRecord() {
        LogRecord record = unverifiedRecords.removeFirst();
        verifiedPosition = record.decodeHeader().position();
        return record;
    }

    /** For an executor that only checks the log, and so is never captured or promoted. */
    void dropAllResults() {
        retainedTicks.dropTicksBefore(Integer.MAX_VALUE);
        unsealedRows.clear();
    }

    void dropObsoleteResults(int committedTick, int sealedTick) {
        retainedTicks.dropTicksBefore(Math.min(committedTick, position.tick()));
        while (!unsealedRows.isEmpty() && unsealedRows.getFirst().tick() <= sealedTick) {
            rowGrowthBytes -= unsealedRows.removeFirst().data().getSizeBytes();
        }
    }

    /** Returns the task that captures the present state, for a snapshot if {@code runKey} is that of snapshots. */
    Callable<Capture> createCaptureTask(int shard, long runKey, Consumer<Optional<Throwable>> release) {
        boolean isSnapshot = runKey == CheckpointFile.SNAPSHOT_RUN_KEY;
        if (!isSnapshot) {
            busyNanosSinceCheckpoint = 0;
            rowGrowthBytes = 0;
        }
        var results = new CapturedResults(
                runKey,
                shard,
                position,
                digest,
                retainedTicks.getEntries().getLast().outbox(),
                getUnsealedRows());
        capturedResults = results;
        isAwaitingCapture = false;
        return () -> {
            StateCapture opened = executor.captureState(isSnapshot);
            capture = opened;
            return new Capture(results, opened, this::verifyTopology, release);
        };
    }

    void closeCapture() {
        StateCapture open = capture;
        capture = null;
        capturedResults = null;
        if (open != null) {
            open.close();
        }
    }

    /** Fault injection. Runs in a task. */
    void flipStateBit(long bitIndex) {
        executor.flipStateBit(bitIndex);
        flippedBitIndex = bitIndex;
    }

    /** Verifies all that the results so far depend on. Runs in a task. */
    void verifyMemory() {
        verifyTopology();
        executor.verifyState();
    }

    /** A damaged graph copy can cause any exception, so the returned task checks it after one. */
    <T> Callable<T> addTopologyCheck(Callable<T> task) {
        return () -> {
            try {
                return task.call();
            } catch (RuntimeException exception) {
                verifyTopology();
                throw exception;
            }
        };
    }

    /** Reads the executor's whole copy of the graph file. Runs in a task. */
    void verifyTopology() {
        if (!(executor instanceof IsolatedExecutor isolated ? isolated.verifyGraphCopy() : topology.verifyContent())) {
            throw new CorruptStateException("The copy of the graph file has changed in memory");
        }
    }

    void releaseHeap() {
        heap.releaseBytes();
    }

    @Override
    public void close() {
        if (flippedBitIndex != null) {
            LOGGER.info("Closed the executor with the flip of bit={} at tick={}", flippedBitIndex, position.tick());
        }
        releaseHeap();
        closeCapture();
        executor.close();
        if (!(executor instanceof IsolatedExecutor)) {
            topology.close();
        }
    }
}
