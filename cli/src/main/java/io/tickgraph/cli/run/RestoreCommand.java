package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.server.api.RestoreRequest;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tickgraph restore}. */
@Command(
        name = "restore",
        description = {
            "Create a run from an archive, and print its id.",
            "An unfinished run continues after the archived tick."
        })
public final class RestoreCommand extends ClientCommand {
    @Parameters(paramLabel = "URL", description = ArchiveOptions.URL_DESCRIPTION)
    private String source;

    @Option(
            names = "--read-only",
            description = "Do not continue an unfinished run. It becomes CANCELLED at the archived tick.")
    private boolean isReadOnly;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Print the run with this id if there is one, instead of creating another.")
    private String requestId = UUID.randomUUID().toString();

    @Mixin
    private ArchiveOptions archive;

    @Mixin
    private LabelOptions labels;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        RunLabels parsed = labels.parseLabels();
        RunStatus run = restoreRun(
                client,
                new RestoreRequest(
                        requestId,
                        ArchiveUrl.parseArgument(source).text(),
                        isReadOnly,
                        parsed.name(),
                        parsed.owner(),
                        parsed.priority().formatName(),
                        archive.parseRequest()));
        System.out.println(run.runId());
        return ExitCode.OK;
    }

    static RunStatus restoreRun(ClusterClient client, RestoreRequest request) throws IOException {
        try (ProgressBar progressBar = ProgressBar.createForBytes("restore")) {
            return client.restoreRun(request, progressBar::setProgress);
        }
    }
}
