package io.tickgraph.cli.graph;

import io.tickgraph.cli.client.Backoff;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.MissingBlobException;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.protocol.generation.GenerationProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** The client side of graph generation on the workers. */
final class ClusterGeneration {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration NO_WORKER_TIMEOUT = Duration.ofSeconds(60);

    private ClusterGeneration() {}

    /** Returns once the graph is replicated and registered. */
    static GraphManifest generateGraph(ClusterClient client, GeneratorSpec spec, Consumer<GenerationProgress> listener)
            throws IOException {
        var generator = new GraphGenerator(spec);
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        long lastWorkerNanos = System.nanoTime();
        while (true) {
            GenerationProgress progress = client.requestGeneration(spec);
            if (!progress.failures().isEmpty()) {
                throw new IOException("The workers cannot generate the graph. "
                        + progress.failures().getFirst());
            }
            if (progress.workerCount() > 0 || progress.generatedShardCount() == spec.shardCount()) {
                lastWorkerNanos = System.nanoTime();
            } else if (System.nanoTime() - lastWorkerNanos > NO_WORKER_TIMEOUT.toNanos()) {
                throw new IOException("No worker has answered for " + NO_WORKER_TIMEOUT.toSeconds()
                        + " s. Start the workers, then repeat the command to resume.");
            }
            listener.accept(progress);
            if (!progress.shards().isEmpty()) {
                GraphManifest manifest = generator.assembleManifest(progress.shards());
                try {
                    client.registerGraph(manifest);
                    return manifest;
                } catch (MissingBlobException _) {
                    // All holders of a shard have just failed; the next request generates it again.
                }
            }
            backoff.sleepBeforeRetry();
        }
    }
}
