package io.tickgraph.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.memory.HugePageMemory;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times the sharded engine alone: all shards in one process, without logs, replicas or network. */
@Command(name = "engine-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class EngineBenchmark implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", arity = "1..*", description = "Scenarios to run in turn in this JVM.")
    private List<Path> scenarioFiles;

    @Option(names = "--graph", required = true)
    private Path graphDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE")
    private List<String> overrides = new ArrayList<>();

    @Option(names = "--threads")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--warmup-ticks", description = "Untimed ticks after tick 0.")
    private int warmupTickCount = 300;

    @Option(names = "--timed-ticks")
    private int timedTickCount = 100;

    @Option(names = "--verify", description = "Afterwards, compare every tick's digest with the reference engine.")
    private boolean verifies;

    @Option(names = "--print-ticks", description = "Print one line per timed tick.")
    private boolean printsTicks;

    @Option(
            names = "--check-interval",
            description = "Ticks between verifications of the state's checksums; 0 for none.")
    private int checkIntervalTicks = 4;

    @Option(
            names = "--restores",
            description = "Afterwards, time this many restores of all shards, each with one tick.")
    private int restoreCount;

    private final ExecutorTimer timer = new ExecutorTimer();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new EngineBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        GraphManifest manifest = GraphDirectory.readManifest(graphDirectory);
        var engine = new ShardedEngine();
        try (Arena arena = Arena.ofShared()) {
            List<MemorySegment> shardFiles = loadShardFiles(manifest, arena);
            for (Path scenarioFile : scenarioFiles) {
                Scenario scenario = Scenario.readFile(scenarioFile, overrides);
                ModelDefinition model = ModelLoader.loadModel(scenario, manifest, scenario.getModelJar());
                var digests = new LongArrayList();
                ShardProgram program = timer.wrapProgram(engine.createProgram(model, manifest));
                try (var run = new LocalRun(program, shardFiles, threadCount)) {
                    while (digests.size() <= warmupTickCount) {
                        executeTick(run, digests);
                    }
                    System.out.println("RESULT " + scenarioFile.getFileName() + " " + timeTicks(run, digests));
                    if (restoreCount > 0) {
                        timeRestores(run, program, manifest.shardCount(), digests); // Compiles the code.
                        System.out.println("RESTORE " + timeRestores(run, program, manifest.shardCount(), digests));
                    }
                }
                if (verifies) {
                    verifyDigests(model, digests);
                }
            }
        }
        return 0;
    }

    /** Copies the shard files to huge pages, as a worker does. */
    private List<MemorySegment> loadShardFiles(GraphManifest manifest, Arena arena) throws IOException {
        try (Arena mappings = Arena.ofShared()) {
            return LocalRun.mapShardFiles(graphDirectory, manifest, mappings).parallelStream()
                    .map(file -> HugePageMemory.allocateSegment(arena, file.byteSize())
                            .copyFrom(file))
                    .toList();
        }
    }

    private TickTotals executeTick(LocalRun run, LongArrayList digests) {
        TickTotals totals = run.executeNextTick();
        digests.add(totals.digest());
        if (checkIntervalTicks > 0 && totals.tick() % checkIntervalTicks == 0) {
            run.verifyState();
        }
        return totals;
    }

    private String timeRestores(LocalRun run, ShardProgram program, int shardCount, LongArrayList digests) {
        timer.resetTimes();
        for (int round = 0; round < restoreCount; round++) {
            for (int shard = 0; shard < shardCount; shard++) {
                run.reloadShard(shard, program);
            }
            executeTick(run, digests);
        }
        return String.format(
                Locale.ROOT,
                "restore-ms/shard=%.2f first-tick-ms/shard=%.2f",
                (timer.getMillis("createExecutor") + timer.getMillis("restoreState")) / restoreCount / shardCount,
                timer.getMillis("executeTick") / restoreCount / shardCount);
    }

    private String timeTicks(LocalRun run, LongArrayList digests) {
        timer.resetTimes();
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startCpuNanos = system.getProcessCpuTime();
        long startAllocatedBytes = threads.getTotalThreadAllocatedBytes();
        double[] tickMillis = new double[timedTickCount];
        long signalCount = 0;
        long batchBytes = 0;
        for (int index = 0; index < timedTickCount; index++) {
            long startNanos = System.nanoTime();
            TickTotals totals = executeTick(run, digests);
            tickMillis[index] = (System.nanoTime() - startNanos) / 1e6;
            signalCount += totals.signalsApplied();
            batchBytes += totals.batchBytes();
            if (printsTicks) {
                System.out.printf(
                        Locale.ROOT,
                        "tick=%d ms=%.3f shards=%d signals_applied=%d batch_bytes=%d counters=%s%n",
                        totals.tick(),
                        tickMillis[index],
                        totals.executedShardCount(),
                        totals.signalsApplied(),
                        totals.batchBytes(),
                        Arrays.toString(totals.counters()));
            }
        }
        double cpuNanos = (double) (system.getProcessCpuTime() - startCpuNanos);
        Arrays.sort(tickMillis);
        return String.format(
                Locale.ROOT,
                "ms/tick=%.3f median=%.3f max=%.1f cpu-ms/tick=%.2f execute-ms/tick=%.2f prepare-ms/tick=%.2f check-ms/tick=%.2f cpu-ns/signal=%.2f signals/tick=%d batch-bytes/tick=%d allocated-bytes/tick=%d digest=%016x",
                Arrays.stream(tickMillis).sum() / timedTickCount,
                tickMillis[timedTickCount / 2],
                tickMillis[timedTickCount - 1],
                cpuNanos / 1e6 / timedTickCount,
                timer.getMillis("executeTick") / timedTickCount,
                timer.getMillis("prepareNextTick") / timedTickCount,
                timer.getMillis("verifyState") / timedTickCount,
                cpuNanos / signalCount,
                signalCount / timedTickCount,
                batchBytes / timedTickCount,
                (threads.getTotalThreadAllocatedBytes() - startAllocatedBytes) / timedTickCount,
                digests.topLong());
    }

    private void verifyDigests(ModelDefinition model, LongArrayList digests) {
        try (Graph graph = Graph.open(graphDirectory);
                var reference = new ReferenceEngine(graph, model, threadCount)) {
            for (int tick = 0; tick < digests.size(); tick++) {
                if (reference.executeTick().digest() != digests.getLong(tick)) {
                    throw new IllegalStateException("The digest differs from the reference engine's at tick=" + tick);
                }
            }
        }
        System.out.println("All " + digests.size() + " digests equal the reference engine's");
    }
}
