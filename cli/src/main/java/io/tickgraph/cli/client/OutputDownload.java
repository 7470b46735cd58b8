package io.tickgraph.cli.client;

import io.tickgraph.api.ResultSchema;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.results.OutputParts;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.ResultTasks;
import io.tickgraph.server.api.OutputStatus;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Streams a run's output parts into its tables. Later batches are downloaded while one is being appended. */
final class OutputDownload {
    private static final int PREFETCHED_BATCH_COUNT = 2;
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

    /** Storing the last rows of an ended run usually takes less. */
    private static final Duration SEALING_NOTICE_DELAY = Duration.ofSeconds(10);

    private final RunSource source;
    private final long runId;
    private final OutputTables tables;
    private final IntFunction<ResultSchema> schemasByTick;
    private final Path temporaryDirectory;
    private final TransferListener listener;
    private int nextTick;
    private String warning = "";

    /** Each byte counts once when it has been downloaded, and once when it has been appended. */
    private long progressBytes;

    private long totalBytes;

    /** Checked before the first ticks are appended. */
    interface Precondition {
        void checkParts(List<Artifacts.OutputPart> requiredParts, int lastTick) throws IOException;
    }

    OutputDownload(
            RunSource source,
            long runId,
            OutputTables tables,
            IntFunction<ResultSchema> schemasByTick,
            Path temporaryDirectory,
            TransferListener listener) {
        this.source = source;
        this.runId = runId;
        this.tables = tables;
        this.schemasByTick = schemasByTick;
        this.temporaryDirectory = temporaryDirectory;
        this.listener = listener;
    }

    /**
     * Appends the remaining ticks up to {@code lastTick} whose output the cluster has stored, and returns the last.
     * Waits for the recomputation of lost parts. It may be called again after a {@link ClusterUnavailableException}.
     */
    int appendOutputs(int lastTick, Precondition precondition, Consumer<String> waitListener) throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        long startNanos = System.nanoTime();
        Set<String> reportedReasons = new HashSet<>();
        while (true) {
            OutputStatus outputs = source.getOutputs(runId);
            String reason = outputs.reason();
            // The last rows of an ended run may wait for disk space or a recomputation, which must not withhold the
            // earlier ones.
            boolean isSealing = !outputs.ready() && reason.isEmpty();
            if (outputs.ready() || (isSealing && !requiresTicks(outputs.outputTick() + 1, lastTick))) {
                int lastOutputTick = Math.min(lastTick, outputs.outputTick());
                if (outputs.ready() && lastOutputTick < lastTick) {
                    checkNotSuspect(lastTick);
                }
                List<Artifacts.OutputPart> parts = selectParts(outputs.parts(), lastOutputTick);
                try {
                    if (nextTick == 0) {
                        precondition.checkParts(parts, lastOutputTick);
                    }
                    appendParts(parts, lastOutputTick);
                    if (!reason.isEmpty()) {
                        warning = reason;
                        waitListener.accept(reason);
                    }
                    return lastOutputTick;
                } catch (MissingBlobException exception) {
                    reason = String.valueOf(exception.getMessage());
                }
            } else if (isSealing && System.nanoTime() - startNanos > SEALING_NOTICE_DELAY.toNanos()) {
                reason = describePendingRows(outputs.outputTick());
            }
            if (!reason.isEmpty() && reportedReasons.add(reason)) {
                waitListener.accept(reason);
            }
            backoff.sleepBeforeRetry();
        }
    }

    /** Returns why the appended ticks may lack rows, or an empty string. */
    String getWarning() {
        return warning;
    }

    private String describePendingRows(int outputTick) {
        String cause = " are not stored yet. They are being recomputed if the run had a failure;"
                + " otherwise free space if the workers' disks are full";
        return outputTick < 0
                ? "The output rows" + cause
                : "The output rows after tick " + outputTick + cause + ". 'tickgraph results " + runId + " --to "
                        + outputTick + "' does not wait for them, unless it includes the table rt";
    }

    /** The outputs end before a tick that has become suspect since the caller read the run's status. */
    private void checkNotSuspect(int lastTick) throws IOException {
        RunStatus status = source.getRun(runId);
        if (status.hasSuspectTicks() && status.firstSuspectTick() <= lastTick) {
            throw new IOException("Tick " + status.firstSuspectTick() + " of run " + runId
                    + " could not be reproduced. Repeat the command to write the earlier ticks. " + status.reason());
        }
    }

    private boolean requiresTicks(int firstTick, int lastTick) {
        return firstTick <= lastTick
                && !tables.listRequiredTables(firstTick, lastTick).isEmpty();
    }

    private List<Artifacts.OutputPart> selectParts(List<Artifacts.OutputPart> parts, int lastTick) {
        return parts.stream()
                .filter(part -> part.lastTick() >= nextTick && part.firstTick() <= lastTick)
                .filter(part -> {
                    Set<String> names = tables.listRequiredTables(part.firstTick(), part.lastTick());
                    return part.tableName().equals(Artifacts.OutputPart.ALL_TABLES)
                            ? !names.isEmpty()
                            : names.contains(part.tableName());
                })
                .toList();
    }

    private void appendParts(List<Artifacts.OutputPart> requiredParts, int lastTick) throws IOException {
        List<List<Artifacts.OutputPart>> batches = PartBatch.groupParts(requiredParts);
        setRemainingBytes(PartBatch.sumBytes(requiredParts));
        Deque<Future<PartBatch>> downloads = new ArrayDeque<>();
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (int index = 0; index < batches.size(); index++) {
                while (downloads.size() <= PREFETCHED_BATCH_COUNT && index + downloads.size() < batches.size()) {
                    List<Artifacts.OutputPart> next = batches.get(index + downloads.size());
                    downloads.add(executor.submit(() -> downloadBatch(next)));
                }
                try (PartBatch batch = ResultTasks.awaitResult(downloads.element())) {
                    var _ = downloads.remove();
                    appendBatch(batch.getContent(), PartBatch.sumBytes(batches.get(index)), lastTick);
                }
            }
            nextTick = Math.max(nextTick, lastTick + 1);
        } finally {
            executor.shutdownNow();
            executor.close();
            for (Future<PartBatch> download : downloads) {
                if (download.state() == Future.State.SUCCESS) {
                    download.resultNow().close();
                }
            }
        }
    }

    private PartBatch downloadBatch(List<Artifacts.OutputPart> parts) throws IOException {
        var reportedBytes = new AtomicLong();
        return new PartBatch(
                source, parts, temporaryDirectory, (bytes, _) -> addProgress(bytes - reportedBytes.getAndSet(bytes)));
    }

    private void appendBatch(OutputParts content, long batchBytes, int lastTick) throws IOException {
        NavigableSet<Integer> ticks = content.listTicks().tailSet(nextTick, true);
        long tickBytes = batchBytes / Math.max(1, ticks.size());
        long remainingBytes = batchBytes;
        for (int tick : ticks) {
            if (tick <= lastTick) {
                tables.appendMappedTick(tick, schemasByTick.apply(tick), content.readOutputs(tick));
                nextTick = tick + 1;
                remainingBytes -= tickBytes;
                addProgress(tickBytes);
            }
        }
        addProgress(remainingBytes);
    }

    private synchronized void setRemainingBytes(long remainingBytes) {
        totalBytes = progressBytes / 2 + remainingBytes;
    }

    private synchronized void addProgress(long byteCount) {
        progressBytes += byteCount;
        listener.reportProgress(progressBytes / 2, totalBytes);
    }
}
