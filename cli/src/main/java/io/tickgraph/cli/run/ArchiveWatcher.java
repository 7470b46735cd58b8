package io.tickgraph.cli.run;

import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.server.api.ArchiveStatus;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.io.function.IORunnable;

/** Waits for the updates of a run's archives, and describes them. */
final class ArchiveWatcher {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration NOTICE_DELAY = Duration.ofSeconds(5);

    private ArchiveWatcher() {}

    /**
     * Waits until none of the archives that satisfy {@code filter} is pending, and prints the outcome of each.
     *
     * @param failurePrefix starts the message about an archive whose update has failed
     * @param onPoll is called before each request
     * @return whether all are up to date
     */
    static boolean awaitArchives(
            ClusterClient client,
            RunStatus initialStatus,
            Predicate<ArchiveStatus> filter,
            String failurePrefix,
            IORunnable onPoll)
            throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        RunStatus status = initialStatus;
        long startNanos = System.nanoTime();
        boolean hasShownNotice = false;
        while (status.archives().stream().filter(filter).anyMatch(ArchiveStatus::pending)) {
            if (!hasShownNotice && System.nanoTime() - startNanos > NOTICE_DELAY.toNanos()) {
                hasShownNotice = true;
                System.err.println("Waiting for the archive of run " + status.runId());
            }
            backoff.sleepBeforeRetry();
            onPoll.run();
            try {
                status = client.refreshStatus(status);
            } catch (ClusterUnavailableException exception) {
                System.err.println("Still waiting. " + exception.getMessage());
            }
        }
        List<ArchiveStatus> archives = status.archives().stream().filter(filter).toList();
        for (ArchiveStatus archive : archives) {
            System.err.println(TextTable.sanitizeText((archive.error().isEmpty() ? "" : failurePrefix)
                    + "Archive of run " + status.runId() + ": " + formatArchive(archive)));
        }
        return !archives.isEmpty()
                && archives.stream().allMatch(archive -> archive.error().isEmpty());
    }

    /** Waits for the last update of each archive that follows the ended run. The cluster repeats a failed one. */
    static void awaitLastUpdates(ClusterClient client, RunStatus ended) throws IOException {
        awaitArchives(client, ended, archive -> archive.intervalSeconds() > 0, "warning: ", () -> {});
    }

    static String formatArchive(ArchiveStatus archive) {
        return archive.url()
                + (archive.archivedAt().isEmpty()
                        ? ", not yet written"
                        : ", tick " + archive.archivedTick() + ", " + archive.getAgeSeconds() + " s old")
                + (archive.error().isEmpty() ? "" : ". The last update failed: " + archive.error());
    }
}
