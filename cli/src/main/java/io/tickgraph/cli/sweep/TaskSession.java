package io.tickgraph.cli.sweep;

import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.client.NotFoundException;
import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.server.api.SweepRequest;
import io.tickgraph.server.api.SweepStatus;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * One command's connection to a sweep on a cluster. A single thread submits the tasks of all callers in batches, and polls
 * for their results. Thread-safe.
 */
final class TaskSession implements AutoCloseable {
    /** The interval grows with the number of waiting tasks, since only the last result ends a wait of the user. */
    private static final long MIN_POLL_INTERVAL_MILLIS = 50;

    private static final long MAX_POLL_INTERVAL_MILLIS = 500;
    private static final long POLL_MILLIS_PER_TASK = 10;

    /** Bounds what a worker holds on its heap for each batch. A larger task is submitted alone. */
    private static final long MAX_BATCH_CHARS = 8 << 20;

    private final SweepClient client;
    private final Settings settings;
    private final long session;
    private final BlockingQueue<SweepRequest.Task> unsubmittedTasks = new LinkedBlockingQueue<>();
    private final Map<String, SweepStatus.Task> tasksByRequestId = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<BlobRef>> resultsByRequestId = new ConcurrentHashMap<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("task-session").unstarted(this::serveCallers);

    // Only that thread uses these once it has started.
    private final List<SweepRequest.Task> batch = new ArrayList<>();
    private @Nullable Long sweepId;
    private long polledSequence = -1;
    private String reportedReason = "";
    private boolean hasSubmitted;
    private boolean hasFailedTask;

    /**
     * What all submissions share.
     *
     * @param graphUpload uploads the graph again if the cluster lacks it
     * @param submissionListener receives the sweep's {@code submitted_at} after each submission
     */
    record Settings(
            String requestId,
            String graphId,
            RunLabels labels,
            long taskMemoryBytes,
            IORunnable graphUpload,
            IOConsumer<String> submissionListener,
            Consumer<String> messageListener) {}

    TaskSession(SweepClient client, Settings settings) throws IOException {
        this.client = client;
        this.settings = settings;
        session = client.openSession();
        for (SweepStatus sweep : client.listSweeps()) {
            if (sweep.requestId().equals(settings.requestId())) {
                sweepId = sweep.sweepId();
                pollSweep(sweep.sweepId());
            }
        }
        thread.start();
    }

    /** Returns the tasks that the cluster had at the last poll, by request id. */
    Map<String, SweepStatus.Task> getTasks() {
        return Collections.unmodifiableMap(tasksByRequestId);
    }

    /** Submits the task, also if the sweep has it already, and waits until it has a result. */
    BlobRef awaitResult(String requestId, TaskInputs.Member member) throws IOException {
        var result = new CompletableFuture<BlobRef>();
        resultsByRequestId.put(requestId, result);
        try {
            // The session's thread completes the registered futures after it has recorded its failure.
            if (failure.isDone()) {
                result.completeExceptionally(failure.join());
            }
            unsubmittedTasks.add(new SweepRequest.Task(requestId, member));
            return result.get();
        } catch (InterruptedException _) {
            throw new InterruptedIOException("Interrupted while waiting for the result of a task");
        } catch (ExecutionException exception) {
            switch (exception.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw new IOException(exception);
            }
        } finally {
            resultsByRequestId.remove(requestId);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void serveCallers() {
        try {
            while (!hasFailedTask) {
                try {
                    advanceSession();
                } catch (ClusterUnavailableException exception) {
                    settings.messageListener().accept("Still waiting. " + exception.getMessage());
                }
            }
        } catch (InterruptedException | IOException | RuntimeException | Error cause) {
            // Unchecked, so that no caller reports it as the failure of its own task.
            failure.complete(cause instanceof IOException checked ? new UncheckedIOException(checked) : cause);
            resultsByRequestId.values().forEach(result -> result.completeExceptionally(failure.join()));
        }
    }

    private void advanceSession() throws IOException, InterruptedException {
        if (batch.isEmpty()) {
            collectBatch();
        }
        if (!batch.isEmpty()) {
            submitBatch();
        }
        if (sweepId != null && hasSubmitted && !resultsByRequestId.isEmpty()) {
            checkStatus(pollSweep(sweepId));
        }
        // A repeated submission in one session changes nothing, so no poll lists its task.
        batch.forEach(task -> Optional.ofNullable(tasksByRequestId.get(Objects.requireNonNull(task.requestId())))
                .ifPresent(this::deliverResult));
        batch.clear();
    }

    private void collectBatch() throws InterruptedException {
        long charCount = 0;
        SweepRequest.Task task = unsubmittedTasks.poll(
                Math.clamp(
                        POLL_MILLIS_PER_TASK * resultsByRequestId.size(),
                        MIN_POLL_INTERVAL_MILLIS,
                        MAX_POLL_INTERVAL_MILLIS),
                TimeUnit.MILLISECONDS);
        while (task != null) {
            batch.add(task);
            charCount += Objects.requireNonNull(task.member()).lineage().stream()
                    .mapToLong(segment -> segment.scenarioJson().length())
                    .sum();
            task = batch.size() < SweepRequest.MAX_TASK_COUNT && charCount < MAX_BATCH_CHARS
                    ? unsubmittedTasks.poll()
                    : null;
        }
    }

    private void submitBatch() throws IOException {
        RunLabels labels = settings.labels();
        var request = new SweepRequest(
                settings.requestId(),
                sweepId,
                settings.graphId(),
                session,
                labels.name(),
                labels.owner(),
                labels.priority().formatName(),
                settings.taskMemoryBytes(),
                batch);
        SweepStatus status;
        try {
            status = client.submitTasks(request);
        } catch (NotFoundException _) {
            settings.graphUpload().run();
            status = client.submitTasks(request);
        }
        sweepId = status.sweepId();
        hasSubmitted = true;
        settings.submissionListener().accept(status.submittedAt());
    }

    private SweepStatus pollSweep(long id) throws IOException {
        SweepStatus status = client.getSweep(id, polledSequence);
        if (!status.requestId().equals(settings.requestId()) || status.sequence() < polledSequence) {
            throw new IOException(
                    "The cluster was restored from a backup during sweep " + id + ". Repeat the command.");
        }
        polledSequence = status.sequence();
        for (SweepStatus.Task task : status.tasks()) {
            tasksByRequestId.put(task.requestId(), task);
            deliverResult(task);
        }
        return status;
    }

    private void deliverResult(SweepStatus.Task task) {
        CompletableFuture<BlobRef> result = resultsByRequestId.get(task.requestId());
        if (result != null && task.result() != null) {
            result.complete(task.result());
        }
    }

    private void checkStatus(SweepStatus status) throws IOException {
        if (status.session() != session) {
            throw new IOException("A later command has submitted tasks to sweep " + status.sweepId());
        }
        if (status.state() == RunState.FAILED || status.state() == RunState.CANCELLED) {
            CompletableFuture<BlobRef> failedResult = resultsByRequestId.get(status.failedRequestId());
            if (failedResult == null) {
                throw new IOException("Sweep " + status.sweepId() + " is " + status.state() + ": " + status.reason());
            }
            // Its caller names the scenario and the seed, and then stops the others.
            failedResult.completeExceptionally(new IOException(status.reason()));
            hasFailedTask = true;
        } else if (!status.reason().equals(reportedReason) && !status.reason().isEmpty()) {
            settings.messageListener().accept("Sweep " + status.sweepId() + ": " + status.reason());
        }
        reportedReason = status.reason();
    }
}
