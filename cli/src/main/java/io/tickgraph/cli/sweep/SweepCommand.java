package io.tickgraph.cli.sweep;

import io.tickgraph.scenario.InputFileRecorder;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.scenario.SweepFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tickgraph sweep}. */
@Command(
        name = "sweep",
        description = {
            "Run replicates, scenarios and parameter grids, and write one table and an HTML report.",
            "Without a cluster, runs in this process. Repeat the command to resume after an interruption."
        })
public final class SweepCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SWEEP", description = "The sweep's TOML file.")
    private Path sweepFile;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Write the results to DIR.")
    private Path outputDirectory;

    @Mixin
    private SweepRunner runner;

    @Override
    public Integer call() throws IOException {
        runner.validateOptions();
        var inputFiles = new InputFileRecorder();
        var earlierSweeps = new StoredSweep(runner.readGraphManifest());
        Sweep sweep = inputFiles.recordReads(() -> SweepFile.readSweep(sweepFile, earlierSweeps));
        SweepRunner.Results results = runner.runSweep(
                sweep, String.valueOf(sweepFile.getFileName()), outputDirectory, inputFiles.listFiles());
        System.err.println("Executed " + results.executedCount() + " runs and reused " + results.reusedCount()
                + ". Wrote sweep.csv, runs.csv, summary.csv and report.html to " + outputDirectory);
        return ExitCode.OK;
    }
}
