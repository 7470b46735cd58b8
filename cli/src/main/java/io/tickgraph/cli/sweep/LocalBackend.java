package io.tickgraph.cli.sweep;

import com.sun.management.OperatingSystemMXBean;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.ResultDirectory;
import io.tickgraph.engine.results.ResultSelection;
import io.tickgraph.engine.results.RunDetails;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.RunLabels;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes runs in this process, on one shared copy of the graph. */
final class LocalBackend implements RunBackend, AutoCloseable {
    /** An allowance for sorting output tables. The sort spills to disk above {@code MAX_TABLE_BYTES}. */
    private static final long TABLE_BYTES_PER_VERTEX = 1 << 10;

    private static final long MAX_TABLE_BYTES = 4L << 30;
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final ShardedEngine engine = new ShardedEngine();
    private final Path graphDirectory;
    private final Graph graph;
    private final RunLabels labels;
    private final int inputShardCount;
    private final int parallelism;
    private final int threadsPerRun;

    /** The jars of which one run was repeated in this JVM, as a cluster's audits would do, to reveal static state. */
    private final Set<String> auditedJarHashes = ConcurrentHashMap.newKeySet();

    /** Started for the first run that needs it. */
    private @Nullable ReplayProcess replayProcess;

    /** Prefers one thread per run, which needs no barrier, while the runs fit into half of the memory. */
    LocalBackend(
            Path graphDirectory,
            Path scratchDirectory,
            SweepModels models,
            RunLabels labels,
            int runCount,
            @Nullable Integer requestedParallelism)
            throws IOException {
        this.graphDirectory = graphDirectory;
        this.labels = labels;
        inputShardCount = models.getGraph().shardCount();
        int coreCount = Runtime.getRuntime().availableProcessors();
        long budgetBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 2;
        long runBytes = models.getModels().stream()
                .mapToLong(model -> estimateMemoryBytes(model, models.getGraph()))
                .max()
                .orElseThrow();
        parallelism = Math.min(
                runCount,
                Objects.requireNonNullElse(requestedParallelism, Math.clamp(budgetBytes / runBytes, 1, coreCount)));
        threadsPerRun = Math.max(1, coreCount / parallelism);
        try (var input = SweepGraph.openGraph(graphDirectory, scratchDirectory, models, threadsPerRun == 1)) {
            graph = Graph.load(input.directory());
        }
        models.checkSameGraph(graphDirectory, graph.getManifest());
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    @Override
    public void executeRun(RunTask task) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                attemptRun(task);
                return;
            } catch (CorruptStateException exception) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IOException(
                            exception.getMessage() + ". All " + attempt
                                    + " attempts had corrupt memory; test this machine's RAM.",
                            exception);
                }
                System.err.println(exception.getMessage() + ". Executing " + task.directory() + " again.");
            }
        }
    }

    private void attemptRun(RunTask task) throws IOException {
        Scenario scenario = task.scenario();
        ModelDefinition model = loadModel(scenario);
        ModelDefinition initialModel = task.forkPoint()
                .map(point -> loadModel(point.parent().scenario()))
                .orElse(model);
        var execution = new LocalExecution(initialModel, model, task.getForkTick(), scenario.getFinalTick());
        var modelsByFirstTick = new TreeMap<>(Map.of(0, initialModel));
        modelsByFirstTick.put(task.getForkTick() + 1, model);
        boolean isVerified = scenario.getModelJarSha256().isPresent() || scenario.verifiesAll();
        var hashes = new ResultHashes(execution);
        var details = RunDetails.describeLocalRun(
                labels.name(),
                labels.owner(),
                task.source().name(),
                task.source().overrides());
        try (var results = ResultDirectory.open(
                        task.directory(), task.createProvenance(graph.getManifest()), details, Set.of());
                var ticks = new TicksWriter(task.directory(), model);
                var tables = new OutputTables(
                        results.getStagingDirectory(),
                        modelsByFirstTick,
                        ResultSelection.selectAll(scenario.getOutputFormats()),
                        graph.getIdDictionary(),
                        graph.getManifest().vertexCount())) {
            execution.executeTicks(graph, threadsPerRun, LocalRun.ShardOrder.ASCENDING, totals -> {
                ModelDefinition tickModel = execution.getModelAt(totals.tick());
                ticks.writeTick(totals.tick(), totals.digest(), tickModel, totals.counters());
                tables.appendEncodedTick(totals.tick(), tickModel, totals.outputs());
                if (isVerified) {
                    hashes.addTick(totals);
                }
            });
            if (isVerified) {
                verifyRun(task, execution, hashes.toArray());
            }
            graph.checkUnchanged();
            results.commitResults(ticks, tables.commitFiles(scenario.getFinalTick()));
        } catch (ModelException exception) {
            throw new IOException(
                    graph.getIdDictionary().translateMessage(String.valueOf(exception.getMessage())), exception);
        }
    }

    /** Follows the first execution, so that a run needs the memory of only one at a time. */
    private void verifyRun(RunTask task, LocalExecution execution, long[] expectedHashes) throws IOException {
        Scenario scenario = task.scenario();
        if (scenario.getModelJarSha256().isEmpty()) {
            int tick = Arrays.mismatch(expectedHashes, openReplayProcess().replayRun(task, threadsPerRun));
            if (tick >= 0) {
                graph.checkUnchanged();
                throw new CorruptStateException("Two executions gave different results at tick " + tick);
            }
            return;
        }
        if (scenario.replaysAll()) {
            compareHashes(expectedHashes, openReplayProcess().replayRun(task, threadsPerRun));
        }
        // A single shard has no other order that could reveal static state.
        if ((!scenario.replaysAll() || inputShardCount == 1)
                && auditedJarHashes.add(scenario.getModelJarSha256().orElseThrow())) {
            compareHashes(expectedHashes, execution.replayTicks(graph, threadsPerRun));
        }
    }

    private void compareHashes(long[] expectedHashes, long[] actualHashes) throws IOException {
        graph.checkUnchanged();
        int tick = Arrays.mismatch(expectedHashes, actualHashes);
        if (tick >= 0) {
            throw new IOException("two executions gave different results at tick " + tick
                    + ", so the model is not deterministic. Keep all of its mutable state in declared fields, "
                    + "and do not iterate over hash tables.");
        }
    }

    private synchronized ReplayProcess openReplayProcess() throws IOException {
        if (replayProcess == null) {
            replayProcess =
                    new ReplayProcess(graphDirectory, graph.getManifest().contentHash());
        }
        return replayProcess;
    }

    @Override
    public synchronized void close() {
        if (replayProcess != null) {
            replayProcess.close();
        }
        graph.close();
    }

    private ModelDefinition loadModel(Scenario scenario) {
        return ModelLoader.loadModel(scenario, graph.getManifest(), scenario.getModelJar());
    }

    private long estimateMemoryBytes(ModelDefinition model, GraphManifest graph) {
        ShardProgram program = engine.createProgram(model, graph);
        boolean hasTables =
                !model.rowTables().isEmpty() || !model.counterTables().isEmpty();
        return IntStream.range(0, graph.shardCount())
                        .mapToLong(program::estimateMemoryBytes)
                        .sum()
                + (hasTables ? Math.min(MAX_TABLE_BYTES, TABLE_BYTES_PER_VERTEX * graph.vertexCount()) : 0);
    }
}
