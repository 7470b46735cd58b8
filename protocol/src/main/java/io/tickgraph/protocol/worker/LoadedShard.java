package io.tickgraph.protocol.worker;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.ResidentBlobs;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** An executor, and the results that peers, the coordinator or a checkpoint may still ask of it. */
final class LoadedShard {

    final ShardExecutor executor;
    final int loadedTick;
    LogPosition position;
    long digest;

    /** The outboxes from the committed tick on, and always the last one. */
    final TreeMap<Integer, BatchSet> outboxes = new TreeMap<>();

    /** The reports of uncommitted ticks. */
    final TreeMap<Integer, Report.ShardReport> reports = new TreeMap<>();

    /** The output rows that are not sealed. */
    final ArrayDeque<RetainedRows> outputs = new ArrayDeque<>();

    /** The records of executed ticks that enter the log once the state that they depended on has been verified. */
    final List<LogRecord> unverifiedRecords = new ArrayList<>();

    private final ResidentBlobs.Copy topology;

    boolean isPrepared;
    long earlyNanos;
    long busyNanosSinceCapture;

    private long busyNanos;
    private long workUnits;

    LoadedShard(ShardExecutor executor, ResidentBlobs.Copy topology, CheckpointFile.Header header) {
        this.topology = topology;
        this.executor = executor;
        position = header.position();
        loadedTick = position.tick();
        digest = header.digest();
        outboxes.put(position.tick(), header.outbox());
        header.outputs().forEach(chunk -> outputs.add(new RetainedRows(chunk)));
    }

    /** Creates an executor from the shard's checkpoint file, or in the initial state. Runs in a task. */
    static LoadedShard load(
            RunContext context, ShardProgram program, int shard, ResidentBlobs.Copy topology, boolean hasCheckpoint)
            throws IOException {
        try {
            return restoreExecutor(context, program, shard, topology, hasCheckpoint);
        } catch (IOException _) {
            verifyCheckpoint(context, shard);
        }
        try {
            // The first failure may have been a transient read error.
            return restoreExecutor(context, program, shard, topology, hasCheckpoint);
        } catch (IOException exception) {
            verifyCheckpoint(context, shard);
            // No IOException, which would replace the replica by an equal copy without end.
            throw new IllegalStateException(
                    "Cannot restore a checkpoint with valid checksums; check that all workers run one release: "
                            + exception.getMessage(),
                    exception);
        }
    }

    private static void verifyCheckpoint(RunContext context, int shard) throws IOException {
        try (StoredCheckpoint checkpoint =
                StoredCheckpoint.open(context.worker.disk, context.getCheckpointPath(shard))) {
            checkpoint.verifyBlocks(context.runKey, shard);
        }
    }

    private static LoadedShard restoreExecutor(
            RunContext context, ShardProgram program, int shard, ResidentBlobs.Copy topology, boolean hasCheckpoint)
            throws IOException {
        ShardExecutor executor = program.createExecutor(shard, topology.getSegment());
        if (!hasCheckpoint) {
            BatchSet outbox = BatchSet.createEmpty(context.spec.getShardCount());
            return new LoadedShard(
                    executor,
                    topology,
                    new CheckpointFile.Header(context.runKey, shard, LogPosition.INITIAL, 0, outbox, List.of()));
        }
        try (StoredCheckpoint checkpoint =
                StoredCheckpoint.open(context.worker.disk, context.getCheckpointPath(shard))) {
            CheckpointFile.Reader reader = checkpoint.openReader(context.runKey, shard);
            executor.restoreState(reader.state());
            return new LoadedShard(executor, topology, reader.header());
        } catch (IOException | RuntimeException | OutOfMemoryError exception) {
            executor.close();
            throw exception;
        }
    }

    LogPosition getVerifiedPosition() {
        return unverifiedRecords.isEmpty()
                ? position
                : unverifiedRecords.getFirst().decodeHeader().previous();
    }

    /** Reads the executor's whole copy of the graph file. Runs in a task. */
    void verifyTopology() {
        if (!topology.verifyContent()) {
            throw new CorruptStateException("The copy of the graph file has changed in memory");
        }
    }

    void addTick(ExecutedTick executed) {
        Report.ShardReport report = executed.report();
        position = executed.getPosition();
        digest = report.result().digest();
        outboxes.put(position.tick(), executed.outbox());
        reports.put(position.tick(), report);
        if (executed.output().chunk().rows().length > 0) {
            outputs.add(executed.output());
        }
        isPrepared = false;
        earlyNanos = 0;
        workUnits += report.workUnits();
        addBusyTime(executed.busyNanos());
    }

    void addBusyTime(long durationNanos) {
        busyNanos += durationNanos;
        busyNanosSinceCapture += durationNanos;
    }

    void dropObsoleteResults(int committedTick, int sealedTick) {
        outboxes.headMap(Math.min(committedTick, position.tick())).clear();
        reports.headMap(committedTick, true).clear();
        while (!outputs.isEmpty() && outputs.getFirst().chunk().tick() <= sealedTick) {
            outputs.removeFirst();
        }
    }

    CheckpointFile.Header createHeader(long runKey, int shard) {
        return new CheckpointFile.Header(
                runKey,
                shard,
                position,
                digest,
                outboxes.lastEntry().getValue(),
                outputs.stream().map(RetainedRows::chunk).toList());
    }

    Report.ExecutorStatus takeStatus() {
        var status = new Report.ExecutorStatus(loadedTick, position.tick(), busyNanos, workUnits);
        resetSpeedMeasurement();
        return status;
    }

    void resetSpeedMeasurement() {
        busyNanos = 0;
        workUnits = 0;
    }
}
