package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.console.ProgressBar;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tickgraph results}. */
@Command(
        name = "results",
        description = "Download the committed ticks and output tables of a run, also while it is running.")
public final class ResultsCommand extends ExistingRunCommand {
    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "The directory for the result files.")
    private Path outputDirectory;

    @Option(names = "--table", paramLabel = "NAME", description = "Of the output tables, write only NAME.csv.")
    private @Nullable String tableName;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        writeResults(client, runId, outputDirectory, tableName);
        return ExitCode.OK;
    }

    static void writeResults(ClusterClient client, long runId, Path outputDirectory, @Nullable String tableName)
            throws IOException {
        RunResults.Extent extent;
        try (ProgressBar download = ProgressBar.createForBytes("download")) {
            extent = new RunResults(client, runId)
                    .selectTable(tableName)
                    .writeResults(outputDirectory, download::setProgress, download::printMessage);
        }
        System.err.println("Wrote ticks 0.." + extent.lastTick() + " to " + outputDirectory
                + (extent.lastOutputTick() < extent.lastTick()
                        ? "; the output tables end at tick " + extent.lastOutputTick()
                        : ""));
    }
}
