package io.tickgraph.cli.run;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.RunResults;
import io.tickgraph.cli.client.RunVerifier;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tickgraph verify}. */
@Command(name = "verify", description = "Compare every committed tick of a run with the reference engine.")
public final class VerifyCommand extends ExistingRunCommand {
    @Option(
            names = "--graph",
            required = true,
            paramLabel = "GRAPH",
            description = "The directory of the run's graph, with any sharding.")
    private Path graphDirectory;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        return verifyRun(client, runId, graphDirectory);
    }

    /** Prints the result, and returns the exit status. */
    public static int verifyRun(ClusterClient client, long runId, Path graphDirectory) throws IOException {
        var results = new RunResults(client, runId);
        RunStatus status = client.getRun(runId);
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
