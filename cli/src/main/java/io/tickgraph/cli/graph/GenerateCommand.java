package io.tickgraph.cli.graph;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.run.ClusterOptions;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.generation.GenerationProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code graph generate} command. */
@Command(name = "generate", description = "Generate a synthetic contact graph.", showDefaultValues = true)
public final class GenerateCommand implements Callable<Integer> {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Below this ratio of people per shard to mean degree, over 5% of the local edges repeat a pair. */
    private static final int MIN_SHARD_SIZE_TO_DEGREE_RATIO = 9;

    @Spec
    private CommandSpec command;

    @Option(names = "--people", required = true, paramLabel = "N", description = "Number of vertices.")
    private long vertexCount;

    @Option(names = "--mean-degree", paramLabel = "D", description = "Mean number of edges per person.")
    private double meanDegree = GeneratorSpec.DEFAULT_MEAN_DEGREE;

    @Option(names = "--cut-fraction", paramLabel = "F", description = "Fraction of edges between shards.")
    private double cutFraction = GeneratorSpec.DEFAULT_CUT_FRACTION;

    @Option(
            names = "--profile",
            paramLabel = "uniform|regional",
            defaultValue = "uniform",
            description = "Random edges, or households, schools, workplaces and community contacts.")
    private Profile profile;

    @Option(
            names = "--shards",
            paramLabel = "N",
            defaultValue = "256",
            description = "Number of shards, each a region.")
    private int shardCount;

    @Option(names = "--seed", paramLabel = "S", defaultValue = "1", description = "Random seed.")
    private long seed;

    @Option(names = "--adjacent-only", description = "Create cut edges only between adjacent regions.")
    private boolean adjacentOnly;

    @Option(names = "--hub-degree", paramLabel = "K", description = "Add edges from person 0 to K other people.")
    private int hubDegree;

    @Option(names = "--weighted", description = "Give each edge a random weight in 0.25..1.75.")
    private boolean weighted;

    @Option(
            names = "--large-shard-factor",
            paramLabel = "K",
            defaultValue = "1",
            description = "Give shard 0 K times the people and edges of a typical shard.")
    private double largeShardFactor;

    @Option(names = "--output", required = true, paramLabel = "GRAPH", description = "Output directory.")
    private Path outputDirectory;

    @Option(
            names = "--cluster",
            paramLabel = "CLUSTER",
            description = "Generate and store the shards on the workers of this cluster; GRAPH gets only the manifest.")
    private @Nullable Path clusterPath;

    @Override
    public Integer call() throws IOException {
        var spec = new GeneratorSpec(
                GeneratorSpec.VERSION,
                profile,
                vertexCount,
                meanDegree,
                cutFraction,
                shardCount,
                seed,
                adjacentOnly,
                hubDegree,
                weighted,
                largeShardFactor);
        PrintWriter stderr = command.commandLine().getErr();
        long maxSparseShardCount = Math.max(1, (long) (vertexCount / (meanDegree * MIN_SHARD_SIZE_TO_DEGREE_RATIO)));
        if (shardCount > maxSparseShardCount) {
            stderr.printf(
                    Locale.ROOT,
                    "Note: with about %d people per shard, many edges join the same pair. For fewer repeated edges, use --shards %d.%n",
                    vertexCount / shardCount,
                    maxSparseShardCount);
        }
        long startNanos = System.nanoTime();
        GraphManifest manifest = clusterPath == null
                ? new GraphGenerator(spec).writeGraph(outputDirectory, new Progress()::countShard)
                : generateOnCluster(spec, clusterPath);
        stderr.printf(
                Locale.ROOT,
                "Generated %,d people and %,d edges in %d shards in %.1f s: %s%n",
                manifest.vertexCount(),
                manifest.edgeCount(),
                manifest.shardCount(),
                (System.nanoTime() - startNanos) / 1e9,
                outputDirectory);
        return 0;
    }

    private GraphManifest generateOnCluster(GeneratorSpec spec, Path cluster) throws IOException {
        GraphWriter.checkOutputDirectory(outputDirectory);
        try (var client = new ClusterClient(ClusterOptions.readClusterFile(cluster))) {
            GraphManifest manifest = ClusterGeneration.generateGraph(client, spec, new Progress()::reportCluster);
            GraphWriter.writeManifest(outputDirectory, manifest);
            return manifest;
        }
    }

    private final class Progress {
        private int completedShardCount;
        private long lastReportNanos = System.nanoTime();

        synchronized void countShard() {
            completedShardCount++;
            printIfDue("Generated " + completedShardCount + " of " + shardCount + " shards");
        }

        void reportCluster(GenerationProgress progress) {
            printIfDue(
                    "Generated " + progress.generatedShardCount() + " and replicated " + progress.replicatedShardCount()
                            + " of " + shardCount + " shards; workers available: " + progress.workerCount());
        }

        private void printIfDue(String line) {
            if (System.nanoTime() - lastReportNanos >= PROGRESS_INTERVAL_NANOS) {
                lastReportNanos = System.nanoTime();
                command.commandLine().getErr().println(line);
            }
        }
    }
}
