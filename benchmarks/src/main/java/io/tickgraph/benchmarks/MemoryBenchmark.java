package io.tickgraph.benchmarks;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Compares a run's memory estimate with the peak of its graph, live heap and resident native memory. Requires Linux, and
 * {@code -XX:+AlwaysPreTouch} with equal {@code -Xms} and {@code -Xmx}, so that the heap's resident size is constant.
 */
@Command(name = "memory-benchmark", mixinStandardHelpOptions = true)
public final class MemoryBenchmark implements Callable<Integer> {
    private static final int SAMPLE_COUNT = 20;

    @Parameters(paramLabel = "SCENARIO")
    private Path scenarioFile;

    @Option(names = "--graph", required = true)
    private Path graphDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE")
    private List<String> overrides = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new MemoryBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Scenario scenario = Scenario.readFile(scenarioFile, overrides);
        GraphManifest manifest = GraphDirectory.readManifest(graphDirectory);
        ShardProgram program =
                new ShardedEngine().loadProgram(scenario.toJson(), manifest.toJson(), scenario.getModelJar());
        long estimatedBytes = manifest.computeSizeBytes()
                + IntStream.range(0, manifest.shardCount())
                        .mapToLong(program::estimateMemoryBytes)
                        .sum();
        long baselineBytes = measureUsedBytes();
        long peakBytes = 0;
        int threadCount = Runtime.getRuntime().availableProcessors();
        try (Arena arena = Arena.ofShared();
                var run = new LocalRun(program, LocalRun.mapShardFiles(graphDirectory, manifest, arena), threadCount)) {
            for (int tick = 0; tick <= scenario.getFinalTick(); tick++) {
                run.executeNextTick();
                if (tick % Math.max(1, scenario.getFinalTick() / SAMPLE_COUNT) == 0) {
                    peakBytes = Math.max(peakBytes, manifest.computeSizeBytes() + measureUsedBytes() - baselineBytes);
                }
            }
        }
        System.out.printf(
                Locale.ROOT,
                "memory_bytes=%d peak_bytes=%d ratio=%.2f%n",
                estimatedBytes,
                peakBytes,
                (double) estimatedBytes / (double) peakBytes);
        return 0;
    }

    private static long measureUsedBytes() throws IOException {
        System.gc();
        long heapBytes =
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        return heapBytes
                + Files.readAllLines(Path.of("/proc/self/status")).stream()
                        .filter(line -> line.startsWith("RssAnon:"))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                        .sum();
    }
}
