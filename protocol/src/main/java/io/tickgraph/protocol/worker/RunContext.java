package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.MappedFile;
import io.tickgraph.storage.RunFiles;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One generation of one run on a worker: its inputs, and what its coordinator last said. */
final class RunContext {

    private static final Logger LOGGER = LoggerFactory.getLogger(RunContext.class);
    private static final long STORAGE_ERROR_NANOS = 2 * SECOND_NANOS;

    final WorkerResources worker;
    final TaskScope scope;
    final PeerMessage.RunGeneration generation;
    final RunSpec spec;
    final GraphRecord graph;
    final List<Progress.Discard> discards;
    final String directory;

    /** Identifies the cluster and the run in every file. */
    final long runKey;

    Report.Sender sender;
    String coordinatorAddress;
    int committedTick = -1;
    long lastCommitNanos;
    int sealedTick = -1;

    LocalPlacement placement;

    private final Map<Integer, Report.Fault> faultsByShard = new TreeMap<>();
    private String storageError = "";
    private long storageErrorNanos;

    RunContext(WorkerResources worker, Order.Descriptor descriptor, String coordinatorAddress) {
        long runId = descriptor.run().runId();
        this.worker = worker;
        this.coordinatorAddress = coordinatorAddress;
        scope = new TaskScope(worker.environment);
        generation = new PeerMessage.RunGeneration(runId, descriptor.discards().size());
        spec = descriptor.spec();
        graph = descriptor.graph();
        discards = descriptor.discards();
        directory = RunFiles.getDirectory(runId);
        runKey = RunFiles.computeRunKey(worker.settings.clusterId(), runId);
        sender = createSender(worker.settings, descriptor.run());
        placement = new LocalPlacement(spec.getShardCount());
    }

    void recordCommit(int tick) {
        if (tick > committedTick) {
            committedTick = tick;
            lastCommitNanos = scope.getNanos();
        }
    }

    String getCheckpointPath(int shard) {
        return RunFiles.getCheckpointPath(generation.runId(), shard);
    }

    /** Returns the log size at which {@code shard} is due for a checkpoint, which is lower on a nearly full disk. */
    double computeLogLimitBytes(int shard) {
        return (double) Math.min(
                spec.getLogLimitBytes(shard),
                1 + worker.freeDiskBytes / (2L * Math.max(1, placement.memberShards.size())));
    }

    static Report.Sender createSender(WorkerSettings settings, RunEpoch run) {
        return new Report.Sender(
                run, settings.identity().name(), settings.identity().incarnation());
    }

    /** Closes {@code file}, if it is open, and deletes {@code path}. */
    void discardFile(String path, @Nullable DiskFile file) {
        scope.submit(
                Environment.Lane.DISK,
                () -> {
                    try (file) {
                        worker.disk.deletePath(path);
                        return path;
                    }
                },
                _ -> {},
                failure -> LOGGER.warn("Cannot delete {}: {}", path, failure.toString()));
    }

    /** Makes the statuses of the next moments report that a checkpoint or blob could not be written. */
    void reportStorageError(Throwable failure) {
        if (!(failure instanceof CorruptStateException)) {
            if (getRecentStorageError().isEmpty()) {
                LOGGER.warn("Cannot write in {}: {}", directory, failure.toString());
            }
            storageError = failure.toString();
            storageErrorNanos = scope.getNanos();
        }
    }

    /** Has the blob store verify the shard's graph file, which it deletes and fetches again if it is corrupt. */
    void repairTopology(int shard, Throwable failure) {
        reportCorruption(shard, -1, failure.toString());
        BlobRef blob = graph.shards().get(shard);
        worker.blobs.invalidateVerification(blob);
        worker.blobs.mapBlob(blob, MappedFile::close, _ -> {});
    }

    String getRecentStorageError() {
        return scope.getNanos() - storageErrorNanos < STORAGE_ERROR_NANOS ? storageError : "";
    }

    void sendReport(Report report) {
        scope.send(coordinatorAddress, report);
    }

    /** Keeps the first fault of each shard. Every later status repeats the earliest. */
    void reportFault(int shard, int tick, String cause) {
        reportFault(new Report.Fault(shard, tick, cause, Report.Fault.Kind.UNCONFIRMED));
    }

    void reportFault(Report.Fault fault) {
        LOGGER.warn(
                "Fault in runId={} shard={} tick={}: {}",
                generation.runId(),
                fault.shard(),
                fault.tick(),
                fault.cause());
        faultsByShard.putIfAbsent(fault.shard(), fault);
    }

    void withdrawFault(int shard, int tick) {
        faultsByShard.remove(shard);
        reportCorruption(shard, tick, "A replica whose log could not be reproduced was replaced");
    }

    Optional<Report.Fault> findEarliestFault() {
        return faultsByShard.values().stream().min(Comparator.comparingInt(Report.Fault::tick));
    }

    void reportCorruption(int shard, int tick, String detail) {
        LOGGER.warn("Corruption in runId={} shard={} tick={}: {}", generation.runId(), shard, tick, detail);
        sendReport(new Report.Corruption(sender, shard, tick, detail));
    }
}
