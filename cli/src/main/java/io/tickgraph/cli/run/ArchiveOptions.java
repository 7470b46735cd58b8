package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.api.ArchiveRequest;
import io.tickgraph.server.archive.store.ArchiveUrl;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a new run an archive. */
final class ArchiveOptions {
    static final String URL_DESCRIPTION = "A directory that all machines can reach, or s3://BUCKET/PREFIX.";

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description = "Archive the run while it continues, and at its end. " + URL_DESCRIPTION)
    private @Nullable String url;

    @Option(
            names = "--archive-interval",
            paramLabel = "SECONDS",
            description = "The time between updates of the archive. Default: " + ArchiveRequest.DEFAULT_INTERVAL_SECONDS
                    + ".")
    private @Nullable Integer intervalSeconds;

    @Nullable
    ArchiveRequest parseRequest() {
        if (intervalSeconds != null) {
            InputChecks.checkAtLeast("--archive-interval", intervalSeconds, 1);
            if (url == null) {
                throw new InvalidInputException("--archive-interval requires --archive");
            }
        }
        return url == null
                ? null
                : new ArchiveRequest(ArchiveUrl.parseArgument(url).text(), intervalSeconds);
    }
}
