package io.tickgraph.cli.run;

import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.results.ResultTasks;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IORunnable;

/**
 * Writes the results of a run in the background while it runs. If that fails, or the run ends with suspect or deferred ticks, they
 * are written anew once the run has ended.
 */
final class ResultsFollower implements RunWatcher.Observer, AutoCloseable {
    private static final long POLL_INTERVAL_MILLIS = 1000;

    private final ClusterClient client;
    private final OutputDirectory outputDirectory;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("results").factory());
    private final CountDownLatch runEnd = new CountDownLatch(1);
    private final ProgressBar download = ProgressBar.createForBytes("download");
    private final Future<RunResults.Extent> task;
    private volatile RunResults.Target target = new RunResults.Target(-1, false);
    private boolean hasReportedFailure;

    ResultsFollower(ClusterClient client, RunStatus submitted, OutputDirectory outputDirectory) {
        this.client = client;
        this.outputDirectory = outputDirectory;
        task = executor.submit(() -> new RunResults(client, submitted.runId())
                .followRun(submitted, outputDirectory, this::awaitTarget, this::reportProgress, this::reportDelay));
    }

    @Override
    public void handleStatus(RunStatus status, ProgressBar progressBar) {
        target = new RunResults.Target(status.committedTick(), false);
        if (!hasReportedFailure && task.state() == Future.State.FAILED) {
            hasReportedFailure = true;
            progressBar.printMessage("The results will be written after the run, because writing them now failed: "
                    + task.exceptionNow().getMessage());
        }
    }

    /**
     * Completes the files. Throws like {@link RunResults#writeResults}, except that it outlasts an outage.
     *
     * @param outageHandler called before each further attempt
     */
    void finishResults(RunStatus ended, IORunnable outageHandler) throws IOException {
        var backoff = new Backoff(Duration.ofMillis(POLL_INTERVAL_MILLIS));
        while (ended.committedTick() >= 0) {
            try {
                completeFiles(ended);
                return;
            } catch (ClusterUnavailableException exception) {
                download.printMessage("Still waiting. " + exception.getMessage());
                outageHandler.run();
                backoff.sleepBeforeRetry();
            }
        }
    }

    private void completeFiles(RunStatus ended) throws IOException {
        boolean mayHaveDeferredTicks = !ended.hasSucceeded() && ended.verifiedTick() < ended.committedTick();
        if (task.isDone() || ended.hasSuspectTicks() || mayHaveDeferredTicks) {
            close();
            ResultsCommand.writeResults(new RunResults(client, ended.runId()), outputDirectory);
            return;
        }
        target = new RunResults.Target(ended.committedTick(), true);
        runEnd.countDown();
        RunResults.Extent extent = ResultTasks.awaitResult(task);
        download.close();
        ResultsCommand.reportExtent(extent, outputDirectory.getPath());
    }

    /** Discards unfinished files. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        download.close();
    }

    private RunResults.Target awaitTarget() throws InterruptedIOException {
        try {
            var _ = runEnd.await(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            return target;
        } catch (InterruptedException exception) {
            throw Backoff.convertInterrupt(exception);
        }
    }

    /** Until the run ends, the terminal shows its progress. */
    private void reportProgress(long transferredBytes, long totalBytes) {
        if (target.isFinal()) {
            download.setProgress(transferredBytes, totalBytes);
        }
    }

    private void reportDelay(String reason) {
        if (target.isFinal()) {
            download.printMessage(reason);
        }
    }
}
