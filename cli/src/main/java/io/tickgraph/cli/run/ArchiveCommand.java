package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.api.ArchiveRequest;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tickgraph archive}. */
@Command(
        name = "archive",
        description = {
            "Copy a run with its graph and model out of the cluster, also while it is running.",
            "Repeat the command to bring the archive up to date."
        })
public final class ArchiveCommand extends ExistingRunCommand {
    @Option(names = "--to", required = true, paramLabel = "URL", description = ArchiveOptions.URL_DESCRIPTION)
    private String destination;

    @Option(
            names = "--interval",
            paramLabel = "SECONDS",
            description = "Also update the archive at this interval, and at the run's end.")
    private @Nullable Integer intervalSeconds;

    @Option(names = "--stop", description = "Write nothing, and end the updates of this archive. Its files stay.")
    private boolean stops;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        String url = ArchiveUrl.parseArgument(destination).text();
        if (intervalSeconds != null) {
            InputChecks.checkAtLeast("--interval", intervalSeconds, 1);
            if (stops) {
                throw new InvalidInputException("--stop excludes --interval");
            }
        }
        if (stops) {
            client.detachArchive(runId, url);
            System.err.println("Run " + runId + " is no longer archived to " + url);
            return ExitCode.OK;
        }
        RunStatus status = client.requestArchive(runId, new ArchiveRequest(url, intervalSeconds));
        return ArchiveWatcher.awaitArchives(
                        client, status, archive -> archive.url().equals(url), "error: ", () -> {})
                ? ExitCode.OK
                : ExitCode.SOFTWARE;
    }
}
