package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.ClusterUnavailableException;
import io.tickgraph.cli.cluster.LocalClusterOptions;
import io.tickgraph.cli.console.ModelOutput;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.ArchiveRequest;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tickgraph run}. */
@Command(
        name = "run",
        description = {
            "Run a scenario.",
            "Without a cluster, starts a local one and stops it afterwards; repeat the command to resume after an interruption."
        })
public final class RunCommand implements Callable<Integer> {
    @Mixin
    private ScenarioOptions inputs;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description =
                    "Write the results to DIR. Default without a cluster: NAME-results, for the scenario NAME.toml.")
    private @Nullable Path outputDirectory;

    @Option(names = "--detach", description = "Print the run id and return without waiting.")
    private boolean isDetached;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Attach to the run with this id if there is one, instead of starting another.")
    private @Nullable String requestId;

    @Mixin
    private ArchiveOptions archive;

    @Mixin
    private LabelOptions labels;

    @Mixin
    private ClusterOptions cluster;

    private boolean vertexIdsChecked;

    @Override
    public Integer call() throws IOException {
        if (isDetached && !cluster.isSpecified()) {
            throw new InvalidInputException(
                    "--detach requires a cluster. Start one with 'tickgraph cluster start' and pass --cluster.");
        }
        if (isDetached && outputDirectory != null) {
            throw new InvalidInputException(
                    "--detach excludes --output. Get the results later with 'tickgraph results'.");
        }
        labels.parseLabels(); // Refuses invalid labels before any upload.
        var _ = archive.parseRequest();
        Scenario scenario = inputs.readScenario();
        GraphManifest graph = GraphDirectory.readManifest(inputs.graphDirectory);
        ModelDefinition model =
                ModelOutput.redirectToStderr(() -> ModelLoader.loadModel(scenario, graph, scenario.getModelJar()));
        vertexIdsChecked = checkVertexIds(model, graph);
        if (cluster.isSpecified() && outputDirectory == null) {
            return runOnCluster(scenario, null);
        }
        try (var output = OutputDirectory.lockDirectory(getOutputDirectory(), OutputDirectory.Kind.RUN)) {
            inputs.checkInputsKept(output.getPath());
            ResultDirectory.checkReplaceable(
                    output,
                    new Provenance(graph, scenario),
                    OutputTables.listFileNames(List.of(model), ResultSelection.selectAll(scenario.getOutputFormats())));
            return cluster.isSpecified() ? runOnCluster(scenario, output) : runLocally(scenario, graph, output);
        }
    }

    /** Refuses absent ids before any upload. Returns false if it could not check them without the shard files. */
    private boolean checkVertexIds(ModelDefinition model, GraphManifest manifest) throws IOException {
        if (model.requiredVertices().isEmpty()) {
            return true;
        }
        if (!GraphDirectory.hasShardFiles(inputs.graphDirectory, manifest)) {
            return false;
        }
        try (Graph graph = Graph.open(inputs.graphDirectory)) {
            model.checkVertexIds(graph::containsVertex);
        }
        return true;
    }

    private int runOnCluster(Scenario scenario, @Nullable OutputDirectory output) throws IOException {
        try (ClusterClient client = cluster.openClient()) {
            String id = Objects.requireNonNullElse(requestId, UUID.randomUUID().toString());
            RunStatus submitted =
                    isDetached ? submitRun(client, scenario, id) : submitUntilAccepted(client, scenario, id);
            System.out.println(submitted.runId());
            if (isDetached) {
                return ExitCode.OK;
            }
            System.err.println(RunWatcher.formatState(submitted) + "\nIt continues if this command is interrupted.");
            if (output == null) {
                return RunWatcher.awaitOutcome(client, submitted);
            }
            try (var results = new ResultsFollower(client, submitted, output)) {
                RunStatus ended = RunWatcher.watchRun(client, submitted, results);
                int exitStatus = RunWatcher.reportOutcome(ended);
                results.finishResults(ended, () -> {});
                ArchiveWatcher.awaitLastUpdates(client, ended);
                return exitStatus;
            }
        }
    }

    private Path getOutputDirectory() {
        return Objects.requireNonNullElse(
                outputDirectory, Path.of(inputs.describeSource().name() + "-results"));
    }

    private int runLocally(Scenario scenario, GraphManifest graph, OutputDirectory output) throws IOException {
        String inputHash = DigestUtils.sha256Hex(graph.graphId() + scenario.toJson());
        LocalClusterOptions options = TemporaryCluster.SINGLE_WORKER.withMachines(
                scenario.getVerificationPolicy().requiresTwoMachines() ? 2 : 1);
        try (var local = TemporaryCluster.startCluster(
                output.getPath().resolve(".cluster-" + inputHash.substring(0, 16)), options)) {
            RunStatus submitted = submitRun(local.getClient(), scenario, inputHash);
            if (submitted.committedTick() >= 0) {
                System.err.println("Resuming after tick " + submitted.committedTick());
            }
            try (var results = new ResultsFollower(local.getClient(), submitted, output)) {
                RunStatus ended = RunWatcher.watchRun(local.getClient(), submitted, (status, progressBar) -> {
                    local.restartExitedProcesses();
                    results.handleStatus(status, progressBar);
                });
                int exitStatus = RunWatcher.reportOutcome(ended);
                boolean isArchived = updateLocalArchive(local, ended);
                if (ended.state() == RunState.FAILED) {
                    // finishResults throws for suspect ticks, and a repeated command must not attach to the failed run.
                    local.deleteOnClose();
                }
                results.finishResults(ended, local::restartExitedProcesses);
                if (!isArchived && ended.state() != RunState.FAILED) {
                    System.err.println("The local cluster is kept. Repeat the command to write the archive.");
                    return ExitCode.SOFTWARE;
                }
                local.deleteOnClose();
                return exitStatus;
            }
        }
    }

    /** Asks for an update, since that at the run's end may have failed in an earlier execution of this command. */
    private boolean updateLocalArchive(TemporaryCluster local, RunStatus ended) throws IOException {
        ArchiveRequest request = archive.parseRequest();
        return request == null
                || ArchiveWatcher.awaitArchives(
                        local.getClient(),
                        local.getClient().requestArchive(ended.runId(), request),
                        status -> status.url().equals(request.url()),
                        "error: ",
                        local::restartExitedProcesses);
    }

    /** Outlasts an outage that starts after the first response. */
    private RunStatus submitUntilAccepted(ClusterClient client, Scenario scenario, String id) throws IOException {
        var _ = client.getClusterStatus();
        var backoff = new Backoff(Duration.ofSeconds(1));
        while (true) {
            try {
                return submitRun(client, scenario, id);
            } catch (ClusterUnavailableException exception) {
                System.err.println("Still waiting. " + exception.getMessage());
                backoff.sleepBeforeRetry();
            }
        }
    }

    private RunStatus submitRun(ClusterClient client, Scenario scenario, String id) throws IOException {
        return client.submitRun(
                id,
                StoredGraphCommands.uploadGraph(client, inputs.graphDirectory).graphId(),
                scenario,
                vertexIdsChecked,
                labels.parseLabels().withSource(inputs.describeSource()),
                archive.parseRequest());
    }
}
