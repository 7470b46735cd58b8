package io.tickgraph.cli.cluster;

import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.process.WorkerHooks;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains a worker when it is told to stop, and undoes that when it starts again. A file in its data directory distinguishes this
 * drain from an administrator's, which stays.
 *
 * @param timeout zero if the worker stops at once
 */
record TerminationDrain(ClusterConfig config, String workerName, Path dataDirectory, Duration timeout)
        implements WorkerHooks {
    private static final Logger LOGGER = LoggerFactory.getLogger(TerminationDrain.class);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration UNDO_RETRY_TIMEOUT = Duration.ofDays(365);

    @Override
    public void handleStart() {
        if (Files.exists(getMarkerFile())) {
            Thread.ofPlatform().name("undo-drain").daemon().start(this::undoDrain);
        }
    }

    @Override
    public void handleTermination() {
        if (timeout.isZero()) {
            return;
        }
        LOGGER.info("Draining for at most {} s", timeout.toSeconds());
        try {
            if (!Thread.ofPlatform()
                    .name("drain")
                    .daemon()
                    .start(this::drainWorker)
                    .join(timeout)) {
                LOGGER.warn(
                        "The drain has not ended within {} s. The cluster recovers the rest as after a crash",
                        timeout.toSeconds());
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void undoDrain() {
        try (ClusterClient client = openClient(UNDO_RETRY_TIMEOUT)) {
            client.setDrained(workerName, false);
            Files.delete(getMarkerFile());
            PrivateFiles.syncPath(dataDirectory);
            LOGGER.info("Undid the drain of the last termination");
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("Cannot undo the drain of the last termination: {}", exception.getMessage());
        }
    }

    private synchronized void drainWorker() {
        try (ClusterClient client = openClient(timeout)) {
            if (!client.getDrainStatus(workerName).drained()) {
                PrivateFiles.writeAtomically(getMarkerFile(), new byte[0]);
                client.setDrained(workerName, true);
            }
            var backoff = new Backoff(MAX_POLL_INTERVAL);
            while (!client.getDrainStatus(workerName).isEmpty()) {
                backoff.sleepBeforeRetry();
            }
            LOGGER.info("The drain has ended");
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("Cannot drain: {}", exception.getMessage());
        }
    }

    private ClusterClient openClient(Duration retryTimeout) {
        return new ClusterClient(config.toClusterFile(List.of()), retryTimeout);
    }

    private Path getMarkerFile() {
        return dataDirectory.resolve("drained-at-termination");
    }
}
