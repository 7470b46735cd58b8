package io.tickgraph.cli.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.run.ClusterOptions;
import io.tickgraph.cli.run.LabelOptions;
import io.tickgraph.cli.run.StoredGraphCommands;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.FileLocks;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.server.api.GraphStatus;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Executes sweeps as the command-line options of {@code sweep} and {@code calibrate} specify. */
public final class SweepRunner {
    private static final int MAX_PARALLEL_RUN_COUNT = 1024;

    @Option(names = "--graph", required = true, paramLabel = "GRAPH", description = "The graph's directory.")
    private Path graphDirectory;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "The number of concurrent runs. Default: derived from cores and memory.")
    private @Nullable Integer parallelRunCount;

    @Option(
            names = "--delete-runs",
            description = "Delete the sweep's runs from the cluster once the results are written.")
    private boolean deletesRuns;

    @Option(
            names = "--separate-runs",
            description = "On a cluster, submit each member as a run with checkpoints, even if it fits one machine.")
    private boolean usesSeparateRuns;

    @Mixin
    private LabelOptions labels;

    @Mixin
    private ClusterOptions cluster;

    /** The results of a sweep. {@code runs} is indexed by group, variant and replicate. */
    public record Results(List<List<List<SweepRun>>> runs, int executedCount, int reusedCount) {}

    /** Refuses invalid options before any input is read or uploaded. */
    public void validateOptions() {
        if (parallelRunCount != null) {
            InputChecks.checkRange("--parallel", parallelRunCount, 1, MAX_PARALLEL_RUN_COUNT);
        }
        if (deletesRuns && !cluster.isSpecified()) {
            throw new InvalidInputException("--delete-runs requires a cluster");
        }
        labels.parseLabels();
    }

    public GraphManifest readGraphManifest() throws IOException {
        return GraphDirectory.readManifest(graphDirectory);
    }

    /**
     * Executes the runs that {@code outputDirectory} lacks, and writes the tables and the report.
     *
     * @param title names the runs and the report
     * @param inputFiles the files that the results must not replace
     */
    public Results runSweep(Sweep sweep, String title, Path outputDirectory, List<Path> inputFiles) throws IOException {
        checkStateKeys(sweep, outputDirectory);
        GraphManifest graph = readGraphManifest();
        SweepModels models = SweepModels.validateSweep(sweep, graph);
        Path runsDirectory = Files.createDirectories(outputDirectory.resolve(RunStore.DIRECTORY_NAME));
        Path lockPath = runsDirectory.resolve(".lock");
        try (var lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (!FileLocks.tryLock(lockFile, lockPath)) {
                throw new InvalidInputException("Another sweep is writing to " + outputDirectory);
            }
            try (var output = OutputDirectory.lockDirectory(outputDirectory, OutputDirectory.Kind.SWEEP)) {
                OutputDirectory.checkInputsKept(outputDirectory, OutputDirectory.Kind.SWEEP, inputFiles);
                var directory = new SweepDirectory(output, title, models);
                var store = new RunStore(runsDirectory, graph.contentHash());
                var progressBar = ProgressBar.createForRuns("run");
                return cluster.isSpecified()
                        ? executeOnCluster(sweep, models, store, directory, progressBar)
                        : executeLocally(sweep, models, store, directory, progressBar, outputDirectory);
            }
        }
    }

    private void checkStateKeys(Sweep sweep, Path outputDirectory) throws IOException {
        if (cluster.isSpecified() && sweep.keepsStates()) {
            throw new InvalidInputException(
                    "'keep_states' requires a sweep without a cluster. Remove it, or --cluster");
        }
        if (sweep.earlierDirectory().isPresent()
                && Files.exists(outputDirectory)
                && Files.isSameFile(outputDirectory, sweep.earlierDirectory().get())) {
            throw new InvalidInputException("'continue_from' is the output directory " + outputDirectory
                    + ", whose tables this sweep would replace. Choose another output directory");
        }
    }

    private Results executeLocally(
            Sweep sweep,
            SweepModels models,
            RunStore store,
            SweepDirectory directory,
            ProgressBar progressBar,
            Path outputDirectory)
            throws IOException {
        try (var states = new StateStore(
                        outputDirectory,
                        models.getGraph().contentHash(),
                        sweep.keepsStates(),
                        sweep.earlierDirectory());
                var backend = new LocalBackend(
                        new ShardedEngine()::createProgram,
                        graphDirectory,
                        store.getScratchDirectory(),
                        states,
                        models,
                        labels.parseLabels(),
                        sweep.countRuns(),
                        parallelRunCount)) {
            return executeSweep(sweep, models, store, directory, backend, progressBar);
        }
    }

    private Results executeOnCluster(
            Sweep sweep, SweepModels models, RunStore store, SweepDirectory directory, ProgressBar progressBar)
            throws IOException {
        try (var client = cluster.openClient()) {
            String graphId = uploadGraph(client, models, store, sweep.countRuns());
            GraphManifest storedGraph = client.getGraphManifest(graphId);
            models.checkSameGraph(graphDirectory, storedGraph);
            GraphClaim claim = createClaim(client, store, graphId);
            var backend = new ClusterBackend(
                    client,
                    graphId,
                    () -> uploadGraph(client, models, store, sweep.countRuns()),
                    claim::recordSubmission,
                    store.readSweepId(),
                    labels.parseLabels(),
                    progressBar::printMessage,
                    parallelRunCount);
            OptionalLong taskBytes = usesSeparateRuns || !checkVertexIds(models, store)
                    ? OptionalLong.empty()
                    : TaskEligibility.estimateTaskBytes(sweep, models, storedGraph, client.getClusterStatus());
            if (taskBytes.isEmpty() && sweep.earlierDirectory().isPresent()) {
                throw new InvalidInputException(
                        "On a cluster, 'continue_from' requires runs that execute as tasks, with a"
                                + " built-in model and at most " + Lineages.MAX_LISTED_ANCESTOR_COUNT
                                + " ancestors. Run this sweep without a cluster");
            }
            Results results;
            if (taskBytes.isEmpty()) {
                results = executeSweep(sweep, models, store, directory, backend, progressBar);
            } else {
                var settings = new TaskSession.Settings(
                        backend.getRequestIdPrefix() + graphId,
                        graphId,
                        labels.parseLabels(),
                        taskBytes.getAsLong(),
                        backend::restoreGraph,
                        claim::recordSubmission,
                        progressBar::printMessage);
                try (var tasks = new TaskBackend(client, backend, models, settings, parallelRunCount)) {
                    results = executeSweep(sweep, models, store, directory, tasks, progressBar);
                }
            }
            if (deletesRuns) {
                if (graphId.equals(models.getGraph().graphId())) {
                    backend.deleteRuns();
                } else {
                    claim.deleteRunsAndGraph(backend, progressBar::printMessage);
                }
            }
            return results;
        }
    }

    /** Returns false if only a coordinator can look up the ids that the models name, which it does for a run. */
    private boolean checkVertexIds(SweepModels models, RunStore store) throws IOException {
        if (models.getModels().stream()
                .allMatch(model -> model.requiredVertices().isEmpty())) {
            return true;
        }
        boolean hasShards = GraphDirectory.hasShardFiles(graphDirectory, models.getGraph());
        if (hasShards) {
            SweepGraph.openGraph(graphDirectory, store.getScratchDirectory(), models, false)
                    .close();
        }
        return hasShards;
    }

    /** Returns the graph id. Concurrent runs use all machines even if each has one shard. */
    private String uploadGraph(ClusterClient client, SweepModels models, RunStore store, int runCount)
            throws IOException {
        GraphManifest graph = models.getGraph();
        if (runCount == 1
                || !SweepGraph.hasMergeableShards(graph)
                || !GraphDirectory.hasShardFiles(graphDirectory, graph)) {
            return StoredGraphCommands.uploadGraph(client, graphDirectory).graphId();
        }
        try (var merged = SweepGraph.openGraph(graphDirectory, store.getScratchDirectory(), models, true)) {
            String graphId = GraphDirectory.readManifest(merged.directory()).graphId();
            GraphClaim claim = createClaim(client, store, graphId);
            long lastRunId = claim.findLastRunId();
            boolean isNew = client.listGraphs().stream()
                    .noneMatch(stored -> stored.graphId().equals(graphId));
            GraphStatus uploaded = StoredGraphCommands.uploadGraph(client, merged.directory());
            if (isNew) {
                claim.recordUpload(uploaded, lastRunId);
            } else {
                claim.invalidateIfWithoutRun();
            }
            return graphId;
        }
    }

    private GraphClaim createClaim(ClusterClient client, RunStore store, String graphId) throws IOException {
        return new GraphClaim(
                client,
                graphId,
                store.getGraphMarker(graphId, cluster.readClusterFile().token()));
    }

    private Results executeSweep(
            Sweep sweep,
            SweepModels models,
            RunStore store,
            SweepDirectory directory,
            RunBackend backend,
            ProgressBar progressBar)
            throws IOException {
        String sweepName = directory.getTitle().replaceFirst("\\.toml$", "");
        var scheduler = new SweepScheduler(sweepName, sweep, models, store, backend, progressBar);
        store.discardResults(backend.findSuspectTasks().keySet());
        List<List<List<SweepRun>>> runs = scheduler.executeRuns();
        Collection<String> suspectRuns = backend.findSuspectTasks().values();
        if (!suspectRuns.isEmpty()) {
            throw new IOException(suspectRuns.iterator().next() + " Repeat the command to execute it again.");
        }
        var tables = new SweepTables(sweep, models, directory.getStagingDirectory());
        var manifest = ManifestFile.createForGraph(models.getGraph().contentHash());
        List<GroupSummary> summaries = tables.writeTables(runs, manifest);
        tables.writeRunIds(deletesRuns ? Map.of() : backend.findRunIds());
        Path stagingDirectory = directory.getStagingDirectory();
        if (models.getHubTable().isPresent()) {
            models.getHubTable().get().writeTable(stagingDirectory, runs, manifest);
        }
        new SweepReport(sweep, models, directory.getTitle())
                .writeReport(
                        stagingDirectory.resolve(SweepDirectory.REPORT_FILE_NAME),
                        summaries,
                        models.getBreakdownTable().isPresent()
                                ? models.getBreakdownTable().get().writeTable(stagingDirectory, runs, manifest)
                                : List.of());
        StoredSweep.recordLayout(sweep, runs, manifest);
        directory.commitFiles(manifest);
        return new Results(runs, scheduler.getExecutedCount(), scheduler.getReusedCount());
    }
}
