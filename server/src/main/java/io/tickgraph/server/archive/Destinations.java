package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The check of an archive's URL before a run is given it. Every update repeats the check. */
public final class Destinations {
    private static final Logger LOGGER = LoggerFactory.getLogger(Destinations.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private Destinations() {}

    /**
     * Refuses a URL to which {@code writer}, or a new run if it is absent, may not write. A store that is slow or unreachable now is
     * accepted, since no run waits for it.
     */
    public static void checkDestination(ArchiveUrl url, Optional<RunRecord> writer) {
        var check = new FutureTask<>(() -> {
            var generation = new Generation(url, url.openStore());
            generation
                    .findPrevious()
                    .ifPresent(archive -> archive.checkWriter(writer.orElseThrow(archive::createConflict)));
            generation.createDirectories();
            return generation;
        });
        Thread.ofPlatform().name("archive-check").daemon().start(check);
        try {
            var _ = check.get(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException exception) {
            if (exception.getCause() instanceof InvalidInputException refusal) {
                throw refusal;
            }
            LOGGER.warn("Cannot check the archive {}: {}", url, Failures.describeFailure(exception));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
