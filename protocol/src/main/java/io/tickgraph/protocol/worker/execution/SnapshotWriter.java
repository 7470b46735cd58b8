package io.tickgraph.protocol.worker.execution;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Executes {@link Job.StoreSnapshot}. A write continues if its shard moves to another worker, because no other executor may
 * have that state any more. A repeated request gets the latest result.
 */
public final class SnapshotWriter {
    /** A paced write occupies a disk thread and has its header on the heap, so large ones run one at a time. */
    private static final long MAX_CONCURRENT_WRITE_BYTES = 32L << 20;

    /** Later ticks may make a capture copy its whole state. Open captures get this part of the unreserved memory. */
    private static final int FREE_MEMORY_DIVISOR = 4;

    private static final long RETRY_INTERVAL_NANOS = 4 * MILLISECOND_NANOS;

    /** An executor has one capture at a time. The barrier waits this long for a checkpoint, which is then cancelled. */
    private static final long CHECKPOINT_TIMEOUT_NANOS = 60 * MILLISECOND_NANOS;

    private static final long RESULT_RETENTION_NANOS = 60 * SECOND_NANOS;

    private final TaskScope scope;
    private final CoordinatorView coordinator;
    private final RunDescription run;
    private final MemoryBudget memory;
    private final LocalBlobs blobs;
    private final RunDirectory directory;
    private final TransferScheduler transfers;
    private final CheckpointWriter checkpoints;
    private final IntFunction<ShardRunner> runners;

    /** The value is empty until the state is captured. */
    private final Map<Request, Optional<Report.JobResult>> results = new HashMap<>();

    private final List<QueuedWrite> queuedWrites = new ArrayList<>();
    private long capturedBytes;
    private long writingBytes;

    private record Request(Report.Sender sender, long jobId, int shard, int positionTick) {}

    private record QueuedWrite(Request request, Capture capture) {}

    public SnapshotWriter(
            TaskScope scope,
            RunDescription run,
            CoordinatorView coordinator,
            MemoryBudget memory,
            LocalBlobs blobs,
            RunDirectory directory,
            TransferScheduler transfers,
            CheckpointWriter checkpoints,
            IntFunction<ShardRunner> runners) {
        this.scope = scope;
        this.coordinator = coordinator;
        this.run = run;
        this.memory = memory;
        this.blobs = blobs;
        this.directory = directory;
        this.transfers = transfers;
        this.checkpoints = checkpoints;
        this.runners = runners;
    }

    void handleRequest(Order.JobRequest order) {
        var request = new Request(
                coordinator.getSender(),
                order.jobId(),
                order.shards().getFirst(),
                order.positionTicks().getFirst());
        Optional<Report.JobResult> known = results.putIfAbsent(request, Optional.empty());
        if (known == null) {
            captureState(request, scope.getNanos());
        } else {
            known.ifPresent(coordinator::sendReport);
        }
    }

    private void captureState(Request request, long requestNanos) {
        ShardRunner runner = runners.apply(request.shard());
        LoadedShard loaded = runner.findLoaded();
        if (loaded == null || loaded.getPosition().tick() < request.positionTick()) {
            results.remove(request); // The coordinator repeats it.
        } else if (loaded.getPosition().tick() > request.positionTick()) {
            reportMiss(request, loaded.getPosition());
        } else if (runner.canCapture() && hasMemoryForCapture(request)) {
            capturedBytes += getStateBytes(request);
            runner.captureState(CheckpointFile.SNAPSHOT_RUN_KEY, capture -> queueWrite(request, capture), () -> {
                capturedBytes -= getStateBytes(request);
                results.remove(request);
            });
            runner.expediteCapture();
        } else {
            runner.expediteCapture();
            if (scope.getNanos() - requestNanos > CHECKPOINT_TIMEOUT_NANOS && hasMemoryForCapture(request)) {
                checkpoints.cancelCheckpoint(request.shard());
            }
            scope.schedule(RETRY_INTERVAL_NANOS, () -> captureState(request, requestNanos));
        }
    }

    private boolean hasMemoryForCapture(Request request) {
        return capturedBytes < MAX_CONCURRENT_WRITE_BYTES
                || capturedBytes + getStateBytes(request)
                        <= memory.getFreeBytes(MemoryBudget.Use.LOCAL_REPLAY) / FREE_MEMORY_DIVISOR;
    }

    private void queueWrite(Request request, Capture capture) {
        LogPosition position = capture.results().position();
        if (position.tick() == request.positionTick()) {
            sendResult(request, position, List.of());
            queuedWrites.add(new QueuedWrite(request, capture));
            startWrites();
        } else {
            releaseCapture(request, capture, Optional.empty());
            reportMiss(request, position);
        }
    }

    private void startWrites() {
        while (writingBytes < MAX_CONCURRENT_WRITE_BYTES && !queuedWrites.isEmpty()) {
            QueuedWrite write = queuedWrites.removeFirst();
            startWrite(write.request(), write.capture());
        }
    }

    private void startWrite(Request request, Capture capture) {
        writingBytes += getStateBytes(request) + capture.results().countBytes();
        scope.<BlobRef>startOperation(
                (onSuccess, onFailure) -> blobs.storeBlob(
                        target -> capture.writeTo(new CheckpointOutput(scope, transfers, target)),
                        BlobClaim.createFor(request.sender().run()),
                        onSuccess,
                        onFailure),
                blob -> {
                    sendResult(request, capture.results().position(), List.of(new Report.StoredBlob(blob, "")));
                    finishWrite(request, capture, Optional.empty());
                },
                failure -> {
                    if (failure instanceof IOException) {
                        directory.recordWriteError(failure);
                    }
                    finishWrite(request, capture, Optional.of(failure));
                });
    }

    /** A stored blob is remembered for as long as the coordinator may repeat its request after losing the result. */
    private void finishWrite(Request request, Capture capture, Optional<Throwable> failure) {
        writingBytes -= getStateBytes(request) + capture.results().countBytes();
        releaseCapture(request, capture, failure);
        scope.schedule(
                failure.isPresent() ? scope.getSettings().worker().failureBackoffNanos() : RESULT_RETENTION_NANOS,
                () -> results.remove(request));
        startWrites();
    }

    private void releaseCapture(Request request, Capture capture, Optional<Throwable> failure) {
        capturedBytes -= getStateBytes(request);
        capture.release().accept(failure);
    }

    private void reportMiss(Request request, LogPosition position) {
        sendResult(request, position, List.of());
        results.remove(request);
    }

    private void sendResult(Request request, LogPosition position, List<Report.StoredBlob> stored) {
        var result = new Report.JobResult(
                request.sender(),
                request.jobId(),
                List.of(request.shard()),
                Job.StoreSnapshot.encodePosition(position),
                stored,
                List.of());
        results.put(request, Optional.of(result));
        coordinator.sendReport(result);
    }

    private long getStateBytes(Request request) {
        return run.spec().stateBytes()[request.shard()];
    }
}
