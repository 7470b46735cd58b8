package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link Job}s. A request that cannot be served yet is ignored, since the coordinator repeats it; a repeated
 * request gets the remembered result.
 */
public final class JobRunner {
    /** A coordinator runs at most two jobs at a time, one of which may outlast several of the other kind. */
    private static final int REMEMBERED_JOB_COUNT = 8;

    private static final int MAX_REMEMBERED_VALUE_COUNT = 1 << 17;
    private static final long[] NO_VALUES = {};

    private final TaskScope scope;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final LocalBlobs blobs;
    private final RunDirectory directory;
    private final SnapshotWriter snapshots;
    private final SetupRunner setupRunner;
    private final IntFunction<ShardRunner> runners;

    /** The value is empty while the request is being served. */
    private final Map<Key, Optional<Report.JobResult>> results = new HashMap<>();

    /** The rows that running seals read, even if their executors are discarded meanwhile. */
    private final Map<Key, List<OutputPacker.ShardRows>> sealingRows = new LinkedHashMap<>();

    /** The replay for which an executor was last discarded. */
    private @Nullable Key replayKey;

    private record Key(Report.Sender sender, long jobId, List<Integer> shards) {}

    public JobRunner(
            TaskScope scope,
            RunDescription run,
            CoordinatorView coordinator,
            LocalBlobs blobs,
            RunDirectory directory,
            SnapshotWriter snapshots,
            SignalHeap heap,
            IntFunction<ShardRunner> runners) {
        this.scope = scope;
        this.run = run;
        this.coordinator = coordinator;
        this.blobs = blobs;
        this.directory = directory;
        this.snapshots = snapshots;
        this.runners = runners;
        setupRunner = new SetupRunner(run.spec().getPolicy().verifiesEveryTick(), heap, runners);
    }

    public void handleRequest(Order.JobRequest request) {
        if (request.job() instanceof Job.StoreSnapshot) {
            snapshots.handleRequest(request);
            return;
        }
        var key = new Key(coordinator.getSender(), request.jobId(), request.shards());
        Optional<Report.JobResult> known = results.get(key);
        if (known != null) {
            known.ifPresent(coordinator::sendReport);
            return;
        }
        var executors = new ArrayList<LoadedShard>();
        for (int index = 0; index < request.shards().size(); index++) {
            LoadedShard loaded = runners.apply(request.shards().get(index)).findLoaded();
            if (loaded == null
                    || (request.job() instanceof Job.Setup ? loaded.getPosition() : loaded.getVerifiedPosition()).tick()
                            < request.positionTicks().get(index)) {
                return;
            }
            executors.add(loaded);
        }
        results.keySet()
                .removeIf(
                        old -> !old.sender().equals(key.sender()) || old.jobId() < key.jobId() - REMEMBERED_JOB_COUNT);
        results.put(key, Optional.empty());
        ShardRunner runner = runners.apply(request.shards().getFirst());
        Consumer<long[]> sendValues = values -> sendResult(key, values, List.of());
        Runnable forget = () -> results.remove(key);
        switch (request.job()) {
            case Job.Setup _ -> runSetupRound(key, request);
            case Job.DescribeOutbox _ ->
                runner.runExclusively(
                        loaded -> createOutboxTask(
                                loaded,
                                request.shards().getFirst(),
                                request.positionTicks().getFirst()),
                        values -> values.ifPresentOrElse(sendValues, forget),
                        forget);
            case Job.VerifyState _ ->
                runner.runExclusively(
                        loaded -> () -> {
                            loaded.verifyTopology();
                            loaded.executor.verifyState();
                            Capture.checkDigest(loaded.executor.computeFullDigest(), loaded.getDigest());
                            return NO_VALUES;
                        },
                        sendValues,
                        forget);
            case Job.Replay _ -> replayShard(key, runner);
            case Job.StoreSnapshot _ -> throw new AssertionError("SnapshotWriter handles " + request);
            case Job.StoreOutputs range -> storeOutputs(key, executors, range);
        }
    }

    public void visitBuffers(Consumer<SpillableBytes> visitor) {
        sealingRows
                .values()
                .forEach(outputs ->
                        outputs.forEach(output -> visitor.accept(output.rows().data())));
    }

    /** The result is empty for a delayed request, whose outbox has been dropped. */
    private static Callable<Optional<long[]>> createOutboxTask(LoadedShard loaded, int shard, int tick) {
        Optional<Outbox> outbox = Optional.ofNullable(loaded.findOutbox(tick));
        return () -> outbox.map(Outbox::readBatches)
                .map(batches -> Job.DescribeOutbox.encodeValues(
                        TickHashes.hashBatches(batches, shard, true), Arrays.stream(batches.peers())));
    }

    /** Keeps only one large result at a time, and no terms of earlier rounds, which have ended. */
    private void runSetupRound(Key key, Order.JobRequest request) {
        results.values()
                .removeIf(result -> result.isPresent()
                        && result.get().values().length
                                > (result.get().jobId() < key.jobId() ? 0 : MAX_REMEMBERED_VALUE_COUNT));
        setupRunner.startRound(
                key.sender(),
                request,
                (term, termHashes) -> sendResult(key, term, List.of(), termHashes),
                () -> results.remove(key));
    }

    /** The first request discards the executor. A repeated one arrives here once the new executor has caught up. */
    private void replayShard(Key key, ShardRunner runner) {
        if (key.equals(replayKey)) {
            sendResult(key, NO_VALUES, List.of());
            return;
        }
        runner.runExclusively(
                _ -> () -> key,
                _ -> {
                    runner.discardExecutor();
                    replayKey = key;
                    results.remove(key);
                },
                () -> results.remove(key));
    }

    private void storeOutputs(Key key, List<LoadedShard> executors, Job.StoreOutputs range) {
        var outputs = new ArrayList<OutputPacker.ShardRows>();
        for (int index = 0; index < executors.size(); index++) {
            for (RetainedRows rows : executors.get(index).getUnsealedRows()) {
                if (rows.tick() >= range.firstTick() && rows.tick() <= range.lastTick()) {
                    outputs.add(new OutputPacker.ShardRows(key.shards().get(index), rows));
                }
            }
        }
        if (range.firstTick() <= coordinator.getSealedTick()) {
            // A delayed request: rows of its range may have been dropped.
            results.remove(key);
        } else if (outputs.isEmpty()) {
            sendResult(key, NO_VALUES, List.of());
        } else if (sealingRows.putIfAbsent(key, outputs) == null) {
            byte[] schema = run.spec().getSpecAt(range.firstTick()).resultSchema();
            scope.submit(
                    Environment.Lane.DISK,
                    () -> OutputPacker.planParts(schema, run.graph().manifestJson(), outputs),
                    parts -> storeParts(key, parts, new ArrayList<>()),
                    failure -> handleOutputFailure(key, failure));
        }
    }

    /** Stores the elements of {@code parts} that follow the {@code stored} ones, one at a time. */
    private void storeParts(Key key, List<OutputPacker.Part> parts, List<Report.StoredBlob> stored) {
        if (stored.size() == parts.size()) {
            sealingRows.remove(key);
            sendResult(key, NO_VALUES, List.copyOf(stored));
            return;
        }
        OutputPacker.Part part = parts.get(stored.size());
        scope.<BlobRef>startOperation(
                (success, failure) -> blobs.storeBlob(
                        part.content(), BlobClaim.createFor(key.sender().run()), success, failure),
                blob -> {
                    stored.add(new Report.StoredBlob(blob, part.tableName()));
                    storeParts(key, parts, stored);
                },
                failure -> handleOutputFailure(key, failure));
    }

    private void handleOutputFailure(Key key, Throwable failure) {
        sealingRows.remove(key);
        key.shards().forEach(shard -> runners.apply(shard).handleWriteFailure(failure));
        handleStoreFailure(key, failure);
    }

    private void handleStoreFailure(Key key, Throwable failure) {
        if (failure instanceof IOException) {
            directory.recordWriteError(failure);
        }
        scope.schedule(scope.getSettings().worker().failureBackoffNanos(), () -> results.remove(key));
    }

    private void sendResult(Key key, long[] values, List<Report.StoredBlob> stored) {
        sendResult(key, values, stored, List.of());
    }

    private void sendResult(Key key, long[] values, List<Report.StoredBlob> stored, List<Report.TermHash> termHashes) {
        var result = new Report.JobResult(key.sender(), key.jobId(), key.shards(), values, stored, termHashes);
        results.put(key, Optional.of(result));
        coordinator.sendReport(result);
    }
}
