package io.tickgraph.cli.sweep;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.cli.run.ClusterOptions;
import io.tickgraph.cli.run.LabelOptions;
import io.tickgraph.cli.run.StoredGraphCommands;
import io.tickgraph.engine.results.ManifestFile;
import io.tickgraph.engine.results.OutputDirectory;
import io.tickgraph.engine.scenario.InputFileRecorder;
import io.tickgraph.engine.scenario.Sweep;
import io.tickgraph.engine.scenario.SweepFile;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.FileLocks;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.server.api.GraphStatus;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
    private static final int MAX_PARALLEL_RUN_COUNT = 1024;

    @Parameters(paramLabel = "SWEEP", description = "The sweep's TOML file.")
    private Path sweepFile;

    @Option(names = "--graph", required = true, paramLabel = "GRAPH", description = "The graph's directory.")
    private Path graphDirectory;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Write the results to DIR.")
    private Path outputDirectory;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "The number of concurrent runs. Default: derived from cores and memory.")
    private @Nullable Integer parallelRunCount;

    @Option(
            names = "--delete-runs",
            description = "Delete the sweep's runs from the cluster once the results are written.")
    private boolean deletesRuns;

    @Mixin
    private LabelOptions labels;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        if (parallelRunCount != null) {
            InputChecks.checkRange("--parallel", parallelRunCount, 1, MAX_PARALLEL_RUN_COUNT);
        }
        if (deletesRuns && !cluster.isSpecified()) {
            throw new InvalidInputException("--delete-runs requires a cluster");
        }
        labels.parseLabels(); // Refuses invalid labels before any upload.
        var inputFiles = new InputFileRecorder();
        Sweep sweep = inputFiles.recordReads(() -> SweepFile.readSweep(sweepFile));
        GraphManifest graph = GraphDirectory.readManifest(graphDirectory);
        SweepModels models = SweepModels.validateSweep(sweep, graph);
        Path runsDirectory = Files.createDirectories(outputDirectory.resolve(RunStore.DIRECTORY_NAME));
        Path lockPath = runsDirectory.resolve(".lock");
        try (var lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (!FileLocks.tryLock(lockFile, lockPath)) {
                throw new InvalidInputException("Another sweep is writing to " + outputDirectory);
            }
            try (var output = OutputDirectory.lockDirectory(outputDirectory, OutputDirectory.Kind.SWEEP)) {
                OutputDirectory.checkInputsKept(outputDirectory, OutputDirectory.Kind.SWEEP, inputFiles.listFiles());
                var directory = new SweepDirectory(output, models);
                var store = new RunStore(runsDirectory, graph.contentHash());
                var progressBar = ProgressBar.createForRuns("run");
                if (cluster.isSpecified()) {
                    executeOnCluster(sweep, models, store, directory, progressBar);
                } else {
                    executeLocally(sweep, models, store, directory, progressBar);
                }
            }
        }
        return ExitCode.OK;
    }

    private void executeLocally(
            Sweep sweep, SweepModels models, RunStore store, SweepDirectory directory, ProgressBar progressBar)
            throws IOException {
        try (var backend = new LocalBackend(
                new ShardedEngine()::createProgram,
                graphDirectory,
                getScratchDirectory(),
                models,
                labels.parseLabels(),
                sweep.countRuns(),
                parallelRunCount)) {
            executeSweep(sweep, models, store, directory, backend, progressBar);
        }
    }

    private void executeOnCluster(
            Sweep sweep, SweepModels models, RunStore store, SweepDirectory directory, ProgressBar progressBar)
            throws IOException {
        try (var client = cluster.openClient()) {
            String graphId = uploadGraph(client, models, store, sweep.countRuns());
            models.checkSameGraph(graphDirectory, client.getGraphManifest(graphId));
            GraphClaim claim = createClaim(client, store, graphId);
            var backend = new ClusterBackend(
                    client,
                    graphId,
                    () -> uploadGraph(client, models, store, sweep.countRuns()),
                    claim::recordRun,
                    store.readSweepId(),
                    labels.parseLabels(),
                    progressBar::printMessage,
                    parallelRunCount);
            executeSweep(sweep, models, store, directory, backend, progressBar);
            if (deletesRuns) {
                if (graphId.equals(models.getGraph().graphId())) {
                    backend.deleteRuns();
                } else {
                    claim.deleteRunsAndGraph(backend, progressBar::printMessage);
                }
            }
        }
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
        try (var merged = SweepGraph.openGraph(graphDirectory, getScratchDirectory(), models, true)) {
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

    private Path getScratchDirectory() {
        return outputDirectory.resolve(RunStore.DIRECTORY_NAME, ".merged-graph");
    }

    private void executeSweep(
            Sweep sweep,
            SweepModels models,
            RunStore store,
            SweepDirectory directory,
            RunBackend backend,
            ProgressBar progressBar)
            throws IOException {
        String sweepName = String.valueOf(sweepFile.getFileName()).replaceFirst("\\.toml$", "");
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
        new SweepReport(sweep, models)
                .writeReport(
                        directory.getStagingDirectory().resolve(SweepDirectory.REPORT_FILE_NAME),
                        String.valueOf(sweepFile.getFileName()),
                        models.getGraph(),
                        summaries);
        directory.commitFiles(manifest);
        System.err.println("Executed " + scheduler.getExecutedCount() + " runs and reused " + scheduler.getReusedCount()
                + ". Wrote sweep.csv, runs.csv, summary.csv and report.html to " + outputDirectory);
    }
}
