package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ArchiveSource;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunSource;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads one run, from a cluster or from an archive. */
abstract class RunReadingCommand implements Callable<Integer> {
    private static final String RUN_ID_PATTERN = "-?\\d{1,18}";

    @Parameters(
            index = "0",
            paramLabel = "RUN|URL",
            description = "A run id, or an archive, which needs no cluster. Write the directory 7 as ./7.")
    private String target;

    @Option(names = "--submitted-at", hidden = true, description = "The run's submitted_at, for the Python client.")
    private @Nullable String submittedAt;

    @Mixin
    private ClusterOptions cluster;

    abstract void readRun(RunSource source, long runId) throws IOException;

    void readArchive(ArchiveSource archive) throws IOException {
        readRun(archive, archive.getRunId());
    }

    @Override
    public final Integer call() throws IOException {
        if (!target.matches(RUN_ID_PATTERN)) {
            readArchive(new ArchiveSource(ArchiveUrl.parseArgument(target)));
            return ExitCode.OK;
        }
        long runId = Long.parseLong(target);
        try (ClusterClient client = cluster.openClient()) {
            if (submittedAt != null) {
                client.expectSubmission(runId, submittedAt);
            }
            readRun(client, runId);
            return ExitCode.OK;
        }
    }
}
