package io.tickgraph.cli.check;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.HttpClients;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.run.ClusterOptions;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks the promises from outside the cluster, through the HTTP API alone. */
@Command(
        name = "check",
        description = {
            "Poll all coordinators until a run ends, and check the responses against the five promises.",
            "Without RUN, checks a recorded history. The exit status is 1 if a promise is violated or the run fails."
        })
public final class CheckCommand implements Callable<Integer> {
    private static final int MAX_CLIENT_COUNT = 64;
    private static final int MAX_INTERVAL_MILLIS = 10_000;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "RUN", arity = "0..1", description = "The run id.")
    private @Nullable Long runId;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "With RUN, a new file in which to record the history; without RUN, the history to check.")
    private @Nullable Path historyPath;

    @Option(
            names = "--reference",
            paramLabel = "TICKS",
            description = "The ticks.csv of 'tickgraph reference', or its directory. Required to check P1.")
    private @Nullable Path referencePath;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "The clients that poll the status on each coordinator. Default: ${DEFAULT-VALUE}.")
    private int clientCount = 2;

    @Option(
            names = "--interval",
            paramLabel = "MILLISECONDS",
            description = "The delay between two polls of one client. Default: ${DEFAULT-VALUE}.")
    private int intervalMillis = 100;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Stop polling after this time. Default: when the run ends.")
    private int durationSeconds = Integer.MAX_VALUE;

    @Option(
            names = "--stall-timeout",
            paramLabel = "SECONDS",
            description = "How long the run may be RUNNING without a commit. Default: ${DEFAULT-VALUE}.")
    private int stallTimeoutSeconds = 300;

    @Option(
            names = "--pause-timeout",
            paramLabel = "SECONDS",
            description = "How long the run may be PAUSED for lack of a resource. Default: no limit.")
    private @Nullable Integer pauseTimeoutSeconds;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean printsJson;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var timeouts = new ProgressChecker.Timeouts(
                convertSeconds("--stall-timeout", stallTimeoutSeconds),
                Optional.ofNullable(pauseTimeoutSeconds).map(seconds -> convertSeconds("--pause-timeout", seconds)));
        List<ReferenceTick> reference = referencePath == null ? List.of() : ReferenceTick.readFile(referencePath);
        HistoryChecker checker;
        if (runId != null) {
            try (ProgressBar progress = ProgressBar.createForTicks("Checking")) {
                checker = new HistoryChecker(
                        reference,
                        timeouts,
                        violation -> progress.printMessage(violation.promise() + " violated: " + violation.message()));
                checkRun(runId, checker, progress);
            }
        } else if (historyPath != null) {
            checker = new HistoryChecker(reference, timeouts, _ -> {});
            HistoryFile.readOperations(historyPath, checker::checkOperation);
        } else {
            throw new InvalidInputException(
                    "Pass RUN to check a run on a cluster, or --history to check a recorded history");
        }
        CheckReport report = checker.createReport();
        spec.commandLine()
                .getOut()
                .println(
                        printsJson
                                ? ApiJson.MAPPER
                                        .writerWithDefaultPrettyPrinter()
                                        .writeValueAsString(report)
                                : report.formatText());
        return report.computeExitStatus();
    }

    private void checkRun(long checkedRunId, HistoryChecker checker, ProgressBar progress)
            throws IOException, InterruptedException {
        InputChecks.checkRange("--clients", clientCount, 1, MAX_CLIENT_COUNT);
        InputChecks.checkRange("--interval", intervalMillis, 1, MAX_INTERVAL_MILLIS);
        var settings = new HistoryRecorder.Settings(
                clientCount, Duration.ofMillis(intervalMillis), convertSeconds("--duration", durationSeconds));
        // An unknown run or a wrong token is invalid input, not a part of the history.
        try (ClusterClient client = cluster.openClient()) {
            client.getRun(checkedRunId);
        }
        ClusterFile clusterFile = cluster.readClusterFile();
        HttpClient httpClient = HttpClients.createHttpClient(clusterFile);
        try (HistoryFile history = historyPath == null ? null : new HistoryFile(historyPath, checkedRunId)) {
            var recorder = new HistoryRecorder(operation -> {
                if (history != null) {
                    history.appendOperation(operation);
                }
                checker.checkOperation(operation);
                if (operation.response() instanceof Response.Status status) {
                    progress.setProgress(Math.max(0, status.committedTick()), status.finalTick());
                }
            });
            recorder.recordHistory(
                    clusterFile.apiUrls().stream()
                            .map(url -> new RunProbe(httpClient, url, clusterFile.token(), checkedRunId))
                            .toList(),
                    settings);
        } finally {
            httpClient.shutdownNow();
        }
    }

    private static Duration convertSeconds(String option, int seconds) {
        InputChecks.checkAtLeast(option, seconds, 1);
        return Duration.ofSeconds(seconds);
    }
}
