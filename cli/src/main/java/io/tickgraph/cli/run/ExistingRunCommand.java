package io.tickgraph.cli.run;

import picocli.CommandLine.Parameters;

/** A command that operates on one run. */
abstract class ExistingRunCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "RUN", description = "The run id.")
    long runId;
}
