package io.tickgraph.cli.sweep;

import com.sun.management.OperatingSystemMXBean;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.engine.results.OutputTables;
import io.tickgraph.engine.results.ResultDirectory;
import io.tickgraph.engine.results.TicksWriter;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/** Executes runs in this process, on one shared copy of the graph. */
final class LocalBackend implements RunBackend, AutoCloseable {
    /** An allowance for sorting output tables. The sort spills to disk above {@code MAX_TABLE_BYTES}. */
    private static final long TABLE_BYTES_PER_VERTEX = 1 << 10;

    private static final long MAX_TABLE_BYTES = 4L << 30;
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final ShardedEngine engine = new ShardedEngine();
    private final Graph graph;
    private final int parallelism;
    private final int threadsPerRun;

    /** One run of each jar is executed twice, as a cluster's audits would do, to reveal state outside its fields. */
    private final Set<String> auditedJarHashes = ConcurrentHashMap.newKeySet();

    private static final class HistoryHash {
        private long value;

        void addTick(TickTotals totals) {
            value = Hashing.mix64(value + totals.digest()) + Arrays.hashCode(totals.counters());
            totals.outputs().forEach(output -> value = Hashing.mix64(value) + Arrays.hashCode(output));
        }
    }

    /** Prefers one thread per run, which needs no barrier, while the runs fit into half of the memory. */
    LocalBackend(
            Path graphDirectory,
            Path scratchDirectory,
            SweepModels models,
            int runCount,
            @Nullable Integer requestedParallelism)
            throws IOException {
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
        int forkTick = task.forkPoint().map(RunTask.ForkPoint::tick).orElse(-1);
        var history = new HistoryHash();
        try (var results =
                        ResultDirectory.open(task.directory(), task.createProvenance(graph.getManifest()), Set.of());
                var ticks = new TicksWriter(task.directory(), model);
                var tables = new OutputTables(
                        results.getStagingDirectory(), model, scenario.getOutputFormats(), graph.getIdDictionary())) {
            tables.addAncestor(initialModel);
            executeTicks(initialModel, model, forkTick, scenario.getFinalTick(), totals -> {
                boolean isShared = totals.tick() <= forkTick;
                ticks.writeTick(
                        totals.tick(),
                        totals.digest(),
                        isShared ? alignCounters(totals.counters(), initialModel, model) : totals.counters());
                for (byte[] output : totals.outputs()) {
                    OutputDecoder.decodeOutput(isShared ? initialModel : model, totals.tick(), output, tables);
                }
                history.addTick(totals);
            });
            if (scenario.getModelJarSha256().filter(auditedJarHashes::add).isPresent()) {
                var repetition = new HistoryHash();
                executeTicks(initialModel, model, forkTick, scenario.getFinalTick(), repetition::addTick);
                graph.checkUnchanged();
                if (repetition.value != history.value) {
                    throw new IOException("two executions gave different results, so the model is not deterministic. "
                            + "Keep all of its mutable state in declared fields.");
                }
            }
            graph.checkUnchanged();
            results.commitResults(ticks, tables.commitFiles(scenario.getFinalTick()));
        } catch (ModelException exception) {
            throw new IOException(
                    graph.getIdDictionary().translateMessage(String.valueOf(exception.getMessage())), exception);
        }
    }

    private void executeTicks(
            ModelDefinition initialModel,
            ModelDefinition model,
            int forkTick,
            int finalTick,
            IOConsumer<TickTotals> listener)
            throws IOException {
        try (var run = new LocalRun(
                engine.createProgram(initialModel, graph.getManifest()), graph.listShardFiles(), threadsPerRun)) {
            for (int tick = 0; tick <= finalTick; tick++) {
                if (Thread.interrupted()) {
                    throw new InterruptedIOException("Interrupted before tick " + tick);
                }
                listener.accept(run.executeNextTick());
                if (tick == forkTick) {
                    run.continueAsFork(engine.createProgram(model, graph.getManifest()));
                }
            }
            run.verifyState();
        }
    }

    @Override
    public void close() {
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

    /** A counter that a fork adds is 0 in its parent's ticks. */
    private static long[] alignCounters(long[] values, ModelDefinition parent, ModelDefinition fork) {
        List<String> parentNames = SweepModels.listNames(parent.counters());
        return fork.counters().stream()
                .mapToInt(counter -> parentNames.indexOf(counter.name()))
                .mapToLong(index -> index < 0 ? 0 : values[index])
                .toArray();
    }
}
