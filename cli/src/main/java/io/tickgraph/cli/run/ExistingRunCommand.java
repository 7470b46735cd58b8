package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import java.io.IOException;
import picocli.CommandLine.Parameters;

/** A command that operates on one run. */
abstract class ExistingRunCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "RUN", description = "The run id.")
    long runId;

    /** Converts the value of {@code --tick}, which may be a date. */
    final int parseTick(ClusterClient client, String value) throws IOException {
        return RunResults.readScenario(client, runId).parseTick("--tick", value);
    }
}
