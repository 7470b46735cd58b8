package io.tickgraph.cli.run;

import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.ExitCode;

/** Follows a run with a progress bar. */
public final class RunWatcher {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);

    private RunWatcher() {}

    /** Called after each poll with the latest known status. An exception ends the watch. */
    @FunctionalInterface
    public interface Observer {
        void handleStatus(RunStatus status, ProgressBar progressBar) throws IOException;
    }

    /** Returns the final status. An outage of the cluster does not end the watch, since it does not end the run. */
    public static RunStatus watchRun(ClusterClient client, RunStatus initialStatus, Observer observer)
            throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        RunStatus status = initialStatus;
        String shownReason = "";
        try (ProgressBar progressBar = ProgressBar.createForTicks("tick")) {
            while (true) {
                if (status.committedTick() >= 0) {
                    progressBar.setProgress(status.committedTick(), status.finalTick());
                }
                if (status.state().isTerminal()) {
                    return status;
                }
                if (!status.reason().equals(shownReason)) {
                    shownReason = status.reason();
                    progressBar.printMessage(formatState(status));
                }
                observer.handleStatus(status, progressBar);
                backoff.sleepBeforeRetry();
                try {
                    status = client.refreshStatus(status);
                } catch (ClusterUnavailableException exception) {
                    progressBar.printMessage("Still waiting. " + exception.getMessage());
                }
            }
        }
    }

    /** Waits for the run and the last update of its archives, prints how they ended, and returns the exit status. */
    static int awaitOutcome(ClusterClient client, RunStatus initialStatus) throws IOException {
        RunStatus ended = watchRun(client, initialStatus, (_, _) -> {});
        int exitStatus = reportOutcome(ended);
        ArchiveWatcher.awaitLastUpdates(client, ended);
        return exitStatus;
    }

    /** Prints how a run ended, and returns the exit status. */
    static int reportOutcome(RunStatus status) {
        System.err.println((status.hasSucceeded() ? "" : "error: ") + formatState(status));
        return status.hasSucceeded() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    public static String formatState(RunStatus status) {
        return "Run " + status.runId() + " is " + status.state()
                + (status.committedTick() < 0 ? "" : " at tick " + status.committedTick())
                + formatStateSuffix(status)
                + (status.getUnverifiedTickCount() > 0 ? ", verified_tick=" + formatVerifiedTick(status) : "")
                + (status.reason().isEmpty() ? "" : ": " + TextTable.sanitizeText(status.reason()));
    }

    /** Marks a verified tick that lags behind the committed one. */
    static String formatVerifiedTick(RunStatus status) {
        int tickCount = status.getUnverifiedTickCount();
        return status.verifiedTick()
                + (tickCount > 0 ? " (" + tickCount + (tickCount == 1 ? " tick" : " ticks") + " UNVERIFIED)" : "");
    }

    /** Returns the queue position or the first suspect tick, which must follow a run's state; or an empty string. */
    static String formatStateSuffix(RunStatus status) {
        if (status.queuePosition() > 0) {
            return " (position " + status.queuePosition() + ")";
        }
        return status.hasSuspectTicks() ? " (SUSPECT from tick " + status.firstSuspectTick() + ")" : "";
    }
}
