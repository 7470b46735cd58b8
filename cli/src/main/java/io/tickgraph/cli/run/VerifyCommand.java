package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ArchiveSource;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.client.RunSource;
import io.tickgraph.cli.client.RunVerifier;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.results.verify.DirectoryVerifier;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.archive.Archive;
import io.tickgraph.server.archive.store.ArchiveUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tickgraph verify}. */
@Command(
        name = "verify",
        description = {
            "Compare a results directory, an archive, or the committed ticks of a run, with the reference engine.",
            "Only a run needs a cluster. Its model jar executes with your permissions; that of a directory or an archive only with --execute-jar."
        })
public final class VerifyCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "RESULTS_DIRECTORY|URL|RUN",
            description =
                    "A directory, an archive or a run id. With a cluster, a number is a run id; write the directory 7 as ./7.")
    private String target;

    @Option(
            names = "--graph",
            required = true,
            paramLabel = "GRAPH",
            description = "The directory of the run's graph, with any sharding.")
    private Path graphDirectory;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description = "Holds the recomputed files of RESULTS_DIRECTORY. Default: ${DEFAULT-VALUE}.")
    private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--execute-jar",
            description =
                    "Execute the model jar in RESULTS_DIRECTORY or URL, with your permissions. Without it, only the hashes of a jar's results are checked.")
    private boolean executesJar;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        Path directory = Path.of(target);
        if (ArchiveUrl.hasScheme(target) || (!target.matches("\\d{1,18}") && Archive.isArchiveDirectory(directory))) {
            return verifyArchive(new ArchiveSource(ArchiveUrl.parseArgument(target)));
        }
        if (!target.matches("\\d{1,18}") || (!cluster.isSpecified() && Files.isDirectory(directory))) {
            return verifyDirectory(directory);
        }
        try (ClusterClient client = cluster.openClient()) {
            return verifyRun(client, Long.parseLong(target), graphDirectory);
        }
    }

    private int verifyArchive(ArchiveSource archive) throws IOException {
        try (ProgressBar progressBar = ProgressBar.createForBytes("hashes")) {
            archive.checkFiles(progressBar::setProgress);
        }
        System.err.println("Every file of " + archive.getUrl() + " has the right hash");
        archive.checkJarAllowed(executesJar, "The comparison with the reference engine");
        return verifyRun(archive, archive.getRunId(), graphDirectory);
    }

    private int verifyDirectory(Path directory) throws IOException {
        DirectoryVerifier.Report report;
        try (ProgressBar progressBar = ProgressBar.createForTicks("reference")) {
            report = DirectoryVerifier.verifyDirectory(
                    directory,
                    graphDirectory,
                    temporaryDirectory,
                    executesJar,
                    progressBar::setProgress,
                    message -> progressBar.printMessage(TextTable.sanitizeText(message)));
        }
        if (!report.differences().isEmpty()) {
            System.err.println("error: " + directory + " failed verification. Differences: "
                    + report.differences().size());
            return ExitCode.SOFTWARE;
        }
        System.out.println(directory + " matches the reference engine in ticks " + report.firstTick() + ".."
                + report.finalTick() + ": " + String.join(", ", report.comparedNames()));
        return ExitCode.OK;
    }

    /** Prints the result, and returns the exit status. */
    public static int verifyRun(RunSource source, long runId, Path graphDirectory) throws IOException {
        var results = new RunResults(source, runId, true);
        RunStatus status = source.getRun(runId);
        int lastTick = status.hasSuspectTicks() ? status.firstSuspectTick() - 1 : results.readCommittedTick();
        Optional<String> mismatch;
        try (ProgressBar progressBar = ProgressBar.createForTicks("reference")) {
            mismatch = RunVerifier.findMismatch(
                    results, graphDirectory, lastTick, tick -> progressBar.setProgress(tick, lastTick));
        }
        if (mismatch.isPresent()) {
            System.err.println("error: Run " + runId + " differs from the reference engine: " + mismatch.get());
            return ExitCode.SOFTWARE;
        }
        if (status.hasSuspectTicks()) {
            System.err.println(
                    "Only the " + (lastTick + 1) + " ticks before the first suspect one were compared, and match");
            return RunWatcher.reportOutcome(status);
        }
        System.out.println("Run " + runId + " matches the reference engine in ticks 0.." + lastTick);
        return ExitCode.OK;
    }
}
