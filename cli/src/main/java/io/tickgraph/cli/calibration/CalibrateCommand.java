package io.tickgraph.cli.calibration;

import io.tickgraph.cli.console.TextTable;
import io.tickgraph.cli.sweep.SweepRunner;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.scenario.InputFileRecorder;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.scenario.SweepFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tickgraph calibrate}. */
@Command(
        name = "calibrate",
        description = {
            "Fit a scenario's parameters to observed data, and write the posterior and an HTML report.",
            "Each generation is a sweep. Repeat the command to resume after an interruption."
        })
public final class CalibrateCommand implements Callable<Integer> {
    private static final List<String> FILE_NAMES = List.of(
            CalibrationTables.SAMPLES_FILE_NAME,
            CalibrationTables.MARGINALS_FILE_NAME,
            CalibrationTables.FIT_FILE_NAME,
            CalibrationReport.FILE_NAME);

    @Parameters(paramLabel = "FIT", description = "The TOML file with the priors and the observed data.")
    private Path fitFile;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Write the results to DIR.")
    private Path outputDirectory;

    @Mixin
    private SweepRunner runner;

    private final InputFileRecorder inputFiles = new InputFileRecorder();
    private int executedCount;
    private int reusedCount;

    @Override
    public Integer call() throws IOException {
        runner.validateOptions();
        GraphManifest graph = runner.readGraphManifest();
        Fit fit = inputFiles.recordReads(() -> Fit.readFit(fitFile, graph));
        fit.observations().forEach(data -> printMessage(data.description()));
        try (var output = OutputDirectory.lockDirectory(outputDirectory, OutputDirectory.Kind.CALIBRATION)) {
            OutputDirectory.checkInputsKept(outputDirectory, OutputDirectory.Kind.CALIBRATION, inputFiles.listFiles());
            output.checkFilesOwned(FILE_NAMES);
            Posterior posterior = new Calibration(fit)
                    .computePosterior((generation, members) -> runGeneration(fit, generation, members));
            var manifest = ManifestFile.createForGraph(graph.contentHash());
            CalibrationTables.writeTables(posterior, output.getStagingDirectory(), manifest);
            CalibrationReport.writeReport(
                    output.getStagingDirectory().resolve(CalibrationReport.FILE_NAME),
                    String.valueOf(fitFile.getFileName()),
                    fit,
                    posterior,
                    graph.contentHash());
            output.checkFilesOwned(FILE_NAMES);
            output.commitFiles(manifest);
            printMessage("Executed " + executedCount + " runs and reused " + reusedCount + ". Wrote "
                    + String.join(", ", FILE_NAMES) + " to " + outputDirectory);
            printMessage(posterior.describeFit());
            posterior.listWarnings().forEach(warning -> printMessage("Warning: " + warning));
        }
        return ExitCode.OK;
    }

    private List<Path> runGeneration(Fit fit, int generation, List<Posterior.Member> members) throws IOException {
        printMessage("Generation " + generation + " of " + fit.generationCount());
        String name = "generation-" + generation;
        Sweep sweep = SweepFile.createSampleSweep(
                fit.scenario(),
                members.stream()
                        .map(member -> member.formatValues(fit.priors()))
                        .toList());
        SweepRunner.Results results = runner.runSweep(
                sweep,
                String.valueOf(fitFile.getFileName()).replaceFirst("\\.toml$", "") + "/" + name,
                outputDirectory.resolve(name),
                inputFiles.listFiles());
        executedCount += results.executedCount();
        reusedCount += results.reusedCount();
        return results.runs().stream()
                .map(runs -> runs.getFirst().getFirst().directory())
                .toList();
    }

    private static void printMessage(String message) {
        System.err.println(TextTable.sanitizeText(message));
    }
}
