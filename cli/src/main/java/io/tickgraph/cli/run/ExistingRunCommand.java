package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that operates on one run. */
abstract class ExistingRunCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "RUN", description = "The run id.")
    long runId;

    @Option(names = "--submitted-at", hidden = true, description = "The run's submitted_at, for the Python client.")
    private @Nullable String submittedAt;

    @Override
    final void prepareClient(ClusterClient client) {
        if (submittedAt != null) {
            client.expectSubmission(runId, submittedAt);
        }
    }
}
