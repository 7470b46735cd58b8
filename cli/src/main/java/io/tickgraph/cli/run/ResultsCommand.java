package io.tickgraph.cli.run;

import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.client.RunSource;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.scenario.OutputFormat;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tickgraph results}. */
@Command(
        name = "results",
        description = "Download the committed ticks and output tables of a run, also while it is running.")
public final class ResultsCommand extends RunReadingCommand {
    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "The directory for the result files.")
    private Path outputDirectory;

    @Option(names = "--table", paramLabel = "NAME", description = "Of the output tables, download and write only NAME.")
    private @Nullable String tableName;

    @Option(
            names = "--format",
            paramLabel = "csv|parquet",
            description =
                    "The format of the output tables. Default: the scenario's output_formats, or csv with --table.")
    private @Nullable OutputFormat format;

    @Option(names = "--from", paramLabel = "TICK_OR_DATE", description = "Omit the rows before this tick or date.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TICK_OR_DATE", description = "Omit the rows after this tick or date.")
    private @Nullable String to;

    @Option(
            names = "--execute-jar",
            description = "Execute the jar of a run of release 0.1.0 or 0.2.0 here, instead of on a coordinator.")
    private boolean executesJar;

    @Override
    void readRun(RunSource source, long runId) throws IOException {
        RunResults results = new RunResults(source, runId, executesJar)
                .selectTable(tableName)
                .selectFormat(format)
                .selectTicks(from, to);
        try (OutputDirectory output = results.lockOutput(outputDirectory)) {
            writeResults(results, output);
        }
    }

    static void writeResults(RunResults results, OutputDirectory outputDirectory) throws IOException {
        RunResults.Extent extent;
        try (ProgressBar ticks = ProgressBar.createForTicks("ticks.csv");
                ProgressBar download = ProgressBar.createForBytes("download")) {
            extent = results.setTickListener((tick, lastTick) -> showTick(ticks, tick, lastTick))
                    .writeResults(outputDirectory, download::setProgress, download::printMessage);
        }
        reportExtent(extent, outputDirectory.getPath());
    }

    /** Ends the bar's line at the last tick, since the download's bar follows. */
    private static void showTick(ProgressBar progressBar, long tick, long lastTick) {
        progressBar.setProgress(tick, lastTick);
        if (tick == lastTick) {
            progressBar.close();
        }
    }

    static void reportExtent(RunResults.Extent extent, Path outputDirectory) {
        System.err.println("Wrote ticks " + extent.firstTick() + ".." + extent.lastTick() + " to " + outputDirectory
                + extent.describeMissingRows().map(text -> "; " + text).orElse(""));
    }
}
